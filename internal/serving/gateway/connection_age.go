package gateway

import (
	"context"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc/peer"
)

// goAwayMargin covers the handshake before which gRPC does not count a connection's age, and a round trip.
const goAwayMargin = 250 * time.Millisecond

func (g *Gateway) isOldConnection(r *http.Request) bool {
	return g.config.MaxConnectionAge > 0 &&
		time.Since(getConnection(r.Context().Value(http.LocalAddrContextKey).(net.Addr)).acceptedAt) > g.config.MaxConnectionAge
}

// getStreamLifetime returns the delay until a stream is asked to end. gRPC has retired its connection
// by then, at MaxConnectionAge give or take a tenth, so the client's next stream gets a new one.
func (g *Gateway) getStreamLifetime(ctx context.Context) time.Duration {
	client, _ := peer.FromContext(ctx)
	age := g.config.MaxConnectionAge
	return time.Until(getConnection(client.LocalAddr).acceptedAt.Add(age).Add(age/10 + goAwayMargin))
}
