package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/jorvik-market/jorvik/internal/base/bufferpool"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Both ends of a connection send a hello and then frames. Integers are little-endian.
//
//	hello: magic, cluster version (2), is bulk (1), address size (2), address
//	frame: checksum (4), message size (4), cluster ID (8), channel (1), message
//
// The checksum covers the rest of the frame. Every frame has the cluster ID
// because a process may learn it while its connections are open.
//
// The first frame of each end is its incarnation. The dialer sends that only once the
// acceptor's hello has named the expected address. Every release reads the hello's version, and
// logs why it ends a connection from a later one.
const (
	helloMagic      = "JORVIK"
	helloHeaderSize = len(helloMagic) + 5
	maxAddressSize  = 512
	frameHeaderSize = 17
	channelOffset   = frameHeaderSize - 1

	// MaxMessageSize is the largest message that TCP carries to every peer.
	MaxMessageSize = 64 << 20
	// maxRaftMessageSize replaces it for ChannelRaft, because the log of an earlier
	// version may have a larger entry, without which its shard cannot commit.
	maxRaftMessageSize = 1 << 30

	// channelIdleClose is the last frame of a connection that closes because it is idle.
	channelIdleClose Channel = 0xff
	// channelIncarnation carries the sender's incarnation (8).
	channelIncarnation Channel = 0xfe
	// channelAddressInUse tells a dialer that the address in its hello leads to another process.
	channelAddressInUse Channel = 0xfd
	// channelAddressUnverified tells a dialer why the acceptor has not reached it at that address.
	channelAddressUnverified Channel = 0xfc
)

// incarnation is a random number that identifies one process.
type incarnation uint64

var (
	// errProtocol marks failures that an operator must fix, unlike a lost connection.
	errProtocol = errors.New("incompatible peer")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Hello is the first message of each end of a connection.
type Hello struct {
	Address keyspace.Address
	// IsBulk marks a dialer's second connection.
	IsBulk bool
}

func encodeAcceptorHello(address keyspace.Address, own incarnation) []byte {
	return append(Hello{Address: address}.encode(), own.encodeFrame().bytes...)
}

func (h Hello) encode() []byte {
	buffer := binary.LittleEndian.AppendUint16([]byte(helloMagic), uint16(keyspace.LatestClusterVersion))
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
	if err := checkVersion(keyspace.ClusterVersion(binary.LittleEndian.Uint16(fields))); err != nil {
		return Hello{}, err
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

// checkVersion refuses the hello of any other release.
func checkVersion(version keyspace.ClusterVersion) error {
	const remedy = "releases cannot be mixed, so stop every server and gateway, and start them all with the later binary"
	switch own := keyspace.LatestClusterVersion; {
	case version < own:
		return fmt.Errorf("%w: it runs an earlier release than this binary of version %d; %s", errProtocol, own, remedy)
	case version > own:
		return fmt.Errorf("%w: it has version %d, but this binary has version %d; %s", errProtocol, version, own, remedy)
	}
	return nil
}

// frame is a received frame.
type frame struct {
	channel Channel
	message []byte
}

// encodedFrame is a frame to send. Whoever writes it returns its bytes to bufferpool.
type encodedFrame struct {
	bytes []byte
	// addressing is not sent.
	addressing addressing
}

func (c Channel) getSizeLimit() int {
	if c == ChannelRaft {
		return maxRaftMessageSize
	}
	return MaxMessageSize
}

func (i incarnation) encodeFrame() encodedFrame {
	return encodeFrame(0, channelIncarnation, binary.LittleEndian.AppendUint64(nil, uint64(i)))
}

// readIncarnation reads the first frame.
func readIncarnation(reader *bufio.Reader) (incarnation, error) {
	f, _, err := readFrame(reader)
	if err != nil {
		return 0, err
	}
	if f.channel != channelIncarnation || len(f.message) != 8 {
		return 0, fmt.Errorf("%w: its first frame is not an incarnation", errProtocol)
	}
	return incarnation(binary.LittleEndian.Uint64(f.message)), nil
}

// encodeFrame copies parts, and computes their checksum while they are in the CPU cache.
func encodeFrame(clusterID uint64, channel Channel, parts ...[]byte) encodedFrame {
	size := getTotalSize(parts)
	encoded := joinParts(bufferpool.Get(frameHeaderSize + size)[:frameHeaderSize], parts)
	binary.LittleEndian.PutUint32(encoded[4:], uint32(size))
	binary.LittleEndian.PutUint64(encoded[8:], clusterID)
	encoded[channelOffset] = byte(channel)
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
	return encodedFrame{bytes: encoded}
}

func (f encodedFrame) getChannel() Channel { return Channel(f.bytes[channelOffset]) }

func getTotalSize(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func joinParts(buffer []byte, parts [][]byte) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func readFrame(reader *bufio.Reader) (f frame, clusterID uint64, err error) {
	header, err := reader.Peek(frameHeaderSize)
	if err != nil {
		return frame{}, 0, err
	}
	expectedChecksum, size := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	clusterID, f.channel = binary.LittleEndian.Uint64(header[8:]), Channel(header[channelOffset])
	if limit := f.channel.getSizeLimit(); size > uint32(limit) {
		return frame{}, 0, fmt.Errorf("%w: it sent a message of %d bytes, the limit is %d", errProtocol, size, limit)
	}
	checksum := crc32.Checksum(header[4:], castagnoli)
	_, _ = reader.Discard(frameHeaderSize)
	f.message = bufferpool.Get(int(size))
	if _, err := io.ReadFull(reader, f.message); err != nil {
		return frame{}, 0, err
	}
	if crc32.Update(checksum, castagnoli, f.message) != expectedChecksum {
		return frame{}, 0, fmt.Errorf("%w: a message of %d bytes failed its checksum", errProtocol, size)
	}
	return f, clusterID, nil
}
