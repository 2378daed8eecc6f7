package sim

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var (
	pathFeedResolved = coverage.NewPath("sim_feed_resolved")
	pathFeedResumed  = coverage.NewPath("sim_feed_resumed")
)

// drawCursor returns a timestamp of any age, or 0.
func (w *workload) drawCursor() uint64 {
	if len(w.timestamps) == 0 {
		return 0
	}
	return drawElement(w.Random(), w.timestamps...) - w.Random().Uint64N(2)
}

func (w *workload) listChanges() {
	sendRead(w, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{
		ChangedAfterTs: w.drawCursor(),
		PageSize:       drawElement[int32](w.Random(), 3, 0),
		ShopperId:      drawElement(w.Random(), "", "", w.drawShopperID()),
	})
}

// startConsumer follows one partition, through a new stream on any gateway after each one ends.
func (w *workload) startConsumer() {
	partitionCount := drawElement[uint32](w.Random(), 1, 1, 3)
	partitionIndex := w.Random().Uint32N(partitionCount)
	var openStream func(cursor uint64)
	openStream = func(cursor uint64) {
		if !w.isRunning {
			return
		}
		request := &jorvikv1.WatchOrdersRequest{AfterTs: cursor, PartitionIndex: partitionIndex, PartitionCount: partitionCount}
		// A slow consumer lets garbage collection pass the snapshot of its pass.
		maxDelay := drawElement(w.Random(), 0, 0, 100*time.Millisecond, time.Second)
		sendCall(w, w.concatenateResponses(1+w.Random().IntN(8), maxDelay), request, func(response *jorvikv1.WatchOrdersResponse, _ error) {
			if response.GetResolvedTs() > cursor {
				pathFeedResolved.Record()
			}
			delay := w.DrawDuration(0, drawElement(w.Random(), 50*time.Millisecond, time.Second))
			w.After(delay, func() { openStream(max(cursor, response.GetResolvedTs())) })
		})
	}
	w.After(0, func() { openStream(0) })
}

// resumeFrom reads one whole pass.
func (w *workload) resumeFrom(cursor uint64) {
	sendUntilFinal(w, w.concatenateResponses(math.MaxInt, 0), &jorvikv1.WatchOrdersRequest{AfterTs: cursor}, ignoreAnswer)
}

// concatenateResponses returns a method that reads up to maxCount responses of a stream. Without traffic, it ends with its first pass.
func (w *workload) concatenateResponses(maxCount int, maxDelay time.Duration) method[*jorvikv1.WatchOrdersRequest, *jorvikv1.WatchOrdersResponse] {
	return func(service *order.Service, request *jorvikv1.WatchOrdersRequest, done func(*jorvikv1.WatchOrdersResponse, error)) {
		watch, err := service.WatchOrders(request)
		if err != nil {
			done(nil, err)
			return
		}
		consumerLoop, all, count := service.Feed.Runtime.NewLoop("consumer"), &jorvikv1.WatchOrdersResponse{}, 0
		var receive func(*jorvikv1.WatchOrdersResponse, error)
		receive = func(response *jorvikv1.WatchOrdersResponse, err error) {
			if err != nil {
				done(nil, err)
				return
			}
			if response.ResolvedTs < max(all.ResolvedTs, request.AfterTs) {
				w.failf("feed: resolved_ts went from %d to %d", max(all.ResolvedTs, request.AfterTs), response.ResolvedTs)
			}
			all.Orders, all.ResolvedTs = append(all.Orders, response.Orders...), response.ResolvedTs
			if count++; count == maxCount || !w.isRunning && all.ResolvedTs > request.AfterTs {
				done(all, nil)
				return
			}
			delay := watch.GetDelay() + w.DrawDuration(0, maxDelay)
			// A new stream takes over every other response of a pass, and must miss nothing.
			if token := response.ResumeToken; token != "" && count%2 == 1 {
				pathFeedResumed.Record()
				resumed := proto.CloneOf(request)
				resumed.AfterTs, resumed.ResumeToken = response.ResolvedTs, token
				if watch, err = service.WatchOrders(resumed); err != nil {
					done(nil, err)
					return
				}
			}
			consumerLoop.After(delay, func() { watch.ReadNext(receive) })
		}
		watch.ReadNext(receive)
	}
}

// The history's checker compares the resumed stream with the orders.
func TestCursorOutlastsAWeekASplitAndGarbageCollection(t *testing.T) {
	settings := quietScenario
	settings.usesMemoryEngine, settings.meta.Retention, settings.meta.GCInterval = false, time.Second, 500*time.Millisecond
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		w := f.workload
		w.stopTraffic()
		unchangedID, cancelledID := w.placeTimedOrder(0), w.placeTimedOrder(0)
		cursor := w.readOrder(cancelledID).CommitTs
		w.closeOrder(cancelledID, false)
		expiredID := w.placeTimedOrder(24 * time.Hour)
		f.splitAt(schema.TableOrder.Range().Start + 1<<30)
		for _, s := range f.servers {
			s.JumpClock(7 * 24 * time.Hour)
			f.oracleMonitor.jumpedHosts[s.Address()] = true
		}
		f.RunFor(10 * time.Second)
		f.restartAfterPowerLoss()

		sendUntilFinal(w, w.concatenateResponses(math.MaxInt, 0), &jorvikv1.WatchOrdersRequest{AfterTs: cursor}, func(response *jorvikv1.WatchOrdersResponse, err error) {
			require.NoError(t, err)
			states := map[string]jorvikv1.OrderState{}
			for _, changed := range response.Orders {
				states[changed.OrderId] = changed.State
			}
			require.NotContains(t, states, unchangedID)
			require.Contains(t, states, cancelledID)
			require.Equal(t, jorvikv1.OrderState_ORDER_STATE_EXPIRED, states[expiredID])
		})
		w.waitForCalls()
	})
	require.NoError(t, err)
}
