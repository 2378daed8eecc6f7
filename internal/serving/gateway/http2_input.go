package gateway

import (
	"crypto/tls"
	"net"
	"runtime"
)

// http2Input paces the frames that the HTTP/2 server reads. One TLS record can hold hundreds of compressed
// requests of 64 KiB each, and a request is charged only once its handler runs.
type http2Input struct {
	*tls.Conn
	gateway    *Gateway
	connection *limitedConnection
}

func (g *Gateway) newHTTP2Input(secured *tls.Conn) net.Conn {
	connection := getConnection(secured.LocalAddr())
	connection.isHTTP2.Store(true)
	return http2Input{secured, g, connection}
}

func (i http2Input) Read(buffer []byte) (int, error) {
	if callerClass(i.connection.class.Load()) != classWriter || i.gateway.refusalBytes.Load() > 0 {
		runtime.Gosched()
	}
	if i.connection.isEvicted.Load() {
		return 0, net.ErrClosed
	}
	return i.Conn.Read(buffer)
}
