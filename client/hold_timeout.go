package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// removeUnsupportedOrders retries or fails the orders with a hold timeout, unless the stream's gateway is known to
// apply one. Release 71cff9e would commit them without it.
func (s *orderStream) removeUnsupportedOrders(orders []*pendingOrder) []*pendingOrder {
	if s.supportsHoldTimeout || !slices.ContainsFunc(orders, func(order *pendingOrder) bool { return order.hasHoldTimeout }) {
		return orders
	}
	// expireOrders does not see the orders meanwhile.
	earliest := slices.MinFunc(orders, func(a, b *pendingOrder) int { return a.deadline.Compare(b.deadline) })
	var checkedPeer peer.Peer
	err := s.gateway.checkHoldTimeoutSupport(earliest.deadline, &checkedPeer)
	if err == nil && s.hasDifferentPeer(checkedPeer) {
		s.isOnPreviousConnection = true
		err = status.Errorf(codes.Unavailable, "the connection to %s has moved to %s since the order stream began", s.gateway.address, checkedPeer.Addr)
	}
	if s.supportsHoldTimeout = err == nil; s.supportsHoldTimeout {
		return orders
	}
	return slices.DeleteFunc(orders, func(order *pendingOrder) bool {
		if !order.hasHoldTimeout {
			return false
		}
		s.gateway.requestCount.Add(-1)
		s.client.retryOrder(order, err)
		return true
	})
}

// hasDifferentPeer reports whether the stream's remote address is known to differ from that of other. After a lookup or
// a GOAWAY, gRPC sends new calls to another address while open streams stay on the previous connection.
func (s *orderStream) hasDifferentPeer(other peer.Peer) bool {
	streamPeer, hasPeer := peer.FromContext(s.stream.Context())
	return hasPeer && streamPeer.Addr != nil && other.Addr != nil && streamPeer.Addr.String() != other.Addr.String()
}

// checkHoldTimeoutSupport sends an invalid request to RefundOrder, which is of the same release and role.
func (g *gateway) checkHoldTimeoutSupport(deadline time.Time, checkedPeer *peer.Peer) error {
	// The check blocks the sender, and a load balancer may give it to a paused gateway while health checks reach another.
	ctx, cancel := context.WithTimeout(g.getSession(), min(time.Until(deadline), maxStreamStall))
	defer cancel()
	_, err := jorvikv1.NewOrderServiceClient(g.connection).RefundOrder(ctx, &jorvikv1.RefundOrderRequest{}, grpc.Peer(checkedPeer))
	switch err = g.convertError(err); {
	case status.Code(err) == codes.Unimplemented:
		return newOldGatewayError("hold_timeout_ms")
	case status.Code(err) == codes.InvalidArgument:
		return nil
	default:
		return err
	}
}

func newOldGatewayError(field string) error {
	return status.Errorf(codes.FailedPrecondition, "a gateway predates %s, which needs every server and gateway to be upgraded; nothing was changed", field)
}
