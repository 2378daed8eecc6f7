package calls

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

var orderCount = flag.Int("orders", 20_000, "count of accounts and of orders in the store; at least 16 times the -benchtime count")

func BenchmarkCalls(b *testing.B) {
	binary, err := localcluster.BuildBinary(b.TempDir())
	require.NoError(b, err)
	cluster, err := localcluster.Start(b.Context(), localcluster.Config{Directory: b.TempDir(), Binary: binary, NodeCount: 6, GatewayCount: 2})
	require.NoError(b, err)
	defer cluster.Stop()
	config := client.Config{Addresses: cluster.GatewayAddresses()}
	store, err := client.New(config)
	require.NoError(b, err)
	defer store.Close()
	connection, err := grpc.NewClient(config.Addresses[0], config.GetDialOptions()...)
	require.NoError(b, err)
	defer connection.Close()
	data := loadDataset(b, store, *orderCount)

	for _, op := range operations {
		timeCalls := func(name string, send func(call) error) {
			b.Run(op.name+"/"+name, func(b *testing.B) {
				var latencies []time.Duration
				for b.Loop() {
					c := op.newCall(data)
					start := time.Now()
					err := send(c)
					latencies = append(latencies, time.Since(start))
					require.NoError(b, err)
				}
				reportLatencies(b, latencies)
			})
		}
		timeCalls("grpc", func(c call) error { return connection.Invoke(b.Context(), c.grpcMethod, c.request, c.response) })
		timeCalls("http", func(c call) error { return sendHTTP(cluster.GetURL(cluster.Gateways()[0], ""), c) })
		timeCalls("client", func(c call) error { return c.callClient(b.Context(), store) })
		if op.newCall(data).arguments != nil {
			timeCalls("cli", func(c call) error {
				return exec.Command(binary, append(c.arguments, "--address", config.Addresses[0])...).Run()
			})
		}
	}
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op") // It would include the building of requests.
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*latencies[len(latencies)-1].Seconds(), "max-ms")
}

func sendHTTP(baseURL string, c call) (err error) {
	method, path, _ := strings.Cut(c.httpRoute, " ")
	var body []byte
	if method == http.MethodPost {
		if body, err = (protojson.MarshalOptions{UseProtoNames: true}).Marshal(c.request); err != nil {
			return err
		}
	}
	request, err := http.NewRequest(method, baseURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP status %d: %s", response.StatusCode, body)
	}
	return protojson.Unmarshal(body, c.response)
}
