package bench

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

const dialTimeout = 5 * time.Second

// dialAnyGateway tries each address once, from *index on, and leaves *index at the one that accepted.
// A nil tlsConfig means plaintext.
func dialAnyGateway(ctx context.Context, addresses []string, index *int, tlsConfig *tls.Config, protocol string) (socket net.Conn, address string, err error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.DialContext
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{protocol}
		dial = (&tls.Dialer{NetDialer: dialer, Config: tlsConfig}).DialContext
	}
	for range addresses {
		address = addresses[*index%len(addresses)]
		if socket, err = dial(ctx, "tcp", address); err == nil {
			break
		}
		*index++
	}
	return socket, address, err
}
