package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestFulfilmentStartsAgainAfterAnInvalidOrEmptyCursor(t *testing.T) {
	address, _ := referencestore.New().Serve(t, grpc.StreamInterceptor(func(any, grpc.ServerStream, *grpc.StreamServerInfo, grpc.StreamHandler) error {
		return status.Error(codes.OutOfRange, "injected")
	}))
	store, err := client.New(client.Config{Addresses: []string{address}})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	for _, text := range []string{"7", ""} {
		require.NoError(t, os.WriteFile(cursorPath, []byte(text), 0o600))
		require.ErrorContains(t, fulfilOrders(ctx, store, cursorPath, nil), "OutOfRange")
		cursor, err := readCursor(cursorPath)
		require.NoError(t, err)
		require.Zero(t, cursor)
	}
}

func TestCheckoutStopsAtAnotherCluster(t *testing.T) {
	var addresses []string
	for _, id := range []string{"0000000000000001", "0000000000000003"} {
		address, _ := referencestore.New().Serve(t, grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, id)); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}))
		addresses = append(addresses, address)
	}
	require.ErrorIs(t, serveCheckout(addresses, "127.0.0.1:0", time.Minute, filepath.Join(t.TempDir(), "cursor")), client.ErrClusterMismatch)
}
