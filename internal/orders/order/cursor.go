package order

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// readCursorSnapshot selects a fresh snapshot that a caller may keep as a cursor. It has the cluster's tag,
// unless the oracle does not pass that within a millisecond, as while timestamps are ahead of the clocks.
func (s *Service) readCursorSnapshot(done func(txn.ReadResult)) {
	s.Coordinator.Read(0, nil, func(first txn.ReadResult) {
		if first.Err != nil || s.Metadata.GetFirstTaggedTS() == 0 {
			done(first)
			return
		}
		taggedTS := first.SnapshotTS.WithTag(uint64(s.Metadata.GetClusterID()))
		s.loop.After(time.Millisecond, func() {
			s.Coordinator.Read(0, nil, func(second txn.ReadResult) {
				if first.SnapshotTS <= taggedTS && taggedTS < second.SnapshotTS {
					second.SnapshotTS = taggedTS
				}
				done(second)
			})
		})
	})
}

// CheckCursorTag returns an OUT_OF_RANGE error if cursor has the tag of another cluster. It is valid once a shard has answered.
func (s *Service) CheckCursorTag(cursor keyspace.Timestamp) error {
	if firstTaggedTS := s.Metadata.GetFirstTaggedTS(); firstTaggedTS == 0 || cursor < firstTaggedTS || !cursor.HasForeignTag(uint64(s.Metadata.GetClusterID())) {
		return nil
	}
	return status.Errorf(codes.OutOfRange, "the cursor %d is not from cluster %v; check the gateway's address, or discard what was read and start again from 0",
		cursor, s.Metadata.GetClusterID())
}
