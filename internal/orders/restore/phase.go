package restore

import (
	"cmp"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Phase says whether a cluster may serve calls. A restore writes rows outside any
// transaction, so no other call may run until it has finished. A phase only advances.
type Phase int

// The phases.
const (
	PhaseEmpty     Phase = iota // Neither a write nor a restore has begun.
	PhaseRestoring              // A restore has begun, or the cluster was created for one, and it has not finished.
	PhaseOpen                   // A write came first, or the restore has finished.
)

// ClusterState is a phase and, in PhaseOpen, the start of the cluster's history.
type ClusterState struct {
	Phase Phase
	// MinSnapshotTS is the start of the unbroken history. After a restore it is the restore's end:
	// an earlier snapshot had another state in the backup's source, or in this cluster while it was empty.
	MinSnapshotTS keyspace.Timestamp
	// BackupTS is the snapshot of the restored backup, if any. The cluster has that one earlier state.
	BackupTS keyspace.Timestamp
	// Band holds every snapshot_ts and commit_ts from MinSnapshotTS on.
	Band keyspace.Band
	// IsIncomplete marks the state of a version 1 fence, which does not show a restore. It needs
	// CompleteClusterState before it can judge a snapshot or a cursor.
	IsIncomplete bool
}

// CheckSnapshot returns an OUT_OF_RANGE error if the cluster never had the state at snapshotTS.
// It accepts 0, which selects a fresh snapshot.
func (c ClusterState) CheckSnapshot(snapshotTS keyspace.Timestamp) error {
	switch {
	case snapshotTS == 0 || snapshotTS == c.BackupTS:
	case snapshotTS < c.MinSnapshotTS:
		return status.Errorf(
			codes.OutOfRange,
			"snapshot_ts %d is older than the cluster's history, which starts at %d",
			snapshotTS,
			c.MinSnapshotTS,
		)
	case !c.Band.Contains(snapshotTS):
		return status.Errorf(codes.OutOfRange, "snapshot_ts %d was not issued by this cluster, which is a restored copy", snapshotTS)
	}
	return nil
}

// CheckCursor returns an OUT_OF_RANGE error if a restore has invalidated cursor: its orders may
// be gone, and restored ones may lie below it. Without a restore, a cursor of any age is valid.
func (c ClusterState) CheckCursor(cursor keyspace.Timestamp) error {
	if c.BackupTS == 0 || c.CheckSnapshot(cursor) == nil {
		return nil
	}
	return status.Errorf(
		codes.OutOfRange,
		"this cluster has not issued the cursor %d since the restore of the backup of snapshot_ts %d, which ended at %d; "+
			"discard what was read, and start again from 0",
		cursor,
		c.BackupTS,
		c.MinSnapshotTS,
	)
}

// encodeOpenState returns the fence of a marker.
func encodeOpenState(state ClusterState) []byte {
	return append(wire.AppendUint64(wire.AppendUint64(nil, state.MinSnapshotTS), state.BackupTS), byte(state.Band))
}

// decodeOpenState also reads the fences of format version 1, which end before BackupTS, and of
// version 2, which end before Band.
func decodeOpenState(fence []byte) ClusterState {
	reader := wire.NewReader(fence)
	state := ClusterState{Phase: PhaseOpen, MinSnapshotTS: keyspace.Timestamp(reader.Uint64())}
	state.IsIncomplete = reader.Len() == 0
	state.BackupTS, state.Band = keyspace.Timestamp(reader.Uint64()), keyspace.Band(reader.Byte())
	return state
}

// CompleteClusterState adds what the restore marker shows to an incomplete state. Version 1 did not record
// the end of a restore, so the history starts with the marker's commit, which is the restore's start.
func (t *Tracker) CompleteClusterState(state ClusterState, done func(ClusterState, error)) {
	t.Coordinator.Inspect(schema.RestoreMarkerKey, func(result txn.Result) {
		switch result.Status {
		case kv.StatusExists:
			done(ClusterState{Phase: PhaseOpen, MinSnapshotTS: result.CommitTS, BackupTS: state.MinSnapshotTS}, nil)
		case kv.StatusFenced, kv.StatusNotFound:
			done(ClusterState{Phase: PhaseOpen, MinSnapshotTS: state.MinSnapshotTS}, nil)
		default:
			done(state, apierror.ConvertFailure(result))
		}
	})
}

// emptySnapshotLifetime keeps the snapshots of PhaseEmpty valid for as long as any other.
const emptySnapshotLifetime = 11 * time.Minute

// GetClusterState returns a state that the cluster had at some time during the call.
func (t *Tracker) GetClusterState(done func(ClusterState, error)) {
	if state := t.openState.Load(); state != nil {
		done(*state, nil)
		return
	}
	var mutex sync.Mutex
	var state ClusterState
	var err error
	remainingCount := len(schema.MarkerKeys)
	for _, key := range schema.MarkerKeys {
		t.Coordinator.Inspect(key, func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if state.Phase == PhaseOpen {
				return
			}
			switch result.Status {
			case kv.StatusFenced:
				state, err, remainingCount = t.cacheOpenState(result.Value), nil, 1
			case kv.StatusExists:
				state.Phase = PhaseRestoring
			case kv.StatusNotFound:
				state.Phase = max(state.Phase, t.getInitialPhase())
			default:
				err = apierror.ConvertFailure(result)
			}
			if remainingCount--; remainingCount == 0 {
				done(state, err)
			}
		})
	}
}

