package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestAdmittedWatchSendsItsHeaderEvenIfItsFirstReadFails(t *testing.T) {
	f := startFixture(t)
	waitUntil(t, func() bool { return f.gateway.CheckReady() == nil })
	for _, stream := range []grpc.ClientStream{
		callOK(f, f.WatchOrders, &jorvikv1.WatchOrdersRequest{AfterTs: 1 << 63}), callOK(f, f.WatchItems, &jorvikv1.WatchItemsRequest{}),
	} {
		require.Error(t, stream.RecvMsg(new(jorvikv1.WatchItemsResponse)))
		header, err := stream.Header()
		require.NoError(t, err)
		require.NotNil(t, header)
	}
}
