package sim

import (
	"fmt"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/order"
)

// closeNearExpiry often races a capture or a cancellation with the deadline or the expiry of an order that has just committed.
func (w *workload) closeNearExpiry(placed *jorvikv1.PlaceOrderRequest) {
	if placed.HoldTimeoutMs == 0 || w.DrawBool(0.5) {
		return
	}
	offset := drawElement(w.Random(), w.DrawDuration(-20*time.Millisecond, 0), w.DrawDuration(0, 300*time.Millisecond))
	w.After(max(time.Duration(placed.HoldTimeoutMs)*time.Millisecond+offset, 0), func() {
		if w.isRunning {
			w.closeOrder(placed.OrderId, w.DrawBool(0.7))
		}
	})
}

// waitForExpiries requires every hold with a timeout to end, without any client call. The history is
// complete only then. It corrects slow clocks, because faults may have stopped the time of the oracle.
func (w *workload) waitForExpiries() {
	if w.scenario.maxHoldTimeout == 0 {
		return
	}
	w.waitUntil("the expiry of all holds", func() error {
		listing, err := waitForResult(w.simulation, func(done func(*jorvikv1.ListOrdersResponse, error)) {
			request := &jorvikv1.ListOrdersRequest{State: jorvikv1.OrderState_ORDER_STATE_HELD}
			sendCall(w, concatenatePages((*order.Service).ListOrders), request, done)
		})
		for _, held := range listing.GetOrders() {
			if held.ExpiresAt != nil {
				w.advanceClocks(keyspace.Timestamp(listing.SnapshotTs).Time())
				return fmt.Errorf("{%v} is held at %d", held, listing.SnapshotTs)
			}
		}
		return err
	})
}

// advanceClocks sets every server's clock that is behind oracleTime to it.
func (w *workload) advanceClocks(oracleTime time.Time) {
	for _, s := range w.cluster.servers {
		if process := s.Process(); process != nil && oracleTime.Sub(process.WallTime()) > time.Second {
			s.JumpClock(oracleTime.Sub(process.WallTime()))
			w.cluster.oracleMonitor.jumpedHosts[s.Address()] = true
		}
	}
}
