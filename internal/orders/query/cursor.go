package query

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// maxTagWait exceeds the lead of the timestamps over the clocks after a failover of the oracle.
const maxTagWait = 300 * time.Millisecond

// ReadCursorSnapshot selects a fresh snapshot that a caller may keep as a cursor. It has the cluster's tag,
// unless timestamps are further ahead of the clocks than maxTagWait.
func (r *Reader) ReadCursorSnapshot(done func(txn.ReadResult)) {
	r.Coordinator.Read(0, nil, func(first txn.ReadResult) {
		if first.Err != nil || r.Metadata.GetFirstTaggedTS() == 0 {
			done(first)
			return
		}
		taggedTS := first.SnapshotTS.WithTag(uint64(r.Metadata.GetClusterID()))
		if taggedTS < first.SnapshotTS {
			done(first)
			return
		}
		r.waitForTag(first, taggedTS, time.Millisecond, done)
	})
}

// waitForTag returns taggedTS once the oracle has passed it, and doubles delay until then. Any reply of
// the oracle to this gateway can show that, so under load it takes less than a round trip.
func (r *Reader) waitForTag(fresh txn.ReadResult, taggedTS keyspace.Timestamp, delay time.Duration, done func(txn.ReadResult)) {
	r.Loop.After(delay, func() {
		r.Coordinator.Read(taggedTS, nil, func(tagged txn.ReadResult) {
			switch {
			case !errors.Is(tagged.Err, txn.ErrSnapshotOutOfRange):
				done(tagged)
			case 2*delay < maxTagWait && taggedTS.Time().Sub(r.Runtime.WallTime()) < maxTagWait:
				r.waitForTag(fresh, taggedTS, 2*delay, done)
			default:
				done(fresh)
			}
		})
	})
}

// CheckCursorOrigin returns an OUT_OF_RANGE error unless cursor is 0, has this cluster's tag, or has no tag and
// comes with this cluster's ID. clusterID is empty or zero if the caller gave none. It is never the call's header, in
// which callers repeat whichever cluster they have reached. The result is valid once a shard has answered.
func (r *Reader) CheckCursorOrigin(cursor keyspace.Timestamp, clusterID string) error {
	ownID, firstTaggedTS := r.Metadata.GetClusterID(), r.Metadata.GetFirstTaggedTS()
	// An oracle below cluster version 3 issued any counter, so an earlier cursor has no tag.
	mayHaveTag := firstTaggedTS != 0 && cursor >= firstTaggedTS
	hasID := clusterID != "" && clusterID != meta.ClusterID(0).String()
	switch {
	case cursor == 0:
		return nil
	case hasID && clusterID != ownID.String(), mayHaveTag && cursor.HasForeignTag(uint64(ownID)):
		return status.Errorf(codes.OutOfRange, "the cursor %d is not from cluster %v; check the gateway's address, "+
			"or discard what was read and start again from 0", cursor, ownID)
	case hasID, mayHaveTag && cursor.HasTag(uint64(ownID)):
		return nil
	}
	return status.Errorf(codes.OutOfRange, "the cursor %d has no tag that names its cluster; pass the ID of the cluster that "+
		"issued it in cluster_id (--cluster-id), or discard what was read and start again from 0", cursor)
}

// CheckSnapshotOrigin returns an OUT_OF_RANGE error if snapshotTS has another cluster's tag. Unlike a cursor, it is
// judged at any age, because a cluster that is younger than snapshotTS would show its empty state.
func (r *Reader) CheckSnapshotOrigin(snapshotTS keyspace.Timestamp) error {
	if ownID := r.Metadata.GetClusterID(); snapshotTS.HasForeignTag(uint64(ownID)) && r.Metadata.GetFirstTaggedTS() != 0 {
		return status.Errorf(codes.OutOfRange, "snapshot_ts %d is not from cluster %v; check the gateway's address", snapshotTS, ownID)
	}
	return nil
}

// NewFutureCursorError returns the OUT_OF_RANGE error of a cursor that the cluster has not reached.
func NewFutureCursorError(field string, cursor, snapshotTS keyspace.Timestamp) error {
	return status.Errorf(
		codes.OutOfRange,
		"%s %d is above the snapshot %d; a cursor must come from an earlier call to this cluster",
		field,
		cursor,
		snapshotTS,
	)
}
