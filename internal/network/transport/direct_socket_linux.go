//go:build !race

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

const (
	// A call for more than maxDirectSize bytes may take long enough that its thread should give up its processor.
	maxDirectSize   = 256 << 10
	maxVectorLength = 64
)

// directSocket reads and writes a non-blocking socket without telling the runtime of the system calls. Each call that it
// knows of wakes its monitor thread after an idle moment, which then polls every 20 µs (journal/gateway-batches.md).
// The race detector needs the standard calls, which order a write before its read.
type directSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

// NewDirectSocket returns a connection that behaves as socket does, and takes less CPU if that is a *net.TCPConn.
// Its writes must not be concurrent.
func NewDirectSocket(socket net.Conn) net.Conn {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			return &directSocket{tcpSocket, raw}
		}
	}
	return socket
}

func (s *directSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxDirectSize {
		return s.TCPConn.Read(buffer)
	}
	var count uintptr
	var errno syscall.Errno
	err := s.raw.Read(func(descriptor uintptr) (isDone bool) {
		count, _, errno = syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, s.newError("read", errors.Unwrap(err))
	case errno == syscall.EINTR:
		return s.TCPConn.Read(buffer)
	case errno != 0:
		return 0, s.newError("read", os.NewSyscallError("read", errno))
	case count == 0:
		return 0, io.EOF
	default:
		return int(count), nil
	}
}

func (s *directSocket) Write(data []byte) (int, error) {
	count, err := s.writeBuffers(net.Buffers{data})
	return int(count), err
}

// writeBuffers makes one attempt, and leaves what the socket does not take at once to the standard calls.
func (s *directSocket) writeBuffers(buffers net.Buffers) (int64, error) {
	var vector [maxVectorLength]syscall.Iovec
	length, size := 0, 0
	for _, buffer := range buffers[:min(len(buffers), maxVectorLength)] {
		if size += len(buffer); size > maxDirectSize {
			break
		}
		vector[length].Base = unsafe.SliceData(buffer)
		vector[length].SetLen(len(buffer))
		length++
	}
	var count uintptr
	var errno syscall.Errno
	err := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		count, _, errno = syscall.RawSyscall(syscall.SYS_WRITEV, descriptor, uintptr(unsafe.Pointer(&vector)), uintptr(length))
		return true
	})
	switch {
	case err != nil:
		return 0, s.newError("write", errors.Unwrap(err))
	case errno == syscall.EAGAIN || errno == syscall.EINTR:
		count = 0
	case errno != 0:
		return 0, s.newError("write", os.NewSyscallError("writev", errno))
	}
	skippedSize := int(count)
	for ; len(buffers) > 0 && len(buffers[0]) <= skippedSize; buffers = buffers[1:] {
		skippedSize -= len(buffers[0])
	}
	if len(buffers) == 0 {
		return int64(count), nil
	}
	buffers[0] = buffers[0][skippedSize:]
	restCount, err := buffers.WriteTo(s.TCPConn)
	return int64(count) + restCount, err
}

func (s *directSocket) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}

// writeVectored writes buffers to a result of NewDirectSocket, and may change their elements.
func writeVectored(socket net.Conn, buffers net.Buffers) (int64, error) {
	if direct, isDirect := socket.(*directSocket); isDirect {
		return direct.writeBuffers(buffers)
	}
	return buffers.WriteTo(socket)
}
