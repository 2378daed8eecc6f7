// Command memory measures the peak resident memory of a gateway and three servers under abusive
// load shapes, and what a well-behaved client gets meanwhile. It starts a new local cluster for
// each shape. It needs Linux.
//
//	go run ./bench/memory --binary ./jorvik [SHAPE...]
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/pflag"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const (
	rowCount      = jorvikv1.MaxBatchSize
	orderInterval = time.Second / 2000
)

var (
	binary   = pflag.String("binary", "./jorvik", "the jorvik binary")
	basePort = pflag.Int("base-port", 7400, "the first of eight free loopback ports")
	duration = pflag.Duration("duration", 30*time.Second, "duration of each shape")
	budget   = 4 * process.GiB
	// The load has its own process, whose scheduler then does not delay the measuring client.
	targets = pflag.String("targets", "", "only generate the load, for these processes in JSON; for internal use")
)

func main() {
	pflag.Var(&budget, "memory", "the budget of each process; a shape ends once one has three times that")
	pflag.Parse()
	names := pflag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(shapes))
	}
	for _, name := range names {
		if err := runShape(name); err != nil {
			log.Fatalf("shape %s: %v", name, err)
		}
	}
}

func runShape(name string) error {
	startLoad, isKnown := shapes[name]
	if !isKnown {
		return fmt.Errorf("unknown name; expected one of %v", slices.Sorted(maps.Keys(shapes)))
	}
	if *targets != "" {
		return generateLoad(startLoad)
	}
	directory, err := os.MkdirTemp("", "jorvik-memory")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	flags := []string{"--memory", budget.String()}
	cluster, err := localcluster.Start(context.Background(), localcluster.Config{
		Directory: directory, Binary: *binary, BasePort: *basePort, ServerFlags: flags, GatewayFlags: flags,
	})
	if err != nil {
		return err
	}
	defer func() {
		for _, running := range slices.Concat(cluster.Gateways(), cluster.Servers()) {
			_ = cluster.Kill(running.Name) // The data is deleted, so a drain would only cost time.
		}
		cluster.Stop()
	}()
	store, err := client.New(client.Config{Addresses: cluster.GatewayAddresses(), DisableRetries: true, Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	if err := createCatalog(store); err != nil {
		return err
	}
	summary, err := measureLoad(cluster, store, name)
	fmt.Printf("%-18s %s\n", name, summary)
	return err
}

func generateLoad(startLoad func(load)) error {
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	running := load{ctx: ctx}
	if err := json.Unmarshal([]byte(*targets), &running); err != nil {
		return err
	}
	go startLoad(running)
	<-ctx.Done()
	return nil
}

func getRowID(index int) string { return fmt.Sprintf("%0100d", index) }

// createCatalog creates rowCount items, accounts and coupons, and the order "cart" of 100 lines.
func createCatalog(store *client.Client) error {
	var items []*jorvikv1.Item
	var accounts []*jorvikv1.Account
	var couponCodes []string
	for index := range rowCount {
		couponCodes = append(couponCodes, getRowID(index))
		items = append(items, &jorvikv1.Item{ItemId: getRowID(index), Stock: 1 << 40})
		accounts = append(accounts, &jorvikv1.Account{ShopperId: getRowID(index), Balance: 1 << 40})
	}
	_, itemError := store.CreateItems(context.Background(), items)
	_, accountError := store.CreateAccounts(context.Background(), accounts)
	_, couponError := store.CreateCoupons(context.Background(), couponCodes)
	cart := newOrder(jorvikv1.MaxLineCount)
	cart.OrderId = "cart"
	return cmp.Or(itemError, accountError, couponError, store.PlaceOrder(context.Background(), cart).Err)
}

func newOrder(lineCount int) *jorvikv1.PlaceOrderRequest {
	first := rand.N(rowCount - lineCount)
	order := &jorvikv1.PlaceOrderRequest{OrderId: fmt.Sprint(rand.Uint64()), ShopperId: getRowID(first), Amount: 1}
	for index := range lineCount {
		order.Lines = append(order.Lines, &jorvikv1.OrderLine{ItemId: getRowID(first + index), Quantity: 1})
	}
	return order
}

func measureLoad(cluster *localcluster.Cluster, store *client.Client, name string) (summary string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	gateway, servers := cluster.Gateways()[0], cluster.Servers()
	encoded, err := json.Marshal(load{Gateway: gateway, Servers: servers})
	if err != nil {
		return "", err
	}
	generator := exec.CommandContext(ctx, os.Args[0], "--targets", string(encoded), "--duration", duration.String(), name)
	generator.Stderr = os.Stderr
	if err := generator.Start(); err != nil {
		return "", err
	}
	defer func() {
		cancel()
		_ = generator.Wait() // It has been killed.
	}()
	orderSummary := make(chan string, 1)
	go func() { orderSummary <- placePacedOrders(ctx, store) }()
	var gatewayPeak, serverPeak process.ByteSize
	var failedCheckCount int
	for ; ctx.Err() == nil && max(gatewayPeak, serverPeak) < 3*budget; time.Sleep(200 * time.Millisecond) {
		if !isReady(gateway) || !isReady(servers[0]) {
			failedCheckCount++
		}
		if gatewayPeak, err = readPeakMemory(gateway); err != nil {
			return "", err
		}
		if serverPeak, err = readPeakMemory(servers...); err != nil {
			return "", err
		}
	}
	cancel()
	return fmt.Sprintf("peak MiB: gateway %4d, server %4d; %2d failed health checks; %s", gatewayPeak/process.MiB, serverPeak/process.MiB, failedCheckCount, <-orderSummary), nil
}

// isReady uses a new connection, as a load balancer's check does.
func isReady(checked localcluster.Process) bool {
	checker := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := checker.Get("http://" + checked.HTTPAddress + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// readPeakMemory returns the highest peak of processes.
func readPeakMemory(processes ...localcluster.Process) (peak process.ByteSize, err error) {
	for _, measured := range processes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", measured.PID))
		match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
		if match == nil {
			return 0, errors.Join(fmt.Errorf("%s has exited", measured.Name), err)
		}
		kibibytes, err := strconv.Atoi(string(match[1]))
		if err != nil {
			return 0, err
		}
		peak = max(peak, process.ByteSize(kibibytes)<<10)
	}
	return peak, nil
}

// placePacedOrders is open-loop. Latency counts from the scheduled time, and a miss is infinitely late.
func placePacedOrders(ctx context.Context, store *client.Client) (summary string) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	var latencies []time.Duration
	var firstError error
	sentCount := 0
	for next := time.Now(); ctx.Err() == nil; next, sentCount = next.Add(orderInterval), sentCount+1 {
		time.Sleep(time.Until(next))
		pending.Add(1)
		store.PlaceOrderAsync(newOrder(1), func(result client.Result) {
			defer pending.Done()
			mutex.Lock()
			defer mutex.Unlock()
			if result.Status == client.StatusCommitted {
				latencies = append(latencies, time.Since(next))
			} else if firstError == nil {
				firstError = result.Err
			}
		})
	}
	pending.Wait()
	slices.Sort(latencies)
	tail := "missed"
	if index := sentCount * 99 / 100; index < len(latencies) {
		tail = latencies[index].Round(time.Millisecond).String()
	}
	if firstError != nil {
		tail += fmt.Sprintf(" (%.100s)", firstError)
	}
	return fmt.Sprintf("%6.2f%% committed, p99 %s", 100*float64(len(latencies))/float64(sentCount), tail)
}
