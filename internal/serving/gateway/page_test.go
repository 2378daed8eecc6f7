package gateway

import (
	"context"
	"errors"
	"fmt"
	"html"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestTrafficReportRanksItemsAndEstimatesLatency(t *testing.T) {
	recorder := newTrafficRecorder()
	batch := &orderBatch{orders: newOrders("o", 100), receivedAt: time.Now().Add(-11 * time.Second)}
	var results []placementResult
	for index, request := range batch.orders {
		results = append(results, placementResult{batch: batch, index: index, outcome: order.Outcome{Status: committed}})
		if index >= 60 {
			request.Lines[0].ItemId = fmt.Sprint("item-", index)
			results[index] = placementResult{batch: batch, index: index, err: order.ErrOverloaded}
		}
	}
	recorder.recordResults(results)
	recorder.closeSample(recorder.sampleStart.Add(2 * time.Second))
	report := recorder.getReport()
	require.Equal(t, map[string]float64{"committed": 30, "refused": 20, "rejected": 0, "aborted": 0, "unknown": 0, "invalid": 0}, report.Samples[0].Rates)
	require.InDelta(t, 15_000, report.Samples[0].MedianLatency, 5000)
	require.Len(t, report.HotItems, hotItemCount)
	require.Equal(t, "lamp", report.HotItems[0].ItemID)

	for range 2 * sampleCount {
		recorder.closeSample(recorder.sampleStart.Add(time.Second))
	}
	require.Len(t, recorder.getReport().Samples, sampleCount)
	require.Empty(t, recorder.getReport().HotItems)
}

func TestStatusPageInBrowser(t *testing.T) {
	f := startFixture(t)
	const itemID = `<b id=injected>bold</b> & more`
	f.createAccount("alice", 1000)
	f.createItem(itemID, 9_007_199_254_740_994)
	request := newOrder("o")
	request.Lines[0].ItemId = itemID
	f.placeOrder(request)

	// Repeats keep the item among the hottest for as long as the browser needs.
	ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			_, _ = f.PlaceOrder(ctx, request)
			time.Sleep(pollInterval)
		}
	}()
	waitUntil(t, func() bool { return len(f.gateway.traffic.getReport().HotItems) > 0 })

	page := startBrowser(t)
	page.runAction(chromedp.EmulateViewport(390, 800))
	page.runAction(chromedp.Navigate(f.baseURL))
	content := page.waitForContent(html.EscapeString(itemID), "9,007,199,254,740,993", `<path class="committed"`, ">healthy<", string(f.gateway.config.Seeds[0]))
	require.NotContains(t, content, `id="injected"`)
	require.Contains(t, page.evaluateText(`document.querySelector(".summary").innerText`), "Committed per second\nthis gateway, with repeats")
	require.Equal(t, "true true", page.evaluateText(`(document.documentElement.scrollWidth <= 390) + " " + (document.querySelector("#items td").clientWidth > 100)`),
		"the page fits a narrow screen, and IDs stay readable")
}

func TestStatusPageShowsNoFiguresWithoutAQuorum(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Directory: t.TempDir(), Binary: binary, NodeCount: 3, GatewayFlags: []string{"--drain-delay=0"}})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	page.runAction(chromedp.Navigate(cluster.GetURL(cluster.Gateways()[0], "/")))
	page.waitForContent(">3 / 3<")
	require.NoError(t, errors.Join(cluster.Kill("server-1"), cluster.Kill("server-2")))
	page.waitForContent(">unavailable<", "the metadata group has no reachable leader")
	require.Equal(t, "––––", page.evaluateText(`[...document.querySelectorAll("#live-nodes, #available-shards, #lock-count, #oldest-lock, #nodes, #shards")].map((e) => e.textContent).join("")`))
	require.NoError(t, errors.Join(cluster.Restart("server-1"), cluster.Restart("server-2")))
	page.waitForContent(">3 / 3<")
}

func TestLatencyEstimateIsCloseToEqualLatencies(t *testing.T) {
	for latency := 0.02; latency < 20; latency *= 1.1 {
		var counts trafficCounts
		bucket, _ := slices.BinarySearch(latencyBounds[:], latency)
		counts.latencies[bucket] = 20
		require.InEpsilon(t, 1000*latency, counts.estimateQuantile(0.5), 0.25)
		require.InEpsilon(t, 1000*latency, counts.estimateQuantile(0.99), 0.5)
	}
}

func TestInvalidItemOfARefusedOrderIsNoHotItem(t *testing.T) {
	recorder := newTrafficRecorder()
	batch := &orderBatch{orders: newOrders("o", 2)}
	batch.orders[1].Lines[0].ItemId = ""
	recorder.recordResults([]placementResult{{batch: batch, err: order.ErrOverloaded}, {batch: batch, index: 1, err: order.ErrOverloaded}})
	recorder.closeSample(time.Now())
	require.Len(t, recorder.report.HotItems, 1)
	require.Equal(t, "lamp", recorder.report.HotItems[0].ItemID)
}
