package restore

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Restore implements AdminService.Restore.
func (r *Restorer) Restore(request *jorvikv1.RestoreRequest, done func(*jorvikv1.RestoreResponse, error)) {
	snapshotTS := keyspace.Timestamp(request.SnapshotTs)
	if err := ValidateBackupSnapshot(snapshotTS, r.Runtime.WallTime()); err != nil {
		done(nil, apierror.NewInvalidError("%v", err))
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
	r.ClaimCluster(Claim{SnapshotTS: snapshotTS}, func(err error) {
		if err != nil {
			respond(err)
			return
		}
		if len(runs) == 0 && !request.Finish {
			r.CheckRestoring(respond)
			return
		}
		r.writeRows(rows, runs, snapshotTS, func(err error) {
			switch {
			case err != nil:
				respond(apierror.ConvertError(err))
			case request.Finish:
				r.finishIfComplete(snapshotTS, request.RowCount, respond)
			default:
				respond(nil)
			}
		})
	})
}

// writeRows writes rows, and then the receipts for their numbers, which are runs.
func (r *Restorer) writeRows(rows []kv.Row, runs []rowRun, snapshotTS keyspace.Timestamp, done func(error)) {
	r.Coordinator.Restore(appendSuspension(rows), snapshotTS, func(err error) {
		if err != nil {
			done(err)
			return
		}
		if runs = mergeRuns(runs); len(runs) == 1 && runs[0].isIndexed() {
			r.writeIndexedReceipt(runs[0], done)
			return
		}
		r.Coordinator.Restore(buildReceipts(runs), snapshotTS, done)
	})
}

func (r *Restorer) finishIfComplete(snapshotTS keyspace.Timestamp, rowCount *uint64, done func(error)) {
	r.checkReceipts(rowCount, func(err error) {
		if err != nil {
			done(err)
			return
		}
		r.finishRestore(snapshotTS, done)
	})
}

// CheckRestoring keeps a repeated restore from reporting success on a cluster
// that may have changed since the first.
func (r *Restorer) CheckRestoring(done func(error)) {
	r.GetClusterState(func(state ClusterState, err error) {
		if state.Phase == PhaseOpen {
			err = status.Error(
				codes.FailedPrecondition,
				"an earlier restore of this backup has finished, and the cluster serves calls; to undo later changes, restore it into a new cluster",
			)
		}
		if err != nil {
			done(err)
			return
		}
		r.checkNoLoss(done)
	})
}

// checkNoLoss fails after an accepted loss, which may have kept receipts without their rows, or rows without their claim.
func (r *Restorer) checkNoLoss(done func(error)) {
	r.Metadata.GetStatus(func(cluster meta.Status, err error) {
		switch {
		case err != nil:
			done(apierror.ConvertError(err))
		case cluster.HasAcceptedLoss:
			done(status.Error(codes.FailedPrecondition,
				"the cluster has accepted a loss, so it may lack rows that it has received; restore the backup into a new cluster"))
		default:
			done(nil)
		}
	})
}

// finishRestore moves the oracle to a band that the backup's source does not use, and then opens the cluster.
func (r *Restorer) finishRestore(backupTS keyspace.Timestamp, done func(error)) {
	band := keyspace.SelectBand(backupTS, uint64(r.Metadata.GetClusterID()))
	r.checkNoLoss(func(err error) {
		if err != nil {
			done(err)
			return
		}
		r.Metadata.SetTimestampBand(band, func(err error) {
			if err != nil {
				done(apierror.ConvertError(err))
				return
			}
			r.openRestoredCluster(backupTS, band, done)
		})
	})
}

// openRestoredCluster advances PhaseRestoring to PhaseOpen. Repeated calls take different timestamps,
// so the first marker decides the start of the history, and the others copy it.
func (r *Restorer) openRestoredCluster(backupTS keyspace.Timestamp, band keyspace.Band, done func(error)) {
	r.fenceMarker(schema.OpenMarkerKeys[0], func(freshTS keyspace.Timestamp) ClusterState {
		return ClusterState{MinSnapshotTS: freshTS, BackupTS: backupTS, Band: band}
	}, func(result txn.Result) {
		if result.Status != kv.StatusFenced {
			done(apierror.ConvertFailure(result))
			return
		}
		r.writeOpenMarkers(result.Value, done)
	})
}
