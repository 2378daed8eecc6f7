package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// Both ends of a connection send a hello and then frames. Integers are little-endian.
//
//	hello: magic, version (2), is bulk (1), address size (2), address
//	frame: checksum (4), message size (4), cluster ID (8), channel (1), message
//
// The checksum covers the rest of the frame. Every frame has the cluster ID
// because a process may learn it while its connections are open.
const (
	helloMagic      = "JORVIK"
	protocolVersion = 1
	helloHeaderSize = len(helloMagic) + 5
	maxAddressSize  = 512
	frameHeaderSize = 17

	// MaxMessageSize is the largest message that TCP carries.
	MaxMessageSize = 64 << 20

	// channelIdleClose is the last frame of a connection that closes because it is idle.
	channelIdleClose Channel = 0xff
)

var (
	// errProtocol marks failures that an operator must fix, unlike a lost connection.
	errProtocol = errors.New("incompatible peer")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Hello is the first message of each end of a connection.
type Hello struct {
	Address keyspace.Address
	IsBulk  bool
}

func (h Hello) encode() []byte {
	buffer := binary.LittleEndian.AppendUint16([]byte(helloMagic), protocolVersion)
	buffer = append(buffer, 0)
	if h.IsBulk {
		buffer[len(buffer)-1] = 1
	}
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(h.Address))), h.Address...)
}

// ReadHello reads exactly the hello at the start of a plaintext connection. A
// proxy can use it to find out who is dialing.
func ReadHello(reader io.Reader) (Hello, error) {
	var header [helloHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Hello{}, err
	}
	if string(header[:len(helloMagic)]) != helloMagic {
		return Hello{}, fmt.Errorf("%w: it does not speak the cluster protocol; check the address and --cert-dir", errProtocol)
	}
	fields := header[len(helloMagic):]
	if version := binary.LittleEndian.Uint16(fields); version != protocolVersion {
		return Hello{}, fmt.Errorf("%w: it has protocol version %d, expected %d", errProtocol, version, protocolVersion)
	}
	addressSize := binary.LittleEndian.Uint16(fields[3:])
	if addressSize == 0 || addressSize > maxAddressSize || fields[2] > 1 {
		return Hello{}, fmt.Errorf("%w: its hello is malformed", errProtocol)
	}
	address := make([]byte, addressSize)
	if _, err := io.ReadFull(reader, address); err != nil {
		return Hello{}, err
	}
	return Hello{Address: keyspace.Address(address), IsBulk: fields[2] == 1}, nil
}

type frame struct {
	channel Channel
	message []byte
}

// writeFrame leaves any error in writer, whose Flush reports it.
func writeFrame(writer *bufio.Writer, clusterID uint64, f frame) {
	header := slices.Grow(writer.AvailableBuffer(), frameHeaderSize)[:frameHeaderSize]
	binary.LittleEndian.PutUint32(header[4:], uint32(len(f.message)))
	binary.LittleEndian.PutUint64(header[8:], clusterID)
	header[16] = byte(f.channel)
	binary.LittleEndian.PutUint32(header, crc32.Update(crc32.Checksum(header[4:], castagnoli), castagnoli, f.message))
	_, _ = writer.Write(header)
	_, _ = writer.Write(f.message)
}

func readFrame(reader *bufio.Reader) (f frame, clusterID uint64, err error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return frame{}, 0, err
	}
	expectedChecksum, size := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if size > MaxMessageSize {
		return frame{}, 0, fmt.Errorf("%w: it sent a message of %d bytes, the limit is %d", errProtocol, size, MaxMessageSize)
	}
	clusterID, f.channel = binary.LittleEndian.Uint64(header[8:]), Channel(header[16])
	checksum := crc32.Checksum(header[4:], castagnoli)
	_, _ = reader.Discard(frameHeaderSize)
	f.message = make([]byte, size)
	if _, err := io.ReadFull(reader, f.message); err != nil {
		return frame{}, 0, err
	}
	if crc32.Update(checksum, castagnoli, f.message) != expectedChecksum {
		return frame{}, 0, fmt.Errorf("%w: a message of %d bytes failed its checksum", errProtocol, size)
	}
	return f, clusterID, nil
}
