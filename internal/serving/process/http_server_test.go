package process

import (
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestEachProtocolOverTLSHasItsHeaderLimit(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: directory, Lifetime: time.Hour}))
	credentials, err := security.Options{CertDirectory: directory}.Load()
	require.NoError(t, err)
	listener := freeporttest.Listen(t)
	defer listener.Close()
	server := ServeHTTP(listener, credentials.Public, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, r.Proto)
	}), HTTPHooks{}, slog.Default())
	fetchBody := func(scheme string, usesHTTP2 bool, querySize int) (string, error) {
		clientTLS, err := security.LoadClientTLS(filepath.Join(directory, security.CACertificateFile))
		require.NoError(t, err)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: usesHTTP2}}
		response, err := client.Get(scheme + "://" + listener.Addr().String() + "/?" + strings.Repeat("a", querySize))
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return string(body), err
	}
	for _, test := range []struct {
		scheme    string
		usesHTTP2 bool
		querySize int
		expected  string
	}{
		{"https", true, MaxHeaderSize / 2, "HTTP/2.0"},
		{"https", false, 2 * MaxHeaderSize, "HTTP/1.1"},
		{"http", false, 0, "Client sent an HTTP request to an HTTPS server.\n"},
	} {
		actual, err := fetchBody(test.scheme, test.usesHTTP2, test.querySize)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual)
	}
	body, _ := fetchBody("https", true, 2*MaxHeaderSize)
	require.NotEqual(t, "HTTP/2.0", body)
	require.NoError(t, server.Shutdown(t.Context()), "the clients' idle connections are still open")
}
