// Command memory measures a gateway's peak resident memory under abusive load shapes, and
// what a well-behaved client gets meanwhile. It starts its own local cluster, and a new
// gateway for each shape. It needs Linux.
//
//	go run ./bench/memory --binary ./jorvik [SHAPE...]
package main

import (
	"bufio"
	"cmp"
	"context"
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
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/process"
)

const (
	rowCount      = jorvikv1.MaxBatchSize
	orderInterval = time.Second / 2000
)

var (
	binary   = pflag.String("binary", "./jorvik", "the jorvik binary")
	basePort = pflag.Int("base-port", 7400, "the first of ten free loopback ports")
	duration = pflag.Duration("duration", 30*time.Second, "duration of each shape")
	budget   = 4 * process.GiB
)

func getAddress(portOffset int) string { return fmt.Sprint("127.0.0.1:", *basePort+portOffset) }
func getGRPCAddress() string           { return getAddress(8) }
func getHTTPAddress() string           { return getAddress(9) }

func main() {
	pflag.Var(&budget, "memory", "the gateway's budget; a gateway is killed at three times that")
	pflag.Parse()
	names := pflag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(shapes))
	}
	if err := runShapes(names); err != nil {
		log.Fatal(err)
	}
}

func runShapes(names []string) error {
	directory, err := os.MkdirTemp("", "jorvik-memory")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster := exec.Command(*binary, "cluster", "up", "--dir", directory, "--base-port", strconv.Itoa(*basePort))
	cluster.Stderr = os.Stderr
	output, err := cluster.StdoutPipe()
	if err := cmp.Or(err, cluster.Start()); err != nil {
		return err
	}
	defer stopProcess(cluster, syscall.SIGTERM)
	for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			return errors.New("`cluster up` exited before it was ready")
		}
	}
	if err := createCatalog(); err != nil {
		return err
	}
	for _, name := range names {
		if err := measureShape(name); err != nil {
			return fmt.Errorf("shape %s: %w", name, err)
		}
	}
	return nil
}

func stopProcess(command *exec.Cmd, signal syscall.Signal) {
	_ = command.Process.Signal(signal) // It may have exited.
	_ = command.Wait()
}

func getRowID(index int) string { return fmt.Sprintf("%0100d", index) }

// createCatalog creates rowCount items, accounts and coupons, and the order "cart" of 100 lines.
func createCatalog() error {
	store, err := client.New(client.Config{Addresses: []string{getAddress(0)}})
	if err != nil {
		return err
	}
	defer store.Close()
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

func measureShape(name string) error {
	startLoad, isKnown := shapes[name]
	if !isKnown {
		return fmt.Errorf("unknown name; expected one of %v", slices.Sorted(maps.Keys(shapes)))
	}
	gateway := exec.Command(*binary, "gateway", "--join", getAddress(2), "--listen", getGRPCAddress(), "--http-listen", getHTTPAddress(), "--memory", budget.String())
	if err := gateway.Start(); err != nil {
		return err
	}
	defer stopProcess(gateway, syscall.SIGKILL)
	for deadline := time.Now().Add(time.Minute); !isGatewayReady(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return errors.New("the gateway was not ready within a minute")
		}
	}
	store, err := client.New(client.Config{Addresses: []string{getGRPCAddress()}, DisableRetries: true, Timeout: 5 * time.Second})
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.PlaceOrder(context.Background(), newOrder(1)).Err; err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(context.Background(), *duration)
	defer cancel()
	go startLoad(ctx)
	orderSummary := make(chan string)
	go func() { orderSummary <- placePacedOrders(ctx, store) }()
	var peak process.ByteSize
	var failedCheckCount int
	startTime := time.Now()
	for ; ctx.Err() == nil && peak < 3*budget; time.Sleep(200 * time.Millisecond) {
		if !isGatewayReady() {
			failedCheckCount++
		}
		if peak, err = readPeakMemory(gateway.Process.Pid); err != nil {
			return err
		}
	}
	cancel()
	fmt.Printf("%-20s peak %5d MiB in %2.0f s, %3d failed health checks, %s\n", name, peak/process.MiB, time.Since(startTime).Seconds(), failedCheckCount, <-orderSummary)
	return nil
}

// isGatewayReady uses a new connection, as a load balancer's check does.
func isGatewayReady() bool {
	checker := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := checker.Get("http://" + getHTTPAddress() + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func readPeakMemory(processID int) (process.ByteSize, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	if match == nil {
		return 0, errors.Join(errors.New("the gateway has exited"), err)
	}
	kibibytes, err := strconv.Atoi(string(match[1]))
	return process.ByteSize(kibibytes) << 10, err
}

// placePacedOrders is open-loop. Latency counts from the scheduled time, and a miss is infinitely late.
func placePacedOrders(ctx context.Context, store *client.Client) (summary string) {
	var mutex sync.Mutex
	var pending sync.WaitGroup
	var latencies []time.Duration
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
			}
		})
	}
	pending.Wait()
	slices.Sort(latencies)
	tail := "missed"
	if index := sentCount * 99 / 100; index < len(latencies) {
		tail = latencies[index].Round(time.Millisecond).String()
	}
	return fmt.Sprintf("%6.2f%% of paced orders committed, p99 %s", 100*float64(len(latencies))/float64(sentCount), tail)
}
