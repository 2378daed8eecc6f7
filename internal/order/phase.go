package order

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/txn"
	"github.com/jorvik-market/jorvik/internal/wire"
)

// Phase says whether a cluster may serve calls. A restore writes rows outside any
// transaction, so no other call may run until it has finished. A phase only advances.
type Phase int

// The phases.
const (
	PhaseEmpty     Phase = iota // Neither a write nor a restore has begun.
	PhaseRestoring              // A restore has begun, and has not finished.
	PhaseOpen                   // A write came first, or the restore has finished.
)

// ClusterState is a phase and, in PhaseOpen, the start of the cluster's history.
type ClusterState struct {
	Phase Phase
	// MinSnapshotTS is the oldest snapshot that may be read. After a restore, an older one would
	// hold orders without their effects on the counters.
	MinSnapshotTS keyspace.Timestamp
}

// emptySnapshotLifetime keeps the snapshots of PhaseEmpty valid for as long as any other.
const emptySnapshotLifetime = 11 * time.Minute

// The control character keeps these keys apart from every identifier's.
var (
	// restoreMarkerKey is decided once, as an order ID is: a restore inserts its
	// snapshot_ts there, or the first write fences it.
	restoreMarkerKey = appendKey(nil, TableAdjustment, "\x00restore")
	// A fence at any of openMarkerKeys proves PhaseOpen. They are on different
	// shards, so that a gateway can start while one has no leader. Each fence holds MinSnapshotTS.
	openMarkerKeys = [][]byte{
		appendKey(nil, TableStock, "\x00open"),
		appendKey(nil, TableCoupon, "\x00open"),
		appendKey(nil, TableShopper, "\x00open"),
	}
	markerKeys = append([][]byte{restoreMarkerKey}, openMarkerKeys...)
)

func isMarkerKey(key []byte) bool {
	return key[keyspace.PrefixSize] == 0 && slices.ContainsFunc(markerKeys, func(marker []byte) bool { return bytes.Equal(marker, key) })
}

// GetClusterState returns a state that the cluster had at some time during the call.
func (s *Service) GetClusterState(done func(ClusterState, error)) {
	var mutex sync.Mutex
	var state ClusterState
	var err error
	remainingCount := len(markerKeys)
	for _, key := range markerKeys {
		s.Coordinator.Inspect(key, func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if state.Phase == PhaseOpen {
				return
			}
			switch result.Status {
			case kv.StatusFenced:
				state, err, remainingCount = decodeOpenState(result.Value), nil, 1
			case kv.StatusExists:
				state.Phase = PhaseRestoring
			case kv.StatusNotFound:
			default:
				err = convertFailure(result)
			}
			if remainingCount--; remainingCount == 0 {
				done(state, err)
			}
		})
	}
}

func decodeOpenState(fence []byte) ClusterState {
	reader := wire.NewReader(fence)
	return ClusterState{Phase: PhaseOpen, MinSnapshotTS: keyspace.Timestamp(reader.Uint64())}
}

// OpenCluster is GetClusterState, except that it advances PhaseEmpty to PhaseOpen.
func (s *Service) OpenCluster(done func(ClusterState, error)) {
	handleFence := func(result txn.Result) {
		switch result.Status {
		case kv.StatusFenced:
			state := decodeOpenState(result.Value)
			s.writeOpenMarkers(state.MinSnapshotTS, func(error) {}) // They only repeat what the fence proves.
			done(state, nil)
		case kv.StatusExists:
			s.GetClusterState(done)
		default:
			done(ClusterState{}, convertFailure(result))
		}
	}
	s.Coordinator.Read(0, nil, func(fresh txn.ReadResult) {
		if fresh.Err != nil {
			done(ClusterState{}, ConvertError(fresh.Err))
			return
		}
		minSnapshotTS := keyspace.NewTimestamp(fresh.SnapshotTS.Time().Add(-emptySnapshotLifetime))
		s.Coordinator.Fence(restoreMarkerKey, wire.AppendUint64(nil, minSnapshotTS), handleFence)
	})
}

func (s *Service) writeOpenMarkers(minSnapshotTS keyspace.Timestamp, done func(error)) {
	var mutex sync.Mutex
	var err error
	remainingCount := len(openMarkerKeys)
	for _, key := range openMarkerKeys {
		s.Coordinator.Fence(key, wire.AppendUint64(nil, minSnapshotTS), func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if result.Status != kv.StatusFenced {
				err = cmp.Or(err, convertFailure(result))
			}
			if remainingCount--; remainingCount == 0 {
				done(err)
			}
		})
	}
}
