package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type unavailableCoordinator struct{ order.Coordinator }

func (unavailableCoordinator) Inspect(_ []byte, done func(txn.Result)) {
	done(txn.Result{Err: txn.ErrUnavailable})
}

type untaggedMetadata struct{ order.Metadata }

func (untaggedMetadata) GetClusterID() meta.ClusterID         { return 1 }
func (untaggedMetadata) GetFirstTaggedTS() keyspace.Timestamp { return 0 }

func TestOnlyOldTimestampsNeedTheRestoreMarker(t *testing.T) {
	runtime := simenv.New(1, simenv.Config{}).AddHost("gateway").Start()
	guard := phaseGuard{orders: order.NewService(order.Config{Runtime: runtime, Coordinator: unavailableCoordinator{}, Metadata: untaggedMetadata{}})}
	guard.openState.Store(&order.ClusterState{Phase: order.PhaseOpen, IsIncomplete: true})
	guard.openTS.Store(100)
	for timestamp, needsMarker := range map[uint64]bool{0: false, 99: true, 100: false} {
		require.Equal(t, needsMarker, guard.checkCursor(t.Context(), timestamp, meta.ClusterID(1).String()) != nil, timestamp)
		err := guard.checkRead(t.Context(), &jorvikv1.ListOrdersRequest{PageToken: "token"}, &jorvikv1.ListOrdersResponse{SnapshotTs: timestamp}, nil)
		require.Equal(t, needsMarker, err != nil, timestamp)
	}
}

func TestGatewayReadsTheRestoreMarkerBeforeACallNeedsIt(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 1)
	guard := &f.gateway.phase
	// This is what a gateway has after its first query of a cluster that release 71cff9e has opened.
	guard.openState.Store(&order.ClusterState{Phase: order.PhaseOpen, IsIncomplete: true})
	waitUntil(t, func() bool {
		guard.openTS.Store(0)
		return f.gateway.sendProbe() == nil && guard.openTS.Load() != 0 && !guard.openState.Load().IsIncomplete
	})
}
