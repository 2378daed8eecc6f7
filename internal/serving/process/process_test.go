package process

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/security"
)

var pathTest = coverage.NewPath("process_test")

func serveRequest(handler http.Handler, url, remoteAddress string, header http.Header) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	request.RemoteAddr, request.Header = remoteAddress, header
	handler.ServeHTTP(response, request)
	return response
}

func TestReadinessNamesFailedCheck(t *testing.T) {
	diskErr := errors.New("no space left")
	mux := NewMux(metrics.ServerRegistry, nil, Health{Checks: []Check{{"joined", func() error { return nil }}, {"disk", func() error { return diskErr }}}})
	response := serveRequest(mux, "/readyz", "", nil)
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Equal(t, "disk: no space left\n", response.Body.String())
	require.Equal(t, http.StatusOK, serveRequest(mux, "/healthz", "", nil).Code)
	diskErr = nil
	require.Equal(t, http.StatusOK, serveRequest(mux, "/readyz", "", nil).Code)
}

func TestProfilesAreLocal(t *testing.T) {
	const local, url = "127.0.0.1:50000", "http://127.0.0.1:7401/debug/pprof/goroutine"
	mux := NewMux(metrics.ServerRegistry, nil, Health{})
	require.Equal(t, http.StatusOK, serveRequest(mux, url, local, nil).Code)
	require.Equal(t, http.StatusForbidden, serveRequest(mux, url, "192.0.2.1:50000", nil).Code)
	require.Equal(t, http.StatusForbidden, serveRequest(mux, url, local, http.Header{"X-Forwarded-For": {"192.0.2.1"}}).Code)
	require.Equal(t, http.StatusForbidden, serveRequest(mux, "http://example.com/debug/pprof/goroutine", local, nil).Code)
}

func TestProfilesNeedAdminToken(t *testing.T) {
	const local, url = "127.0.0.1:50000", "http://127.0.0.1:7401/debug/pprof/"
	tokenFile := filepath.Join(t.TempDir(), "tokens")
	createHeader := func(role security.Role) http.Header {
		token, err := security.CreateToken(tokenFile, security.Token{Name: role.String(), Role: role})
		require.NoError(t, err)
		return http.Header{"Authorization": {"Bearer " + token}}
	}
	orderHeader, adminHeader := createHeader(security.RoleOrder), createHeader(security.RoleAdmin)
	authenticator, err := security.Options{}.LoadAuthenticator(tokenFile)
	require.NoError(t, err)
	mux := NewMux(metrics.ServerRegistry, authenticator, Health{})
	for _, name := range []string{"", "goroutine", "heap", "profile", "trace"} {
		require.Equal(t, http.StatusUnauthorized, serveRequest(mux, url+name, local, nil).Code, name)
		require.Equal(t, http.StatusForbidden, serveRequest(mux, url+name, local, orderHeader).Code, name)
	}
	require.Equal(t, http.StatusOK, serveRequest(mux, url+"goroutine", local, adminHeader).Code)
	require.Equal(t, http.StatusOK, serveRequest(mux, "/metrics", local, nil).Code)
}

func TestMetricsOverTLSIncludeRarePaths(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: directory, Lifetime: time.Hour}))
	credentials, err := security.Options{CertDirectory: directory}.Load()
	require.NoError(t, err)
	clientTLS, err := security.LoadClientTLS(filepath.Join(directory, security.CACertificateFile))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	defer ServeHTTP(listener, credentials.Public, NewMux(metrics.ServerRegistry, nil, Health{}), HTTPHooks{}, slog.Default()).Close()

	pathTest.Record()
	client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
	response, err := client.Get("https://" + listener.Addr().String() + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `jorvik_rare_path_total\{path="process_test"\} [1-9]`, string(body))
}

func TestGCPercentFollowsBudget(t *testing.T) {
	for _, test := range []struct {
		liveHeap, budget ByteSize
		expected         int
	}{
		{0, 64 * MiB, 400},
		{64 * MiB, 8 * GiB, 800},
		{2 * GiB, 8 * GiB, 100},
		{3584 * MiB, 8 * GiB, 71},
		{GiB, GiB, 50},
		{5 * GiB, 8 * GiB, 20},
		{10 * GiB, 8 * GiB, 12},
	} {
		require.Equal(t, test.expected, computeGCPercent(test.liveHeap, test.budget), "live heap %s, budget %s", test.liveHeap, test.budget)
	}
}

func TestMemoryLimitIsWithinTheBudgetUnlessThePlannedHeapIsNot(t *testing.T) {
	require.Equal(t, 896*MiB, computeMemoryLimit(260*MiB, GiB))
	require.Greater(t, computeMemoryLimit(2*GiB, GiB), 2*GiB)
}

func TestGCPercentIsSetAfterEveryCollection(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	TuneGarbageCollector(GiB)
	require.EqualValues(t, 896*MiB, debug.SetMemoryLimit(-1))
	for range 3 {
		debug.SetGCPercent(99)
		require.Eventually(t, func() bool {
			runtime.GC()
			return debug.SetGCPercent(99) != 99
		}, 20*time.Second, time.Millisecond)
	}
}

func TestByteSizeParsing(t *testing.T) {
	var size ByteSize
	require.NoError(t, size.Set("1536MiB"))
	require.EqualValues(t, 1536<<20, size)
	for _, text := range []string{"", "512", "512MB", "0GiB", "-1GiB", "1.5GiB", "9000000TiB"} {
		require.Error(t, size.Set(text), text)
	}
}

func FuzzByteSize(f *testing.F) {
	f.Add("1024KiB")
	f.Fuzz(func(t *testing.T, text string) {
		var size, reparsed ByteSize
		if size.Set(text) == nil {
			require.NoError(t, reparsed.Set(size.String()))
			require.Equal(t, size, reparsed)
		}
	})
}
