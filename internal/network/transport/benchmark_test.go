package transport

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// BenchmarkEcho measures one-way messages between two servers on loopback. The
// CPU time covers both ends.
func BenchmarkEcho(b *testing.B) {
	for _, tlsConfig := range []*tls.Config{nil, createMemberTLS(b, b.TempDir())} {
		for _, load := range []struct{ size, inFlightCount int }{{200, 1}, {200, 64}, {16 << 10, 64}} {
			b.Run(fmt.Sprintf("tls=%t/size=%d/inflight=%d", tlsConfig != nil, load.size, load.inFlightCount), func(b *testing.B) {
				peers := []*testPeer{startServer(b, Config{TLS: tlsConfig}), startServer(b, Config{TLS: tlsConfig})}
				var receivedCount atomic.Int64
				done := make(chan struct{})
				for _, p := range peers {
					p.Handle(ChannelRaft, func(from keyspace.Address, message []byte) {
						if count := receivedCount.Add(1); count < int64(b.N) {
							p.Send(from, ChannelRaft, message)
						} else if count == int64(b.N) {
							close(done)
						}
					})
				}
				cpuBefore := getCPUTime(b)
				b.ResetTimer()
				for range load.inFlightCount {
					peers[0].Send(peers[1].LocalAddress(), ChannelRaft, make([]byte, load.size))
				}
				<-done
				b.ReportMetric(float64(getCPUTime(b)-cpuBefore)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

func getCPUTime(b *testing.B) (nanoseconds int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
