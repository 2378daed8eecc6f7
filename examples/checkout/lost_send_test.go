package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestPaymentStaysPendingWhileALostCaptureMayTakeEffect(t *testing.T) {
	var hasLostSend atomic.Bool
	address, _ := referencestore.New().Serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if info.FullMethod == jorvikv1.OrderService_CaptureOrder_FullMethodName && !hasLostSend.Swap(true) {
			return nil, status.Error(codes.Unavailable, "injected")
		}
		return handler(ctx, request)
	}))
	store, err := client.New(client.Config{Addresses: []string{address}})
	require.NoError(t, err)
	defer store.Close()
	for _, expected := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
		recorder := httptest.NewRecorder()
		newHandler(store, time.Hour).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/checkouts/absent/pay", nil))
		require.Equal(t, expected, recorder.Code, recorder.Body)
	}
}
