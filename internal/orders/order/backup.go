package order

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// Backup implements AdminService.Backup. Fences have no versions, so a backup
// may hold some that were written after its snapshot; they are final all the same.
func (s *Service) Backup(request *jorvikv1.BackupRequest, done func(*jorvikv1.BackupResponse, error)) {
	var a arena
	rows := listing[[]byte]{
		keyRange:      newTableRange("backup", Tables[0].ID, Tables[len(Tables)-1].ID),
		includeFences: true,
		decodeElement: func(snapshotTS keyspace.Timestamp, rows []kv.Row) ([]byte, int, bool, error) {
			encoded := a.commit(appendBackupRow(a.buffer, snapshotTS, rows[0]))
			return encoded, 1, !isMarkerKey(rows[0].Key), nil
		},
	}
	token, rowNumber, err := decodeNumberedToken(request.PageToken)
	if err != nil {
		done(nil, err)
		return
	}
	request = proto.CloneOf(request)
	request.PageToken = token
	respondWithPage(s, request, rows, done, func(p page[[]byte]) *jorvikv1.BackupResponse {
		response := &jorvikv1.BackupResponse{SnapshotTs: p.snapshotTS, Rows: p.elements, NextPageToken: p.nextPageToken}
		numberRows(request, response, rowNumber)
		return response
	})
}

// Restore implements AdminService.Restore.
func (s *Service) Restore(request *jorvikv1.RestoreRequest, done func(*jorvikv1.RestoreResponse, error)) {
	snapshotTS := keyspace.Timestamp(request.SnapshotTs)
	if err := ValidateBackupSnapshot(snapshotTS, s.Runtime.WallTime()); err != nil {
		done(nil, newInvalidError("%v", err))
		return
	}
	rows, runs, err := decodeBackupRows(request)
	if err != nil {
		done(nil, err)
		return
	}
	respond := func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.RestoreResponse{}, nil)
	}
	s.claimCluster(snapshotTS, func(err error) {
		if err != nil {
			respond(err)
			return
		}
		if len(runs) == 0 && !request.Finish {
			s.checkRestoring(respond)
			return
		}
		s.writeRows(rows, runs, snapshotTS, func(err error) {
			switch {
			case err != nil:
				respond(ConvertError(err))
			case request.Finish:
				s.finishIfComplete(snapshotTS, request.RowCount, respond)
			default:
				respond(nil)
			}
		})
	})
}

// writeRows writes rows, and then the receipts for their numbers, which are runs.
func (s *Service) writeRows(rows []kv.Row, runs []rowRun, snapshotTS keyspace.Timestamp, done func(error)) {
	s.Coordinator.Restore(appendSuspension(rows), snapshotTS, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.Coordinator.Restore(buildReceipts(runs), snapshotTS, done)
	})
}

func (s *Service) finishIfComplete(snapshotTS keyspace.Timestamp, rowCount *uint64, done func(error)) {
	s.checkReceipts(rowCount, func(err error) {
		if err != nil {
			done(err)
			return
		}
		s.finishRestore(snapshotTS, done)
	})
}

// checkRestoring keeps a repeated restore from reporting success on a cluster
// that may have changed since the first.
func (s *Service) checkRestoring(done func(error)) {
	s.GetClusterState(func(state ClusterState, err error) {
		if state.Phase == PhaseOpen {
			err = status.Error(codes.FailedPrecondition, "an earlier restore of this backup has finished, and the cluster serves calls; to undo later changes, restore it into a new cluster")
		}
		done(err)
	})
}

// claimCluster succeeds if the cluster has the marker of this backup, or has no
// marker and now gets it. The oracle passes snapshotTS before the marker exists.
func (s *Service) claimCluster(snapshotTS keyspace.Timestamp, done func(error)) {
	marker := wire.AppendUint64(nil, snapshotTS)
	checkMarker := func(result txn.Result) {
		switch {
		case result.Status == kv.StatusCommitted, result.Status == kv.StatusExists && bytes.Equal(result.Value, marker):
			done(nil)
		case result.Status == kv.StatusExists:
			done(status.Errorf(codes.FailedPrecondition, "the cluster was restored from a backup other than that of snapshot_ts %d", snapshotTS))
		case result.Status == kv.StatusFenced:
			done(status.Error(codes.FailedPrecondition, "the cluster has received writes; restore needs an empty cluster"))
		default:
			done(convertFailure(result))
		}
	}
	insertMarker := func(err error) {
		if err != nil {
			done(ConvertError(err))
			return
		}
		s.Coordinator.Submit([]txn.Transaction{{
			Mutations: []kv.Mutation{{Kind: kv.Insert, Key: restoreMarkerKey, Value: marker}},
			Handler:   unfencedHandler(checkMarker),
		}})
	}
	s.Coordinator.Inspect(restoreMarkerKey, func(result txn.Result) {
		if result.Status != kv.StatusNotFound {
			checkMarker(result)
			return
		}
		s.Metadata.AdvanceTimestamps(snapshotTS, insertMarker)
	})
}
