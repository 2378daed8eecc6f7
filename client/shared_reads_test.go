package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// ReadSnapshot returns the number of items as snapshot_ts, after a delay that keeps calls pending.
func (g *mockGateway) ReadSnapshot(_ context.Context, request *jorvikv1.ReadSnapshotRequest) (*jorvikv1.ReadSnapshotResponse, error) {
	time.Sleep(20 * time.Millisecond)
	return &jorvikv1.ReadSnapshotResponse{SnapshotTs: uint64(len(request.ItemIds))}, nil
}

func TestSnapshotTimestampNeverComesFromAReadOfKeys(t *testing.T) {
	store := newClient(t, client.Config{}, startGateway(t, &mockGateway{}))
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			assert.NoError(t, getError(store.ReadSnapshot(t.Context(), &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"lamp"}})))
		})
		callers.Go(func() {
			itemCount, err := store.GetSnapshotTimestamp(t.Context())
			assert.NoError(t, err)
			assert.Zero(t, itemCount)
		})
	}
	callers.Wait()
}
