//go:build unix

package client_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
)

// BenchmarkPlaceOrderAsync offers orders at a fixed rate to two mock gateways in the same process, so
// cpu-ns/op includes the gateways' decoding and encoding.
func BenchmarkPlaceOrderAsync(b *testing.B) {
	for _, ordersPerSecond := range []int{50_000, 600_000} {
		b.Run(fmt.Sprint(ordersPerSecond), func(b *testing.B) {
			first, second := startGateway(b, &mockGateway{}), startGateway(b, &mockGateway{})
			store := newClient(b, client.Config{}, first, second)
			order := newOrder(1)
			var pending sync.WaitGroup
			pending.Add(b.N)
			done := func(result client.Result) {
				if result.Status != client.StatusCommitted {
					b.Error(result.Err)
				}
				pending.Done()
			}
			b.ResetTimer()
			startTime, startCPUTime := time.Now(), getCPUTime(b)
			for sentCount := 0; sentCount < b.N; time.Sleep(100 * time.Microsecond) {
				for dueCount := min(b.N, int(time.Since(startTime).Seconds()*float64(ordersPerSecond))); sentCount < dueCount; sentCount++ {
					store.PlaceOrderAsync(order, done)
				}
			}
			pending.Wait()
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(b.N)/float64(first.messageCount.Load()+second.messageCount.Load()), "orders/message")
		})
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
