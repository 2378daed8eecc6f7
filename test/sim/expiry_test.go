package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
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

func (w *workload) placeTimedOrder(holdTimeout time.Duration) (orderID string) {
	request := w.addProbeOrder()
	request.HoldTimeoutMs = uint32(holdTimeout.Milliseconds())
	sendUntilFinal(w, (*order.Service).PlaceOrder, request, ignoreAnswer)
	w.waitForCalls()
	return request.OrderId
}

func (w *workload) readOrder(orderID string) (record *jorvikv1.Order) {
	sendUntilFinal(w, (*order.Service).ReadSnapshot, &jorvikv1.ReadSnapshotRequest{OrderIds: []string{orderID}}, func(response *jorvikv1.ReadSnapshotResponse, _ error) {
		record = response.Orders[0]
	})
	w.waitForCalls()
	return record
}

// The durations are simulated. The timeouts lie before, at and beyond the first horizons, and the first expiries precede the event.
func TestHoldsExpireWithinTwoSecondsOfTrueTime(t *testing.T) {
	t.Parallel()
	events := map[string]func(*injector){
		"nothing": func(*injector) {},
		"split":   func(f *injector) { f.splitAt(schema.TableOrder.Range().Start + 1<<30) },
		"restart": func(f *injector) { f.restartAfterPowerLoss() },
		"no gateway": func(f *injector) {
			for _, g := range f.gateways {
				g.Kill()
			}
		},
	}
	for index := range quietScenario.serverCount {
		for _, delta := range []time.Duration{time.Hour, -time.Hour} {
			events[fmt.Sprintf("clock %d jumps by %v", index, delta)] = func(f *injector) { f.servers[index].JumpClock(delta) }
		}
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := quietScenario
			settings.usesMemoryEngine = false
			_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
				f.workload.stopTraffic()
				var orderIDs []string
				for _, seconds := range []int{1, 9, 10, 11, 15, 24, 40} {
					orderIDs = append(orderIDs, f.workload.placeTimedOrder(time.Duration(seconds)*time.Second))
				}
				f.RunFor(3 * time.Second)
				event(f)
				f.RunFor(50 * time.Second)
				f.startAll()
				for _, orderID := range orderIDs {
					record := f.workload.readOrder(orderID)
					require.Equal(t, jorvikv1.OrderState_ORDER_STATE_EXPIRED, record.State)
					require.WithinDuration(t, record.ExpiresAt.AsTime(), keyspace.Timestamp(record.StateCommitTs).Time(), 2*time.Second)
				}
				require.WithinDuration(t, f.GetTrueTime(), f.workload.readOrder(f.workload.placeTimedOrder(0)).PlacedAt.AsTime(), 250*time.Millisecond)

				f.Intercept(func(message simenv.Message) bool {
					require.NotEqual(t, transport.ChannelOracleRequest, message.Channel, "%s still scans, although no hold is pending", message.From)
					return true
				})
				f.RunFor(time.Second)
				f.Intercept(nil)
			})
			require.NoError(t, err)
		})
	}
}