// GetBackupTS returns the snapshot of the backup that the cluster was restored from, or 0.
func (t *Tracker) GetBackupTS(done func(keyspace.Timestamp, error)) {
	t.GetClusterState(func(state ClusterState, err error) { done(state.BackupTS, err) })
}

func (t *Tracker) cacheOpenState(fence []byte) ClusterState {
	state := decodeOpenState(fence)
	t.openState.Store(&state)
	return state
}

// getInitialPhase returns the phase of a cluster without markers. It is valid once a shard has answered.
func (t *Tracker) getInitialPhase() Phase {
	if t.Metadata.IsForRestore() {
		return PhaseRestoring
	}
	return PhaseEmpty
}

// OpenCluster is GetClusterState, except that it advances PhaseEmpty to PhaseOpen.
func (t *Tracker) OpenCluster(done func(ClusterState, error)) {
	handleMarker := func(result txn.Result) {
		switch result.Status {
		case kv.StatusFenced:
			t.writeOpenMarkers(result.Value, func(error) {}) // They only repeat what the fence proves.
			done(t.cacheOpenState(result.Value), nil)
		case kv.StatusExists:
			t.GetClusterState(done)
		default:
			done(ClusterState{}, apierror.ConvertFailure(result))
		}
	}
	t.Coordinator.Inspect(schema.RestoreMarkerKey, func(result txn.Result) {
		switch {
		case result.Status != kv.StatusNotFound:
			handleMarker(result)
		case t.getInitialPhase() == PhaseRestoring:
			done(ClusterState{Phase: PhaseRestoring}, nil)
		default:
			t.fenceMarker(schema.RestoreMarkerKey, func(freshTS keyspace.Timestamp) ClusterState {
				return ClusterState{MinSnapshotTS: keyspace.NewTimestamp(freshTS.Time().Add(-emptySnapshotLifetime))}
			}, handleMarker)
		}
	})
}

// fenceMarker proposes the state that buildState derives from a fresh timestamp, and returns what key has then.
func (t *Tracker) fenceMarker(key []byte, buildState func(freshTS keyspace.Timestamp) ClusterState, done func(txn.Result)) {
	t.Coordinator.Read(0, nil, func(fresh txn.ReadResult) {
		if fresh.Err != nil {
			done(txn.Result{Err: fresh.Err})
			return
		}
		t.Coordinator.Fence(key, encodeOpenState(buildState(fresh.SnapshotTS)), done)
	})
}

func (t *Tracker) writeOpenMarkers(fence []byte, done func(error)) {
	var mutex sync.Mutex
	var err error
	remainingCount := len(schema.OpenMarkerKeys)
	for _, key := range schema.OpenMarkerKeys {
		t.Coordinator.Fence(key, fence, func(result txn.Result) {
			mutex.Lock()
			defer mutex.Unlock()
			if result.Status != kv.StatusFenced {
				err = cmp.Or(err, apierror.ConvertFailure(result))
			}
			if remainingCount--; remainingCount == 0 {
				done(err)
			}
		})
	}
}
