//go:build !linux || race

package transport

import "net"

// NewDirectSocket returns socket.
func NewDirectSocket(socket net.Conn) net.Conn { return socket }

func writeVectored(socket net.Conn, buffers net.Buffers) (int64, error) {
	return buffers.WriteTo(socket)
}
