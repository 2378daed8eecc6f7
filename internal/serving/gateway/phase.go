package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

const (
	// phaseTimeout and the coordinator's timeout together stay below 20 s.
	phaseTimeout = 5 * time.Second
	// After a failed query, calls fail at once for phaseRetryInterval. Otherwise each
	// message that is queued on a stream would wait for phaseTimeout in turn.
	phaseRetryInterval = 250 * time.Millisecond

	restoreNotice = "a restore is in progress, was interrupted, or has not followed `jorvik init --for-restore` yet; " +
		"the cluster serves no calls until `jorvik restore` has succeeded"
)

const suspensionNotice = "restored holds do not expire, and can be captured after their expires_at; " +
	"capture those that were paid after the backup, then run `jorvik expiry resume`"

// A write gets RESOURCE_EXHAUSTED, the only code that means "nothing was changed,
// repeat later": FAILED_PRECONDITION is a final result of captures and adjustments.
var (
	errWriteDuringRestore = status.Error(codes.ResourceExhausted, restoreNotice)
	errReadDuringRestore  = status.Error(codes.FailedPrecondition, restoreNotice)
	errPhaseUnknown       = status.Error(codes.ResourceExhausted, "the gateway cannot reach the cluster yet; nothing was changed")
)

// phaseGuard keeps calls away from a partly restored cluster. Once the cluster is
// open, it costs a call one atomic load.
type phaseGuard struct {
	orders    *order.Service
	openState atomic.Pointer[order.ClusterState] // Nil until the cluster is open.
	retryAt   atomic.Pointer[time.Time]
	// openTS is a timestamp that was requested after the cluster had opened, or zero.
	openTS atomic.Uint64
}

// admitWrite also excludes any later restore.
func (p *phaseGuard) admitWrite(ctx context.Context) error {
	if p.openState.Load() != nil {
		return nil
	}
	phase, err := p.queryPhase(ctx, p.orders.OpenCluster)
	if phase == order.PhaseRestoring {
		return errWriteDuringRestore
	}
	return err
}

// getPhase changes nothing.
func (p *phaseGuard) getPhase(ctx context.Context) (order.Phase, error) {
	if p.openState.Load() != nil {
		return order.PhaseOpen, nil
	}
	return p.queryPhase(ctx, p.orders.GetClusterState)
}

func (p *phaseGuard) queryPhase(ctx context.Context, query func(done func(order.ClusterState, error))) (order.Phase, error) {
	if retryAt := p.retryAt.Load(); retryAt != nil && time.Now().Before(*retryAt) {
		return order.PhaseEmpty, errPhaseUnknown
	}
	queryContext, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	state, err := awaitResult(queryContext, query)
	if err != nil {
		if ctx.Err() == nil {
			p.retryAt.Store(new(time.Now().Add(phaseRetryInterval)))
		}
		return order.PhaseEmpty, errPhaseUnknown
	}
	if state.Phase == order.PhaseOpen {
		p.openState.CompareAndSwap(nil, &state)
	}
	return state.Phase, nil
}

