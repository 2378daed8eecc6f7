// Command generatorcost measures the CPU time of the load generator at rates that no cluster on the same
// cores could serve. A child process stands in for the gateway, and commits every order.
//
//	go run ./bench/generatorcost -rate 500000 -set 'capture_fraction: 1, payment_delay_ms: [100, 1000]'
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
)

var (
	rate          = flag.Float64("rate", 500_000, "orders a second")
	duration      = flag.Duration("duration", 5*time.Second, "duration of the orders")
	fields        = flag.String("set", "", "fields that override those of the workload zipf")
	interfaceName = flag.String("interface", "stream", "stream or client")
	profilePath   = flag.String("profile", "", "file that receives a CPU profile")
	isGateway     = flag.Bool("gateway", false, "serve as the child process")
	keepsOrders   = flag.Bool("keep-orders", false, "the child process keeps each order, for its capture")
)

func main() {
	flag.Parse()
	process.TuneGarbageCollector(2 * process.GiB)
	run := measureGenerator
	if *isGateway {
		run = serveGateway
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

// startGateway returns the address of a child process that ends with this one.
func startGateway(keepsOrders bool) (string, error) {
	child := exec.Command(os.Args[0], "-gateway", fmt.Sprintf("-keep-orders=%t", keepsOrders))
	child.Stderr = os.Stderr
	_, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		return "", err
	}
	go func() { log.Fatalf("the gateway has exited: %v", child.Wait()) }()
	address, err := bufio.NewReader(output).ReadString('\n')
	return strings.TrimSpace(address), err
}

func getCPUTimes() (user, kernel time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano())
}

func measureGenerator() error {
	spec, err := bench.LoadSpec("zipf")
	if err == nil {
		spec, err = spec.Adjust(*rate, *duration, "order_read_rate: 0", *fields)
	}
	if err != nil {
		return err
	}
	address, err := startGateway(spec.CaptureFraction > 0)
	if err != nil {
		return err
	}
	// The gateway keeps no accounts, so the run ends before its final checks.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var start time.Time
	var userBefore, kernelBefore time.Duration
	config := bench.Config{
		Spec: spec, Interface: bench.Interface(*interfaceName), Connection: client.Config{Addresses: []string{address}},
		Prefix: "cost", WorkerCount: 1, SkipAccounts: true, SkipCoupons: true,
		Logf: func(format string, _ ...any) {
			if format == "measurement finished" {
				user, kernel := getCPUTimes()
				pprof.StopCPUProfile()
				fmt.Printf("%.2f user and %.2f kernel cores for %v, finished after %v\n", (user-userBefore).Seconds()/duration.Seconds(),
					(kernel-kernelBefore).Seconds()/duration.Seconds(), *duration, time.Since(start).Round(time.Millisecond))
				cancel()
			}
		},
	}
	_, err = bench.Run(ctx, config, func(string) {
		if *profilePath != "" {
			file, err := os.Create(*profilePath)
			if err != nil || pprof.StartCPUProfile(file) != nil {
				log.Fatalf("starting the profile %s: %v", *profilePath, err)
			}
		}
		start = time.Now()
		userBefore, kernelBefore = getCPUTimes()
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
