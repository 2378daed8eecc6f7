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

	"github.com/jorvik-market/jorvik/internal/metrics"
)

type closableConnection struct {
	net.Conn
	isClosed bool
}

func (c *closableConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestRecentConnectionsCountsOnlyOpenConnections(t *testing.T) {
	recent := RecentConnections{Limit: 2}
	oldest, removed, second, third := new(closableConnection), new(closableConnection), new(closableConnection), new(closableConnection)
	recent.Add(oldest)
	recent.Add(removed)
	recent.Remove(removed)
	recent.Add(second)
	require.False(t, oldest.isClosed)
	recent.Add(third)
	require.Equal(t, []bool{true, false, false}, []bool{oldest.isClosed, second.isClosed, third.isClosed})
}

func TestMonitoringServerClosesStalledConnectionsForAHealthCheck(t *testing.T) {
	const limit = 16
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ServeMonitoringHTTP(listener, nil, NewMux(metrics.ServerRegistry, nil), limit*16*monitoringConnectionCost, slog.Default()).Close()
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
