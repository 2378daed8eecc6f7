package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const restoredHoldCount = 60

// startEmptyWorkload returns a workload without traffic, on a cluster that has received no write.
func startEmptyWorkload(t *testing.T, seed uint64) *workload {
	s := &simulation{Simulator: simenv.New(seed, simenv.Config{}), scenario: quietScenario}
	s.logger = s.NewLogger("test")
	t.Cleanup(s.closeExports)
	return newWorkload(startCluster(s))
}

func callUntilFinal[Request, Response proto.Message](t *testing.T, w *workload, invoke method[Request, Response], request Request) Response {
	response, err := waitForResult(w.simulation, func(done func(Response, error)) { sendUntilFinal(w, invoke, request, done) })
	require.NoError(t, err)
	return response
}

func newTimedOrder(orderID string, holdTimeout time.Duration) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: orderID, ShopperId: reservedID, Amount: 1, HoldTimeoutMs: uint32(holdTimeout.Milliseconds()),
		Lines: []*jorvikv1.OrderLine{{ItemId: reservedID, Quantity: 1}},
	}
}

// backUpHolds returns a backup with restoredHoldCount holds of 5 s, and the time at which they are all overdue.
func backUpHolds(t *testing.T, seed uint64) (backup *jorvikv1.BackupResponse, overdueAt time.Duration) {
	const holdTimeout = 5 * time.Second
	w := startEmptyWorkload(t, seed)
	w.loadCatalog()
	for index := range restoredHoldCount {
		sendUntilFinal(w, (*order.Service).PlaceOrder, newTimedOrder(formatID("restored", index), holdTimeout), ignoreAnswer)
	}
	w.waitForCalls()
	return callUntilFinal(t, w, concatenatePages((*order.Service).Backup), new(jorvikv1.BackupRequest)), w.Now() + holdTimeout
}

// Late captures race with the resumption, while messages are delayed and a server and a gateway crash.
func TestRestoredHoldsExpireOnlyAfterTheResumption(t *testing.T) {
	t.Parallel()
	firstSeed, seedCount := getSeedRange(5)
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			backup, overdueAt := backUpHolds(t, seed)
			w := startEmptyWorkload(t, seed+1)
			w.RunFor(overdueAt)
			callUntilFinal(t, w, (*order.Service).Restore, &jorvikv1.RestoreRequest{SnapshotTs: backup.SnapshotTs, Rows: backup.Rows, Finish: true})
			callUntilFinal(t, w, (*order.Service).PlaceOrder, newTimedOrder("new", time.Second))
			for index := 0; index < restoredHoldCount; index += 3 {
				callUntilFinal(t, w, (*order.Service).ReleaseOrder, newRestoredRelease(index)) // The hold stays a restored one.
			}
			w.RunFor(15 * time.Second) // The shards record their expiry cursors.
			require.Equal(t, jorvikv1.OrderState_ORDER_STATE_EXPIRED, w.readOrder("new").State)
			w.cluster.restartAfterPowerLoss()
			w.RunFor(5 * time.Second)

			resumptionTS, captureErrors := raceCapturesWithResumption(t, w)
			w.RunFor(10 * time.Second)
			for index := range restoredHoldCount {
				record := w.readOrder(formatID("restored", index))
				if err, wasSent := captureErrors[index]; wasSent && err == nil {
					require.True(t, record.State == jorvikv1.OrderState_ORDER_STATE_CAPTURED && record.IsCapturedLate, record)
					require.Less(t, record.StateCommitTs, resumptionTS)
				} else {
					require.True(t, !wasSent || status.Code(err) == codes.FailedPrecondition, err)
					require.Equal(t, jorvikv1.OrderState_ORDER_STATE_EXPIRED, record.State)
					require.Greater(t, record.StateCommitTs, resumptionTS)
				}
			}
		})
	}
}

func newRestoredRelease(index int) *jorvikv1.ReleaseOrderRequest {
	return &jorvikv1.ReleaseOrderRequest{RequestId: formatID("release", index), OrderId: formatID("restored", index), Amount: 1}
}

// raceCapturesWithResumption captures one restored order before the resumption, and most others around it.
func raceCapturesWithResumption(t *testing.T, w *workload) (resumptionTS uint64, captureErrors map[int]error) {
	const span = 200 * time.Millisecond
	w.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 20 * time.Millisecond})
	callUntilFinal(t, w, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: formatID("restored", 0)})
	captureErrors = map[int]error{0: nil}
	for index := 1; index < restoredHoldCount-10; index++ {
		request := &jorvikv1.CaptureOrderRequest{OrderId: formatID("restored", index)}
		w.After(w.DrawDuration(0, 2*span), func() {
			sendUntilFinal(w, (*order.Service).CaptureOrder, request, func(_ *jorvikv1.CaptureOrderResponse, err error) { captureErrors[index] = err })
			if index%3 == 1 {
				sendOnce(w, (*order.Service).ReleaseOrder, newRestoredRelease(index))
			}
		})
	}
	crashedServer, crashedGateway := drawElement(w.Random(), w.cluster.servers...), drawElement(w.Random(), w.cluster.gateways...)
	w.After(w.DrawDuration(0, 6*span), crashedServer.LosePower)
	w.After(w.DrawDuration(0, 6*span), func() {
		crashedGateway.crash(simenv.CrashMode{})
		w.cluster.startGateway(crashedGateway)
	})
	w.After(7*span, w.cluster.startAll)
	w.RunFor(span)
	resumptionTS = callUntilFinal(t, w, (*order.Service).ResumeExpiry, new(jorvikv1.ResumeExpiryRequest)).CommitTs
	w.RunFor(7 * span)
	w.waitForCalls()
	return resumptionTS, captureErrors
}
