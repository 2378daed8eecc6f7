package python

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// resolveThroughName makes a call through a name that initially has the addresses of an unready and a ready gateway,
// in that order. It returns the name of the call's exception, or of its result's type.
func resolveThroughName(t *testing.T, isCorrected bool, timeoutSeconds int) string {
	const script = `
import socket, sys, urllib.parse, urllib.request, jorvik_client
jorvik_client.OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
records = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (url.hostname, url.port)) for url in map(urllib.parse.urlsplit, sys.argv[1:3])]
def resolve_name(*_):
    result = list(records)
    if sys.argv[3] == "true":
        del records[:-1]
    return result
socket.getaddrinfo = resolve_name
try:
    print(type(jorvik_client.Client(["http://gateway.test"], timeout_seconds=int(sys.argv[4])).resolve_order("order")).__name__, end="")
except jorvik_client.OutcomeUnknownError as error:
    print(type(error).__name__, end="")`
	unready := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code": 8, "message": "injected"}`, http.StatusTooManyRequests)
	}))
	defer unready.Close()
	ready := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer ready.Close()
	return runScript(t, script, unready.URL, ready.URL, fmt.Sprint(isCorrected), fmt.Sprint(timeoutSeconds))
}

func TestRetryFollowsACorrectedName(t *testing.T) {
	require.Equal(t, "dict", resolveThroughName(t, true, 120))
}

func TestKnownBugPythonClientTriesOnlyTheFirstListeningAddressOfAName(t *testing.T) {
	require.Equal(t, "OutcomeUnknownError", resolveThroughName(t, false, 3))
}
