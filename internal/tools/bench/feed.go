package bench

import (
	"context"
	"math"
	"sync"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// A run waits for the holds that time out within maxExpiryWait of its end. Longer ones outlast its checks.
const maxExpiryWait = 10 * time.Minute

// awaitsExpiry reports whether the orders that are neither captured nor cancelled expire before the final checks.
func (s Spec) awaitsExpiry() bool {
	return s.ExpireAtSecond > 0 || s.HoldTimeoutMs > 0 && time.Duration(s.HoldTimeoutMs)*time.Millisecond < newSchedule(s.Phases).duration+maxExpiryWait
}

// getHoldTimeoutMs returns the timeout of an order that is first sent at due.
func (s *Spec) getHoldTimeoutMs(due time.Duration) uint32 {
	if s.ExpireAtSecond == 0 {
		return s.HoldTimeoutMs
	}
	return uint32(max(1, s.ExpireAtSecond*1000-float64(due.Milliseconds())))
}

// feedCounts counts the changes of a run's orders.
type feedCounts struct {
	Placed  int64 `json:"placed"`
	Expired int64 `json:"expired"`
	Ended   int64 `json:"ended"` // Captured, cancelled or expired.
}

func (c *feedCounts) add(other feedCounts) {
	*c = feedCounts{c.Placed + other.Placed, c.Expired + other.Expired, c.Ended + other.Ended}
}

func (c feedCounts) exceeds(other feedCounts) bool {
	return c.Placed > other.Placed || c.Expired > other.Expired || c.Ended > other.Ended
}

// feedPass is what a stream has delivered since its last resolved_ts.
type feedPass struct {
	counts   feedCounts
	returned []orderLine // By expiries.
}

// feedProgress is what all of a worker's streams have resolved.
type feedProgress struct {
	counts     feedCounts
	resolvedTS uint64
	// unresolvedCount is the changes of the passes in progress. A repeated pass counts only beyond its earlier attempts.
	unresolvedCount int64
}

// feed is one worker's streams. The worker whose index equals a partition's, modulo the worker count, reads it.
type feed struct {
	*run
	stop  context.CancelFunc
	group sync.WaitGroup

	mutex  sync.Mutex
	counts feedCounts
	// Both maps are by partition.
	resolvedTS       map[uint32]uint64
	unresolvedCounts map[uint32]int64
}

// startFeed follows the changes after r.startTS. Only a live feed has a latency.
func (r *run) startFeed(ctx context.Context, consumerCount uint32, isLive bool) *feed {
	f := &feed{run: r, resolvedTS: map[uint32]uint64{}, unresolvedCounts: map[uint32]int64{}}
	ctx, f.stop = context.WithCancel(ctx)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index := r.WorkerIndex; index < int64(consumerCount); index += r.WorkerCount {
		request := &jorvikv1.WatchOrdersRequest{AfterTs: r.startTS, PartitionIndex: uint32(index), PartitionCount: consumerCount}
		f.resolvedTS[request.PartitionIndex] = r.startTS
		f.group.Go(func() {
			for isActive := true; isActive; isActive = gatewaypool.Sleep(ctx, retryInterval) {
				if err := f.readStream(ctx, request, isLive); !isTransient(err) {
					r.violations.add("feed: %v", err)
					return
				}
			}
		})
	}
	return f
}

func (f *feed) close() {
	f.stop()
	f.group.Wait()
}

func (f *feed) getProgress() feedProgress {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	progress := feedProgress{counts: f.counts, resolvedTS: math.MaxUint64}
	for partition, resolvedTS := range f.resolvedTS {
		progress.resolvedTS = min(progress.resolvedTS, resolvedTS)
		progress.unresolvedCount += f.unresolvedCounts[partition]
	}
	return progress
}

// recordUnresolved records the counts so far of the partition's pass.
func (f *feed) recordUnresolved(partition uint32, counts feedCounts) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unresolvedCounts[partition] = max(f.unresolvedCounts[partition], counts.Placed+counts.Ended)
}

// readStream counts each pass once it is resolved, because the next stream repeats an unresolved one.
func (f *feed) readStream(ctx context.Context, request *jorvikv1.WatchOrdersRequest, isLive bool) error {
	stream, err := f.selectRoute(balancer.KindStream, nil).getConnection(int(request.PartitionIndex)).WatchOrders(ctx, request)
	if err != nil {
		return err
	}
	var response jorvikv1.WatchOrdersResponse
	orders := reusedList[jorvikv1.Order, *jorvikv1.Order]{reset: resetOrder, others: &response}
	for pass := (feedPass{}); ; {
		response.Reset()
		if err := stream.RecvMsg(&orders); err != nil {
			return err
		}
		now := f.getElapsed()
		f.recordOrders(orders.elements, request.AfterTs, isLive, now, &pass)
		if response.ResolvedTs <= request.AfterTs {
			f.recordUnresolved(request.PartitionIndex, pass.counts)
			continue
		}
		for _, line := range pass.returned {
			f.ledger.recordReturn(line, now)
		}
		f.mutex.Lock()
		f.counts.add(pass.counts)
		f.resolvedTS[request.PartitionIndex], f.unresolvedCounts[request.PartitionIndex] = response.ResolvedTs, 0
		f.mutex.Unlock()
		request.AfterTs, pass = response.ResolvedTs, feedPass{returned: pass.returned[:0]}
	}
}

// recordOrders measures from the dates of the timestamps, so the feed's latency needs the cluster's clock.
func (f *feed) recordOrders(orders []*jorvikv1.Order, afterTS uint64, isLive bool, now time.Duration, pass *feedPass) {
	getOffset := func(instant time.Time) time.Duration { return max(instant.Sub(f.start), 0) }
	var changes, expiries []interval
	for _, order := range orders {
		if len(order.Lines) == 0 || f.parseItemID(order.Lines[0].ItemId) < 0 {
			continue // It belongs to another run.
		}
		changedAt := getOffset(keyspace.Timestamp(order.GetChangeTS()).Time())
		if order.CommitTs > afterTS {
			pass.counts.Placed++
		}
		if order.StateCommitTs > afterTS {
			pass.counts.Ended++
		}
		if order.State == jorvikv1.OrderState_ORDER_STATE_EXPIRED {
			pass.counts.Expired++
			expiries = append(expiries, interval{getOffset(order.ExpiresAt.AsTime()), changedAt})
			for _, line := range order.Lines {
				if item := f.parseItemID(line.ItemId); item >= 0 {
					pass.returned = append(pass.returned, orderLine{item, line.Quantity})
				}
			}
		}
		if isLive {
			changes = append(changes, interval{min(changedAt, now), now})
		}
	}
	f.recorder.recordIntervals("feed", changes)
	f.recorder.recordIntervals("expiry", expiries)
}
