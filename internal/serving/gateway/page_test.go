package gateway

import (
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

func TestStatusPageInBrowser(t *testing.T) {
	f := startFixture(t)
	const itemID = `<b id=injected>bold</b> & more`
	f.createAccount("alice", 1000)
	f.createItem(itemID, 9_007_199_254_740_994)
	request := newOrder("o")
	request.Lines[0].ItemId, request.SaleId, request.Amount = itemID, `<i id=injected>sale</i>`+strings.Repeat("W", 100), 987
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
	content += page.waitForContent(html.EscapeString(request.SaleId), `>held</td><td class="number">1</td><td class="number">987<`)
	require.NotContains(t, content, `id="injected"`)
	require.Contains(t, page.evaluateText(`document.querySelector(".summary").innerText`), "Committed per second\nthis gateway, with repeats")
	require.Equal(t, "true true", page.evaluateText(`(document.documentElement.scrollWidth <= 390) + " " + (document.querySelector("#items td").clientWidth > 100)`),
		"the page fits a narrow screen, and IDs stay readable")

	page.evaluateText(`getSelection().selectAllChildren(document.querySelector("#nodes td")), ""`)
	page.runAction(chromedp.Sleep(3 * time.Second)) // The table is refreshed at least every 2 s.
	require.Equal(t, string(f.gateway.config.Seeds[0]), page.evaluateText(`getSelection().toString()`))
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

// pageBackend serves the status page with figures that a test sets.
type pageBackend struct {
	traffic, status, sale atomic.Pointer[string]
}

// ServeHTTP never answers a request whose figures are nil.
func (b *pageBackend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	figures := map[string]*atomic.Pointer[string]{"/traffic.json": &b.traffic, "/v1/status": &b.status, "/sale.json": &b.sale}[r.URL.Path]
	if figures == nil {
		http.FileServer(http.Dir("httpapi/page")).ServeHTTP(w, r)
	} else if body := figures.Load(); body != nil {
		_, _ = io.WriteString(w, *body)
	} else {
		<-r.Context().Done()
	}
}

func (b *pageBackend) setRates(committed, rejected, refused, unknown int) {
	b.traffic.Store(new(fmt.Sprintf(`{"hot_items": [], "samples": [{"unix_ms": 1, "p50_ms": 1, "p99_ms": 2, "orders_per_second":
		{"committed": %d, "rejected": %d, "refused": %d, "unknown": %d, "aborted": 0, "invalid": 0}}]}`, committed, rejected, refused, unknown)))
}

func (b *pageBackend) setStatus(t *testing.T, status *jorvikv1.GetStatusResponse) {
	status.Shards = []*jorvikv1.ShardStatus{{Id: 2}}
	body, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(status)
	require.NoError(t, err)
	b.status.Store(new(string(body)))
}

func TestStatusPageStates(t *testing.T) {
	t.Parallel()
	backend := new(pageBackend)
	backend.setRates(4, 96, 0, 0)
	backend.setStatus(t, &jorvikv1.GetStatusResponse{})
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	page := startBrowser(t)
	page.runAction(chromedp.Navigate(server.URL))
	page.waitForContent(">healthy<", ">0%<")

	backend.setRates(98, 0, 2, 0)
	page.waitForContent(">degraded<", ">2%<")
	backend.setRates(4, 0, 90, 6)
	page.waitForContent(">failing<", ">96%<", "90% are refused, and 6% have an unknown outcome")

	backend.setRates(100, 0, 0, 0)
	backend.setStatus(t, &jorvikv1.GetStatusResponse{
		Warnings: []string{"first warning", "second warning"}, Causes: []string{"their cause"},
		Nodes: []*jorvikv1.NodeStatus{{Address: "a", IsRunning: true}},
	})
	content := page.waitForContent(">degraded<", ">0%<", ">their cause<", ">running, no heartbeat<")
	require.NotContains(t, content, "first warning")

	backend.setStatus(t, &jorvikv1.GetStatusResponse{})
	page.waitForContent(">healthy<")
	backend.status.Store(nil)
	// The request is still open, so the page has no error to report.
	page.waitForContent(">no answer<")
	content = page.waitForContent(`data-source="cluster" class="stale"`)
	require.Regexp(t, `cluster figures ([4-9]|\d\d)\.\d s old`, content)
}

func TestStatusPageGivesAnUnavailableClusterOneLine(t *testing.T) {
	t.Parallel()
	backend := new(pageBackend)
	// The backend fails each read of the hot item.
	backend.traffic.Store(new(`{"hot_items": [{"item_id": "lamp"}], "samples": []}`))
	backend.setStatus(t, &jorvikv1.GetStatusResponse{})
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	page := startBrowser(t)
	page.runAction(chromedp.Navigate(server.URL))
	page.waitForContent(">degraded<", "The item figures are unavailable")

	backend.status.Store(new("invalid JSON"))
	content := page.waitForContent(">unavailable<", "The cluster figures are unavailable")
	require.NotContains(t, content, "The item figures")
}

func TestStatusPageDimsOldTotals(t *testing.T) {
	t.Parallel()
	backend := new(pageBackend)
	backend.setRates(1, 0, 0, 0)
	backend.setStatus(t, &jorvikv1.GetStatusResponse{})
	totals, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(&jorvikv1.SaleFigures{HeldUnits: 77})
	require.NoError(t, err)
	backend.sale.Store(new(fmt.Sprintf(`{"sale_id": "midnight", "age_ms": 50000, "totals": %s}`, totals)))
	server := httptest.NewServer(backend)
	t.Cleanup(server.Close)
	page := startBrowser(t)
	page.runAction(chromedp.Navigate(server.URL))
	page.waitForContent(">77<", `data-source="sale" class="stale"`)
}
