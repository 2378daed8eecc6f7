package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// A run waits for the holds that time out within maxExpiryWait of its end. Longer ones outlast its checks.
	maxExpiryWait = 10 * time.Minute
	// feedTimeout is how long the feed may lack some of a run's changes and deliver none.
	feedTimeout = 30 * time.Second
)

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

// feedCounts has the changes of a worker's orders that the feed has resolved.
type feedCounts struct{ placedCount, expiredCount int64 }

// feed is the consumers of one run, each of one partition.
type feed struct {
	*run
	stop  context.CancelFunc
	group sync.WaitGroup

	mutex  sync.Mutex
	counts feedCounts
}

// startFeed follows the changes after r.startTS. Only a live feed has a latency.
func (r *run) startFeed(ctx context.Context, consumerCount uint32, isLive bool) *feed {
	f := &feed{run: r}
	ctx, f.stop = context.WithCancel(ctx)
	for index := range consumerCount {
		f.group.Go(func() {
			request := &jorvikv1.WatchOrdersRequest{AfterTs: r.startTS, PartitionIndex: index, PartitionCount: consumerCount}
			for isActive := true; isActive; isActive = gatewaypool.Sleep(ctx, retryInterval) {
				if err := f.readStream(ctx, request, isLive); !gatewaypool.IsTransient(status.Code(err)) {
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

// readStream counts each pass once it is resolved, because the next stream repeats an unresolved one.
func (f *feed) readStream(ctx context.Context, request *jorvikv1.WatchOrdersRequest, isLive bool) error {
	stream, err := f.gateways.Pick().WatchOrders(ctx, request)
	if err != nil {
		return err
	}
	for pass := (feedCounts{}); ; {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		f.recordOrders(response.Orders, request.AfterTs, isLive, &pass)
		if response.ResolvedTs > request.AfterTs {
			f.mutex.Lock()
			f.counts = feedCounts{f.counts.placedCount + pass.placedCount, f.counts.expiredCount + pass.expiredCount}
			f.mutex.Unlock()
			request.AfterTs, pass = response.ResolvedTs, feedCounts{}
		}
	}
}

// recordOrders measures from the dates of the timestamps, so the feed's latency needs the cluster's clock.
func (f *feed) recordOrders(orders []*jorvikv1.Order, afterTS uint64, isLive bool, pass *feedCounts) {
	now := f.getElapsed()
	getOffset := func(instant time.Time) time.Duration { return max(instant.Sub(f.start), 0) }
	var changes, expiries []interval
	for _, order := range orders {
		if !f.isOwnOrder(order) {
			continue
		}
		changedAt := getOffset(keyspace.Timestamp(order.GetChangeTS()).Time())
		if order.CommitTs > afterTS {
			pass.placedCount++
		}
		if order.State == jorvikv1.OrderState_ORDER_STATE_EXPIRED {
			pass.expiredCount++
			expiries = append(expiries, interval{getOffset(order.ExpiresAt.AsTime()), changedAt})
		}
		if isLive {
			changes = append(changes, interval{min(changedAt, now), now})
		}
	}
	f.recorder.recordIntervals("feed", changes)
	f.recorder.recordIntervals("expiry", expiries)
}

func (r *run) isOwnOrder(order *jorvikv1.Order) bool {
	item, isOwnSale := strings.CutPrefix(order.Lines[0].ItemId, r.saleID)
	shopper, _ := strconv.ParseInt(order.ShopperId[strings.LastIndexByte(order.ShopperId, 'u')+1:], 10, 64)
	return isOwnSale && strings.HasPrefix(item, "-item-") && shopper%r.WorkerCount == r.WorkerIndex
}

// reconcileFeed waits until the feed has shown every placement and expiry, and marks the expired orders as cancelled.
func (r *run) reconcileFeed(ctx context.Context) {
	awaitsExpiry := r.Spec.awaitsExpiry()
	if r.feed == nil && !awaitsExpiry {
		return
	}
	var expected feedCounts
	for index := range r.orderCount {
		if status := r.getFinalStatus(index); status.getResult() == statusCommitted {
			if expected.placedCount++; awaitsExpiry && *status&(flagCaptured|flagCancelled) == 0 {
				*status |= flagCancelled
				expected.expiredCount++
			}
		}
	}
	if awaitsExpiry {
		end := r.schedule.duration
		delay := end + time.Duration(r.Spec.getHoldTimeoutMs(end))*time.Millisecond - r.getElapsed()
		r.Logf("waiting for %d expiries, the last of which is due in %v", expected.expiredCount, max(delay, 0).Round(time.Second))
		gatewaypool.Sleep(ctx, delay)
	}
	if r.feed == nil {
		const catchUpConsumerCount = 16
		r.feed = r.startFeed(ctx, catchUpConsumerCount, false)
	}
	defer r.feed.close()
	if err := r.feed.waitForCounts(ctx, expected); err != nil {
		r.violations.add("%v", err)
	}
}

func (f *feed) waitForCounts(ctx context.Context, expected feedCounts) error {
	var actual feedCounts
	for deadline := time.Now().Add(feedTimeout); actual != expected; {
		f.mutex.Lock()
		if actual != f.counts {
			actual, deadline = f.counts, time.Now().Add(feedTimeout)
		}
		f.mutex.Unlock()
		isExcess := actual.placedCount > expected.placedCount || actual.expiredCount > expected.expiredCount
		if isExcess || time.Now().After(deadline) || !gatewaypool.Sleep(ctx, retryInterval) {
			return fmt.Errorf("the feed has %d placements and %d expiries, expected %d and %d",
				actual.placedCount, actual.expiredCount, expected.placedCount, expected.expiredCount)
		}
	}
	return nil
}
