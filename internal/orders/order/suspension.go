package order

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// A hold in a backup may have been captured afterwards, so a restore suspends the expiry of the holds that it writes.
// The suspension is a counter with an open gate. Each late capture decrements it, and the resumption closes the
// gate. So late captures run concurrently, and all commit below the resumption.
var (
	suspensionKey = appendKey(nil, TableAdjustment, "\x00suspension")
	// resumptionKey is the primary of the resumption.
	resumptionKey = appendKey(nil, TableAdjustment, "\x00resumption")
)

// IsTimedHold reports whether row is a held order with a timeout.
func IsTimedHold(row kv.Row) bool {
	if row.Kind != kv.RowValue {
		return false
	}
	_, isHeld := GetExpiry(row.Key, row.Value, row.CommitTS)
	return isHeld
}

// appendSuspension adds the suspension's counter to restored rows that include a hold with a timeout.
func appendSuspension(rows []kv.Row) []kv.Row {
	if !slices.ContainsFunc(rows, IsTimedHold) {
		return rows
	}
	return append(rows, kv.Row{Kind: kv.RowCounter, Key: suspensionKey, Counter: math.MaxInt64})
}

// GetSuspendedTS returns the timestamp up to which placements do not expire: the snapshot of the restored
// backup, or 0 if expiry is not suspended.
func (s *Service) GetSuspendedTS(done func(keyspace.Timestamp, error)) {
	s.GetClusterState(func(state ClusterState, err error) {
		if err != nil || state.BackupTS == 0 {
			done(0, err)
			return
		}
		s.Coordinator.Read(0, [][]byte{suspensionKey}, func(read txn.ReadResult) {
			switch {
			case read.Err != nil:
				done(0, convertFreshReadError(read.Err))
			case read.Rows[0].Kind == kv.RowCounter && len(read.Rows[0].Value) == 0: // Only the resumption sets a gate.
				done(state.BackupTS, nil)
			default:
				done(0, nil)
			}
		})
	})
}

// ResumeExpiry implements AdminService.ResumeExpiry.
func (s *Service) ResumeExpiry(_ *jorvikv1.ResumeExpiryRequest, done func(*jorvikv1.ResumeExpiryResponse, error)) {
	respond := func(result txn.Result) {
		switch result.Status {
		case kv.StatusCommitted, kv.StatusExists:
			done(&jorvikv1.ResumeExpiryResponse{CommitTs: uint64(result.CommitTS)}, nil)
		case kv.StatusNotFound:
			done(&jorvikv1.ResumeExpiryResponse{}, nil)
		default:
			done(nil, convertFailure(result))
		}
	}
	s.GetClusterState(func(state ClusterState, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case state.BackupTS == 0:
			done(nil, status.Error(codes.FailedPrecondition, "the cluster has not finished a restore, so no hold is suspended"))
		default:
			s.Coordinator.Submit([]txn.Transaction{{
				Mutations: []kv.Mutation{
					{Kind: kv.Insert, Key: resumptionKey},
					{Kind: kv.SetGate, Key: suspensionKey, Value: (&kv.Gate{IsPaused: true}).Encode()},
				},
				LocksPrimaryFirst: true,
				Handler:           unfencedHandler(respond),
			}})
		}
	})
}
