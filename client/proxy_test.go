package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

func TestStreamsThatAProxyBreaksAreRetried(t *testing.T) {
	for name, breakStream := range map[string]func(){"reset": func() { panic(http.ErrAbortHandler) }, "no trailers": func() {}} {
		t.Run(name, func(t *testing.T) {
			var calledMethods sync.Map
			proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "application/grpc")
				if _, isRetry := calledMethods.Swap(r.URL.Path, true); isRetry || !strings.HasPrefix(r.URL.Path, "/jorvik.") {
					w.Header().Set("Grpc-Status", fmt.Sprint(int(codes.AlreadyExists)))
					return
				}
				w.(http.Flusher).Flush()
				breakStream()
			}))
			proxy.Config.Protocols = new(http.Protocols)
			proxy.Config.Protocols.SetUnencryptedHTTP2(true)
			proxy.Start()
			t.Cleanup(proxy.Close)
			store := newClient(t, client.Config{Addresses: []string{proxy.Listener.Addr().String()}})

			errs := []error{store.PlaceOrder(t.Context(), newOrder(1)).Err, getError(store.CaptureOrder(t.Context(), "order"))}
			for _, err := range store.WatchItems(t.Context(), nil) {
				errs = append(errs, err)
			}
			require.Len(t, errs, 3)
			for _, err := range errs {
				require.Equal(t, codes.AlreadyExists, status.Code(err), err)
			}
		})
	}
}

// The mock's health checks name no cluster, like those that a balancer answers itself.
func TestStreamLearnsTheClusterFromItsRefusal(t *testing.T) {
	store := newClient(t, client.Config{Timeout: testTimeout}, startGateway(t, &mockGateway{authorize: func(ctx context.Context) error {
		return clusterpin.CheckID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header)[0], "00000000000000ab")
	}}))
	result := store.PlaceOrder(t.Context(), newOrder(1))
	require.Equal(t, client.StatusCommitted, result.Status, result.Err)
}
