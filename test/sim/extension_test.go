package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var pathHoldExtended = coverage.NewPath("sim_hold_extended")

// extendHold counts from a time of the oracle, which faults may have separated from the true time.
func (w *workload) extendHold() {
	if len(w.timestamps) > 0 {
		w.sendExtension(w.drawOrder().OrderId, keyspace.Timestamp(slices.Max(w.timestamps)).Time())
	}
}

// sendExtension asks for a deadline after earliest, often in a race with another extension.
func (w *workload) sendExtension(orderID string, earliest time.Time) {
	expiresAt := earliest.Add(w.DrawDuration(0, drawElement(w.Random(), 50*time.Millisecond, time.Second, w.scenario.maxHoldTimeout)))
	request := &jorvikv1.ExtendHoldRequest{OrderId: orderID, ExpiresAt: timestamppb.New(expiresAt)}
	sendOnce(w, countSuccesses((*order.Service).ExtendHold, pathHoldExtended.Record), request)
	if w.DrawBool(0.3) {
		w.sendExtension(orderID, earliest)
	}
}

// changeNearExpiry often races an extension or a release with the deadline of an order that has just committed,
// and so with the calls of closeNearExpiry and with the expiry.
func (w *workload) changeNearExpiry(placed *jorvikv1.PlaceOrderRequest, commitTS keyspace.Timestamp) {
	if placed.HoldTimeoutMs == 0 || w.DrawBool(0.5) {
		return
	}
	timeout, isExtension := time.Duration(placed.HoldTimeoutMs)*time.Millisecond, w.DrawBool(0.7)
	offset := w.DrawDuration(drawElement(w.Random(), -timeout, -30*time.Millisecond), 0)
	if !isExtension {
		offset += w.DrawDuration(0, 60*time.Millisecond)
	}
	w.After(max(timeout+offset, 0), func() {
		switch {
		case !w.isRunning:
		case isExtension:
			if w.sendExtension(placed.OrderId, commitTS.Time().Add(timeout)); w.DrawBool(0.3) {
				w.closeOrder(placed.OrderId, true)
			}
		default:
			w.startRelease(placed)
		}
	})
}

// The new deadlines lie before and beyond the horizons, and the events follow the shard's record of a cursor above the old one.
func TestExtendedHoldsExpireAtTheirNewDeadlines(t *testing.T) {
	for name, event := range map[string]func(*injector){
		"nothing": func(*injector) {},
		"split":   func(f *injector) { f.splitAt(schema.TableOrder.Range().Start + 1<<30) },
		"restart": func(f *injector) { f.restartAfterPowerLoss() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := quietScenario
			settings.usesMemoryEngine = false
			_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
				w, deadlines := f.workload, map[string]time.Time{}
				w.stopTraffic()
				for _, seconds := range []int{3, 9, 20, 45, 70} {
					orderID := w.placeTimedOrder(2 * time.Second)
					deadlines[orderID] = f.GetTrueTime().Add(time.Duration(seconds) * time.Second).UTC()
					callUntilFinal(t, w, (*order.Service).ExtendHold, &jorvikv1.ExtendHoldRequest{OrderId: orderID, ExpiresAt: timestamppb.New(deadlines[orderID])})
				}
				f.RunFor(14 * time.Second)
				event(f)
				f.RunFor(60 * time.Second)
				for _, placed := range w.orders[len(w.orders)-len(deadlines):] {
					record := w.readOrder(placed.OrderId)
					require.Equal(t, jorvikv1.OrderState_ORDER_STATE_EXPIRED, record.State)
					require.Equal(t, deadlines[placed.OrderId], record.ExpiresAt.AsTime())
					require.WithinRange(t, keyspace.Timestamp(record.StateCommitTs).Time(), record.ExpiresAt.AsTime(), record.ExpiresAt.AsTime().Add(2*time.Second))
				}
			})
			require.NoError(t, err)
		})
	}
}
