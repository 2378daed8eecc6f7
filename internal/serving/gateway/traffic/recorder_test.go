package traffic

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

func addAnswer(tally *Tally, request *jorvikv1.PlaceOrderRequest, receivedAt time.Time, outcome jorvikv1.OutcomeStatus, err error) {
	if tally.AddAnswer(ClassifyResult(&order.Outcome{Status: outcome}, err), receivedAt) {
		tally.recorder.SampleItems(request)
	}
}

func TestTrafficReportRanksItemsAndEstimatesLatency(t *testing.T) {
	recorder := NewRecorder()
	tally, receivedAt := recorder.BeginTally(), time.Now().Add(-11*time.Second)
	for range 60 {
		addAnswer(&tally, newItemOrder("lamp"), receivedAt, jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, nil)
	}
	for index := range 40 {
		addAnswer(&tally, newItemOrder(fmt.Sprint("item-", index)), receivedAt, 0, order.ErrOverloaded)
	}
	tally.Commit()
	recorder.CloseSample(recorder.sampleStart.Add(2 * time.Second))
	report := recorder.GetReport()
	require.Equal(t, map[string]float64{"committed": 30, "refused": 20, "rejected": 0, "aborted": 0, "unknown": 0, "invalid": 0}, report.Samples[0].Rates)
	require.InDelta(t, 15_000, report.Samples[0].MedianLatency, 5000)
	require.Len(t, report.HotItems, hotItemCount)
	require.Equal(t, "lamp", report.HotItems[0].ItemID)

	for range 2 * sampleCount {
		recorder.CloseSample(recorder.sampleStart.Add(time.Second))
	}
	require.Len(t, recorder.GetReport().Samples, sampleCount)
	require.Empty(t, recorder.GetReport().HotItems)
}

func TestLatencyEstimateIsCloseToEqualLatencies(t *testing.T) {
	for latency := 0.02; latency < 20; latency *= 1.1 {
		var counts answerCounts
		bucket, _ := slices.BinarySearch(latencyBounds[:], latency)
		counts.latencies[bucket] = 20
		require.InEpsilon(t, 1000*latency, counts.estimateQuantile(0.5), 0.25)
		require.InEpsilon(t, 1000*latency, counts.estimateQuantile(0.99), 0.5)
	}
}

func TestInvalidItemOfARefusedOrderIsNoHotItem(t *testing.T) {
	recorder := NewRecorder()
	tally := recorder.BeginTally()
	for _, itemID := range []string{"lamp", ""} {
		addAnswer(&tally, newItemOrder(itemID), time.Now(), 0, order.ErrOverloaded)
	}
	tally.Commit()
	recorder.CloseSample(time.Now())
	require.Len(t, recorder.report.HotItems, 1)
	require.Equal(t, "lamp", recorder.report.HotItems[0].ItemID)
}

func newItemOrder(itemID string) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1}}}
}

func TestReportedSaleChangesOnlyOnceItsOrdersHaveStopped(t *testing.T) {
	recorder := NewRecorder()
	runInterval := func(saleIDs ...string) string {
		for _, saleID := range saleIDs {
			recorder.SampleItems(&jorvikv1.PlaceOrderRequest{SaleId: saleID})
		}
		recorder.CloseSample(time.Now())
		return recorder.GetReport().SaleID
	}
	require.Equal(t, "a", runInterval("a", "a", "b"))
	for range 20 {
		require.Equal(t, "a", runInterval("a", "b", "b"))
		require.Equal(t, "a", runInterval())
	}
	for range 10 {
		runInterval("b", "b", "b")
	}
	require.Equal(t, "b", runInterval())
}