// completeState completes the state of an open cluster, if a restore may have followed timestamp. No other
// call waits for that, because it needs one certain shard.
func (p *phaseGuard) completeState(ctx context.Context, timestamp uint64) error {
	state, openTS := p.openState.Load(), p.openTS.Load()
	if state == nil || !state.IsIncomplete || timestamp == 0 || openTS != 0 && timestamp >= openTS {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	completed, err := awaitResult(ctx, func(done func(order.ClusterState, error)) { p.orders.CompleteClusterState(*state, done) })
	if err != nil {
		return status.Errorf(codes.ResourceExhausted, "the adjustment shard must show whether a restore followed the timestamp %d, and did not answer", timestamp)
	}
	p.openState.Store(&completed)
	return nil
}

// repairBand returns the oracle of a restored cluster to its band if freshTS is outside it. An accepted loss can
// set the metadata group back to before the restore. After a failure, the next probe tries again.
func (p *phaseGuard) repairBand(freshTS keyspace.Timestamp) {
	if state := p.openState.Load(); state != nil && !state.Band.Contains(freshTS) {
		p.orders.Metadata.SetTimestampBand(state.Band, func(error) {})
	}
}

// getSnapshotTS returns zero for a message without that field.
func getSnapshotTS(message any) uint64 {
	if snapshot, hasField := message.(interface{ GetSnapshotTs() uint64 }); hasField {
		return snapshot.GetSnapshotTs()
	}
	return 0
}

// hasSnapshot reports whether a read request names its snapshot, itself or through a page token.
func hasSnapshot(request any) bool {
	page, isPaged := request.(interface{ GetPageToken() string })
	return getSnapshotTS(request) != 0 || isPaged && page.GetPageToken() != ""
}

// checkRead returns the error of a read that has ended with response and readError.
func (p *phaseGuard) checkRead(ctx context.Context, request, response any, readError error) error {
	var cursor uint64
	if changes, hasCursor := request.(changeListingRequest); hasCursor {
		cursor = changes.GetChangedAfterTs()
	}
	timestamps := []uint64{cursor}
	if hasSnapshot(request) {
		timestamps = append(timestamps, getSnapshotTS(request), getSnapshotTS(response))
	}
	for _, timestamp := range timestamps {
		if err := p.completeState(ctx, timestamp); err != nil {
			return err
		}
	}
	if !hasSnapshot(request) {
		readError = convertFreshReadError(readError)
		p.roundEmptySnapshot(response, cursor)
	}
	// Only the response shows the snapshot of a page token.
	return cmp.Or(p.checkSnapshot(request), p.checkSnapshot(response), readError)
}

// convertFreshReadError returns the error of a call that chose its own snapshot. OUT_OF_RANGE would
// blame the request, but only a pause of the gateway can have caused it.
func convertFreshReadError(err error) error {
	if _, isExpired := errors.AsType[order.SnapshotError](err); isExpired {
		return status.Error(codes.Unavailable, "the fresh snapshot expired during the call; a repeat takes another")
	}
	return err
}

// checkSnapshot refuses a request or a response whose snapshot_ts precedes the cluster's history, or is from another cluster.
func (p *phaseGuard) checkSnapshot(message any) error {
	snapshotTS, state := keyspace.Timestamp(getSnapshotTS(message)), p.openState.Load()
	if state != nil {
		if err := state.CheckSnapshot(snapshotTS); err != nil || snapshotTS == state.BackupTS {
			return err
		}
	}
	if !snapshotTS.HasAnyTag() {
		return nil
	}
	return p.orders.CheckSnapshotOrigin(snapshotTS)
}

// checkCursor fails during a restore, and for a cursor that one has invalidated.
func (p *phaseGuard) checkCursor(ctx context.Context, cursor uint64, clusterID string) error {
	switch phase, err := p.getPhase(ctx); {
	case err != nil:
		return err
	case phase == order.PhaseRestoring:
		return errReadDuringRestore
	}
	if err := p.completeState(ctx, cursor); err != nil {
		return err
	}
	return p.checkCursorOrigin(keyspace.Timestamp(cursor), clusterID)
}

// checkCursorOrigin fails for a cursor of another cluster, or from before a restore. The state must be complete for cursor.
func (p *phaseGuard) checkCursorOrigin(cursor keyspace.Timestamp, clusterID string) error {
	state := cmp.Or(p.openState.Load(), new(order.ClusterState))
	if cursor == state.BackupTS {
		return nil
	}
	return cmp.Or(state.CheckCursor(cursor), p.orders.CheckCursorOrigin(cursor, clusterID))
}

// guardRead returns the result of read, unless a restore may have overlapped it.
func guardRead[Response any](ctx context.Context, p *phaseGuard, read func() (*Response, error)) (*Response, error) {
	var response *Response
	var readError error
	for hasRead := false; ; hasRead = true {
		switch phase, err := p.getPhase(ctx); {
		case err != nil:
			return nil, err
		case phase == order.PhaseRestoring:
			return nil, errReadDuringRestore
		case phase == order.PhaseOpen:
			return read()
		case hasRead: // The cluster is still empty.
			return response, readError
		}
		response, readError = read()
	}
}

// fetchRestoreWarning returns the warning of an unfinished restore or a suspended expiry, or "".
// The shards that do not answer have their own warning.
func (g *Gateway) fetchRestoreWarning() string {
	ctx, cancel := context.WithTimeout(context.Background(), statisticsTimeout)
	defer cancel()
	switch phase, _ := g.phase.getPhase(ctx); phase {
	case order.PhaseRestoring:
		return runbook.RestoreUnfinished.Format(restoreNotice)
	case order.PhaseOpen:
		if suspendedTS, _ := awaitResult(ctx, g.orders.GetSuspendedTS); suspendedTS != 0 {
			return runbook.ExpirySuspended.Format(suspensionNotice)
		}
	case order.PhaseEmpty:
	}
	return ""
}
