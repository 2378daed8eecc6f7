package python

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

// One thread's send to cluster "a" names no cluster, and is lost after another thread has adopted cluster "b".
func TestLostSendIsUnknownAfterAnotherThreadAdoptsACluster(t *testing.T) {
	const script = `
import concurrent.futures, sys, urllib.request, jorvik_client
jorvik_client.MAX_SURVEY_TIMEOUT_SECONDS = jorvik_client.MAX_SEND_TIMEOUT_SECONDS = 60
store = jorvik_client.Client(sys.argv[1:], timeout_seconds=120)
first = concurrent.futures.ThreadPoolExecutor().submit(store.resolve_order, "first")
urllib.request.urlopen(sys.argv[1] + "/wait-for-send").close()
store.resolve_order("second")
print(type(first.exception()).__name__)`
	sent, adopted := make(chan struct{}), make(chan struct{})
	first := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/wait-for-send":
			<-sent
			return
		case r.Method == http.MethodPost && r.Header.Get(clusterpin.Header) == "":
			close(sent)
			<-adopted
		}
		panic(http.ErrAbortHandler)
	}))
	defer first.Close()
	signalAdoption := sync.OnceFunc(func() { close(adopted) })
	defer signalAdoption()
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-sent:
		default:
			panic(http.ErrAbortHandler)
		}
		if r.Method == http.MethodPost {
			signalAdoption()
		}
		w.Header().Set(clusterpin.Header, "b")
		fmt.Fprint(w, "{}")
	}))
	defer second.Close()
	require.Equal(t, "OutcomeUnknownError\n", runScript(t, script, first.URL, second.URL))
}
