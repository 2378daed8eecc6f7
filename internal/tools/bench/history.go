package bench

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// firstHistoryOrder is above the index of every order that a run can send.
	firstHistoryOrder = 1 << 42
	maxHistoryOrders  = 1 << 40
	// A call of Restore waits for its slowest shard and then for its receipt, so many must be open.
	historyCallsPerGateway = 32
	// historyStallTimeout is how long a load may go without one successful call. A single call may exceed
	// Connection.Timeout whenever a shard of a saturated cluster splits, moves or waits for a merge.
	historyStallTimeout = 10 * time.Minute
)

// historyLoader restores one worker's part of a generated backup. That holds the accounts and the unredeemed
// coupons of a workload, and earlier orders of those accounts.
type historyLoader struct {
	*loader
	// earlier generates the orders. It has the accounts of loader, and items and coupons of its own.
	earlier *generator
	// spentAmounts has an element for each account, and soldUnits one for each item of earlier.
	spentAmounts, soldUnits []atomic.Int64
	// nextRowIndex is the index in the backup at which the next table starts.
	nextRowIndex int64
	// succeededAt and warnedAt are the Unix times, in nanoseconds, of the last successful call and the last logged retry.
	succeededAt, warnedAt atomic.Int64
}

// historyTable is elementCount elements, each of rowsPerElement rows.
type historyTable struct {
	name                         string
	elementCount, rowsPerElement int64
	addElement                   func(h *historyLoader, batch *historyBatch, index int64)
}

// listHistoryTables returns the tables of a worker. The orders come first, because they decide the counters.
func listHistoryTables(worker *generator) []historyTable {
	orderCount := countShare(worker.HistoryOrderCount, worker.WorkerIndex, worker.WorkerCount)
	return []historyTable{
		{"earlier orders", orderCount, 3, (*historyLoader).addOrder},
		{"earlier items", int64(worker.Spec.Items), 2, (*historyLoader).addItem},
		{"accounts", worker.accountCount, 2, (*historyLoader).addAccount},
		{"coupons", worker.couponCount, 1, (*historyLoader).addCoupon},
	}
}

// countHistoryRows returns the number of rows of the first workerCount workers.
func (g *generator) countHistoryRows(workerCount int64) (rowCount int64) {
	for index := range workerCount {
		for _, table := range listHistoryTables(g.selectWorker(index)) {
			rowCount += table.elementCount * table.rowsPerElement
		}
	}
	return rowCount
}

// loadHistory is loadShared for an empty cluster that also gets HistoryOrderCount earlier orders.
func (l *loader) loadHistory(ctx context.Context) error {
	config := l.Config
	config.FirstOrder, config.Spec.PerShopperLimit = firstHistoryOrder, 0
	config.Spec.Copies, config.Spec.DistinctOrders, config.Spec.SharedCouponFraction = 0, 0, 0
	h := &historyLoader{
		loader: l, earlier: newGenerator(config), nextRowIndex: l.countHistoryRows(l.WorkerIndex),
		spentAmounts: make([]atomic.Int64, l.accountCount), soldUnits: make([]atomic.Int64, l.Spec.Items),
	}
	h.earlier.couponCount = math.MaxInt64
	h.succeededAt.Store(time.Now().UnixNano())
	// Workers do not communicate, so each has items of its own.
	for item := range h.earlier.itemIDs {
		h.earlier.itemIDs[item] = l.Prefix + "-h" + strconv.FormatInt(l.WorkerIndex, 10) + "-item-" + strconv.Itoa(item)
	}
	for _, table := range listHistoryTables(l.generator) {
		if err := h.restoreTable(ctx, table); err != nil {
			return err
		}
	}
	return h.finishRestore(ctx)
}

func (h *historyLoader) restoreTable(ctx context.Context, table historyTable) error {
	chunks := chunking{maxRowsPerCall / table.rowsPerElement, historyCallsPerGateway * len(h.Connection.Addresses)}
	err := h.loadChunks(ctx, table.name, table.elementCount, chunks, func(ctx context.Context, start, end int64) error {
		batch := newHistoryBatch()
		for index := start; index < end; index++ {
			table.addElement(h, batch, index)
		}
		firstRowIndex := uint64(h.nextRowIndex + start*table.rowsPerElement)
		return h.sendRestore(ctx, &jorvikv1.RestoreRequest{Rows: batch.rows, FirstRowIndex: &firstRowIndex})
	})
	h.nextRowIndex += table.elementCount * table.rowsPerElement
	return err
}

// sendRestore repeats request after a transient error, until the load has stalled for historyStallTimeout.
func (h *historyLoader) sendRestore(ctx context.Context, request *jorvikv1.RestoreRequest) error {
	request.SnapshotTs = uint64(historySnapshotTS)
	for {
		err := h.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
			_, err := gateway.GetAdminService().Restore(ctx, request)
			return err
		})
		now := time.Now().UnixNano()
		if err == nil {
			h.succeededAt.Store(now)
		}
		if ctx.Err() != nil || !gatewaypool.IsTransient(status.Code(err)) {
			return err
		}
		if time.Duration(now-h.succeededAt.Load()) > historyStallTimeout {
			return fmt.Errorf("no call has succeeded for %v; repeat the command to resume: %w", historyStallTimeout, err)
		}
		if warnedAt := h.warnedAt.Load(); time.Duration(now-warnedAt) > loadProgressPeriod && h.warnedAt.CompareAndSwap(warnedAt, now) {
			h.Logf("repeating a call of Restore: %v", err)
		}
	}
}

// finishRestore opens the cluster, unless it lacks the rows of another worker.
func (h *historyLoader) finishRestore(ctx context.Context) error {
	startTime := time.Now()
	err := h.sendRestore(ctx, &jorvikv1.RestoreRequest{Finish: true, RowCount: new(uint64(h.countHistoryRows(h.WorkerCount)))})
	switch {
	case err == nil:
		h.Logf("opened the cluster in %.1f s", time.Since(startTime).Seconds())
	case status.Code(err) == codes.FailedPrecondition && h.WorkerCount > 1:
		h.Logf("this worker has finished, and the last one will open the cluster: %s", status.Convert(err).Message())
	default:
		return fmt.Errorf("opening the cluster: %w", err)
	}
	return nil
}
