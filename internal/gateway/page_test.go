package gateway

import (
	"context"
	"fmt"
	"html"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/order"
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
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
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

	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=3000", "--dump-dom", f.baseURL,
	}
	if os.Geteuid() == 0 {
		arguments = slices.Insert(arguments, 0, "--no-sandbox") // Chromium refuses to start as root without it.
	}
	var page string
	// On a loaded machine a shard can miss the status call's timeout.
	for isComplete := false; !isComplete; isComplete = !strings.Contains(page, "shards did not answer") {
		output, err := exec.CommandContext(ctx, browser, arguments...).Output()
		require.NoError(t, err)
		page = string(output)
	}
	for _, expected := range []string{html.EscapeString(itemID), "9,007,199,254,740,993", `<path class="committed"`, ">healthy<", string(f.gateway.config.Seeds[0])} {
		require.Contains(t, page, expected)
	}
	require.NotContains(t, page, `id="injected"`)
}
