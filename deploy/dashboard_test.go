package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// prometheusServer is the address of a running Prometheus.
type prometheusServer string

func startPrometheus(t *testing.T, program string, cluster *localcluster.Cluster) prometheusServer {
	var targets []string
	for _, process := range append(cluster.Servers(), cluster.Gateways()...) {
		targets = append(targets, strconv.Quote(process.HTTPAddress))
	}
	directory, address := t.TempDir(), freeporttest.ReserveAddress(t)
	configuration := fmt.Sprintf("scrape_configs: [{job_name: jorvik, scrape_interval: 1s, static_configs: [{targets: [%s]}]}]\n",
		strings.Join(targets, ", "))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(configuration), 0o600))
	cmd := exec.CommandContext(t.Context(), program,
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error", "--web.listen-address="+address)
	cmd.Dir, cmd.Stderr = directory, t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test's context kills it.
	return prometheusServer(address)
}

// queryMaximum returns the highest value of expression. It fails if no series has a number.
func (p prometheusServer) queryMaximum(expression string) (float64, error) {
	response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {expression}})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var body struct {
		Error string
		Data  struct {
			Result []struct{ Value [2]any }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
		return 0, err
	}
	maximum := math.Inf(-1)
	for _, series := range body.Data.Result {
		if value, err := strconv.ParseFloat(fmt.Sprint(series.Value[1]), 64); err == nil && value > maximum {
			maximum = value
		}
	}
	if math.IsInf(maximum, 0) {
		return 0, fmt.Errorf("%s has no finite value; Prometheus's error is %q", expression, body.Error)
	}
	return maximum, nil
}

// readDashboardQueries returns the expressions of each panel by its title, with Grafana's variable replaced.
func readDashboardQueries(t *testing.T) map[string][]string {
	content, err := os.ReadFile("grafana-dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	queries := map[string][]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[panel.Title] = append(queries[panel.Title], strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	return queries
}

// placeSampleOrders makes a capture, a cancellation, an expiry and a rejection.
func placeSampleOrders(t *testing.T, store *client.Client, round int) {
	place := func(name string, quantity int64, holdTimeoutMilliseconds uint32) string {
		order := &jorvikv1.PlaceOrderRequest{
			OrderId: fmt.Sprint(name, round), ShopperId: "alice", Amount: 1, HoldTimeoutMs: holdTimeoutMilliseconds,
			Lines: []*jorvikv1.OrderLine{{ItemId: "lamp", Quantity: quantity}},
		}
		require.NoError(t, store.PlaceOrder(t.Context(), order).Err)
		return order.OrderId
	}
	_, err := store.CaptureOrder(t.Context(), place("captured", 1, 0))
	require.NoError(t, err)
	_, err = store.CancelOrder(t.Context(), place("cancelled", 1, 0))
	require.NoError(t, err)
	place("expired", 1, 1000)
	place("rejected", 20_000, 0)
}

func TestEveryDashboardQueryHasDataDuringASale(t *testing.T) {
	t.Parallel()
	program := prerequisite.FindProgram(t, "prometheus")
	binary, err := localcluster.BuildBinary(t.TempDir())
	require.NoError(t, err)
	config := localcluster.Config{Directory: t.TempDir(), Binary: binary, NodeCount: 1, GatewayFlags: []string{"--drain-delay=0"}}
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	prometheus := startPrometheus(t, program, cluster)
	store, err := client.New(client.Config{Addresses: cluster.GatewayAddresses()})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.CreateItems(t.Context(), []*jorvikv1.Item{{ItemId: "lamp", Stock: 10_000}})
	require.NoError(t, err)
	_, err = store.CreateAccounts(t.Context(), []*jorvikv1.Account{{ShopperId: "alice", Balance: 10_000}})
	require.NoError(t, err)
	go func() {
		for _, err := range store.WatchOrders(t.Context(), &jorvikv1.WatchOrdersRequest{}) {
			if err != nil {
				return
			}
		}
	}()

	queries := readDashboardQueries(t)
	positivePanels := []string{"Committed per second", "Rejections by reason", "Captures and cancellations", "Feed lag"}
	for _, title := range positivePanels {
		require.Contains(t, queries, title)
	}
	for round, deadline := 0, time.Now().Add(2*time.Minute); ; round++ {
		placeSampleOrders(t, store, round)
		var failures []error
		for title, expressions := range queries {
			for _, expression := range expressions {
				if value, err := prometheus.queryMaximum(expression); err != nil {
					failures = append(failures, err)
				} else if value <= 0 && slices.Contains(positivePanels, title) {
					failures = append(failures, fmt.Errorf("%s is %v, expected a positive value", expression, value))
				}
			}
		}
		if len(failures) == 0 {
			return
		}
		require.True(t, time.Now().Before(deadline), "%v", errors.Join(failures...))
		time.Sleep(100 * time.Millisecond)
	}
}
