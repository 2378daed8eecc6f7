package gateway

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// The bodies together far exceed the window that the streams of one connection share. They are invalid, so no cluster is needed.
func TestConcurrentLargeBodiesOfOneHTTP2ConnectionAreAllRead(t *testing.T) {
	t.Parallel()
	const callCount, bodySize = 20, 600 << 10
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	clientTLS, err := security.LoadClientTLS(filepath.Join(options.CertDirectory, security.CACertificateFile))
	require.NoError(t, err)
	g := Start(Config{
		Listener: freeporttest.Listen(t), HTTPListener: freeporttest.Listen(t), Credentials: credentials, MemoryBudget: budget.MinScaledMemory,
		Seeds: []keyspace.Address{keyspace.Address(freeporttest.ReserveAddress(t))}, Logger: testLogger,
	})
	defer func() { require.NoError(t, g.Close()) }()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()

	url, body := fmt.Sprintf("https://%s/v1/orders:batchPlace", g.config.HTTPListener.Addr()), "?"+strings.Repeat(" ", bodySize)
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			if response, err := client.Post(url, "application/json", strings.NewReader(body)); assert.NoError(t, err) {
				assert.Equal(t, 2, response.ProtoMajor)
				assert.Equal(t, http.StatusBadRequest, response.StatusCode)
				assert.NoError(t, response.Body.Close())
			}
		})
	}
	calls.Wait()
}

func TestEstablishedConnectionOutlastsAPoolWithoutRoomForHeaders(t *testing.T) {
	f := startSmallFixture(t)
	request := fmt.Sprintf("POST /v1/orders HTTP/1.1\r\nHost: localhost\r\nPadding: %s\r\nContent-Length: %d\r\n\r\n%s", strings.Repeat("a", 8<<10), len(orderJSON), orderJSON)
	connection := f.sendRawHTTP(request)
	require.Equal(t, http.StatusOK, readStatusCode(t, connection))
	filler := &budget.Reservation{Budget: f.gateway.budget.Memory.OpenConnectionBudget(nil)}
	filler.ForceGrowth(f.gateway.budget.Memory.Capacity * 9 / 10)
	defer filler.Release()
	for range 3 {
		_, err := io.WriteString(connection, request)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, readStatusCode(t, connection))
	}
}
