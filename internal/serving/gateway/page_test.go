package gateway

import (
	"context"
	"errors"
	"html"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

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
	waitUntil(t, func() bool { return len(f.gateway.traffic.GetReport().HotItems) > 0 })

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
