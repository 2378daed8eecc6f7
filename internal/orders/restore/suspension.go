package restore

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// appendSuspension adds the suspension's counter to restored rows that include a hold with a timeout.
func appendSuspension(rows []kv.Row) []kv.Row {
	if !slices.ContainsFunc(rows, schema.IsTimedHold) {
		return rows
	}
	return append(rows, kv.Row{Kind: kv.RowCounter, Key: schema.SuspensionKey, Counter: math.MaxInt64})
}

// GetSuspendedTS returns the timestamp up to which placements do not expire: the snapshot of the restored
// backup, or 0 if expiry is not suspended.
func (t *Tracker) GetSuspendedTS(done func(keyspace.Timestamp, error)) {
	t.GetClusterState(func(state ClusterState, err error) {
		if err != nil || state.BackupTS == 0 {
			done(0, err)
			return
		}
		t.Coordinator.Read(0, [][]byte{schema.SuspensionKey}, func(read txn.ReadResult) {
			switch {
			case read.Err != nil:
				done(0, apierror.ConvertFreshReadError(read.Err))
			case read.Rows[0].Kind == kv.RowCounter && len(read.Rows[0].Value) == 0: // Only the resumption sets a gate.
				done(state.BackupTS, nil)
			default:
				done(0, nil)
			}
		})
	})
}

// ResumeExpiry implements AdminService.ResumeExpiry.
func (t *Tracker) ResumeExpiry(_ *jorvikv1.ResumeExpiryRequest, done func(*jorvikv1.ResumeExpiryResponse, error)) {
	respond := func(result txn.Result) {
		switch result.Status {
		case kv.StatusCommitted, kv.StatusExists:
			done(&jorvikv1.ResumeExpiryResponse{CommitTs: uint64(result.CommitTS)}, nil)
		case kv.StatusNotFound:
			done(&jorvikv1.ResumeExpiryResponse{}, nil)
		default:
			done(nil, apierror.ConvertFailure(result))
		}
	}
	t.GetClusterState(func(state ClusterState, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case state.BackupTS == 0:
			done(nil, status.Error(codes.FailedPrecondition, "the cluster has not finished a restore, so no hold is suspended"))
		default:
			t.Coordinator.Submit([]txn.Transaction{{
				Mutations: []kv.Mutation{
					{Kind: kv.Insert, Key: schema.ResumptionKey},
					{Kind: kv.SetGate, Key: schema.SuspensionKey, Value: (&kv.Gate{IsPaused: true}).Encode()},
				},
				LocksPrimaryFirst: true,
				Handler:           txn.FinishFunc(respond),
			}})
		}
	})
}
