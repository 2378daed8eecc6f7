package process

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

// pipeListener accepts the connections of dialFrom.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	socket, isOpen := <-l
	if !isOpen {
		return nil, net.ErrClosed
	}
	return socket, nil
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

type pipeConnection struct {
	net.Conn
	source net.IP
}

func (c pipeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.source} }

func (l pipeListener) dialFrom(source net.IP) net.Conn {
	dialed, accepted := net.Pipe()
	l <- &pipeConnection{accepted, source}
	return dialed
}

func TestSilentConnectionsDisplaceNoHealthCheckOfAnotherSource(t *testing.T) {
	for _, sourceCount := range []int{1, 1000} {
		synctest.Test(t, func(t *testing.T) {
			listener := make(pipeListener)
			defer ServeMonitoringHTTP(listener, nil, NewMux(metrics.ServerRegistry, nil, Health{}), 512*MiB, slog.Default()).Close()
			var check net.Conn
			for index := range 1000 {
				if index == 800 {
					check = listener.dialFrom(net.IPv4(192, 0, 2, 1))
				}
				source := index % sourceCount
				listener.dialFrom(net.IPv4(10, 0, byte(source/256), byte(source)))
				time.Sleep(time.Millisecond)
			}
			_, err := io.WriteString(check, "GET /healthz HTTP/1.0\r\n\r\n")
			require.NoError(t, err)
			response, err := io.ReadAll(check)
			require.NoError(t, err)
			require.Contains(t, string(response), " 200 ")
		})
	}
}

func TestMonitoringServerLimitsUnfinishedScrapes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var openCount atomic.Int64
		listener := make(pipeListener)
		handler := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			openCount.Add(1)
			<-r.Context().Done()
			openCount.Add(-1)
		})
		defer ServeMonitoringHTTP(listener, nil, handler, 512*MiB, slog.Default()).Close()
		for index := range 100 {
			_, err := io.WriteString(listener.dialFrom(net.IPv4(10, 0, 0, byte(index))), "GET /metrics HTTP/1.0\r\n\r\n")
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		require.EqualValues(t, 32, openCount.Load())
	})
}

func TestMonitoringServerClosesStalledConnectionsForAHealthCheck(t *testing.T) {
	const limit = 16 * monitoringConnectionCost / silentConnectionCost
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ServeMonitoringHTTP(listener, nil, NewMux(metrics.ServerRegistry, nil, Health{}), limit*16*silentConnectionCost, slog.Default()).Close()
	stalled := make([]net.Conn, 2*limit)
	for index := range stalled {
		stalled[index], err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer stalled[index].Close()
	}
	response, err := http.Get(fmt.Sprintf("http://%s/healthz", listener.Addr()))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, stalled[limit].SetReadDeadline(time.Now().Add(5*time.Second))) // Below ReadHeaderTimeout.
	_, err = stalled[limit].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestScrapesAboveTheRateWaitForASecondAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servedCount, refusedCount atomic.Int64
		handler := limitScrapes(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { servedCount.Add(1) }))
		var scrapes sync.WaitGroup
		for range 10 * maxScrapeRate {
			scrapes.Go(func() {
				response := httptest.NewRecorder()
				if handler(response, httptest.NewRequest(http.MethodGet, "/metrics", nil)); response.Code == http.StatusTooManyRequests {
					refusedCount.Add(1)
				}
			})
		}
		scrapes.Wait()
		require.InDelta(t, 2*maxScrapeRate, servedCount.Load(), 1)
		require.EqualValues(t, 10*maxScrapeRate, servedCount.Load()+refusedCount.Load())
	})
}
