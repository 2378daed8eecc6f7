package python

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

const callScript = `
import sys, time, jorvik_client
import concurrent.futures
timeouts = []
def record_timeouts(wait):
    return lambda *arguments: (timeouts.append(arguments[-1]), wait(*arguments))[1]
time.sleep, concurrent.futures.wait = record_timeouts(time.sleep), record_timeouts(concurrent.futures.wait)
try:
    getattr(jorvik_client.Client(sys.argv[3:], timeout_seconds=float(sys.argv[2])), sys.argv[1])("order", *(["alice", {}, 0] if sys.argv[1] == "place_order" else []))
    result = "answered"
except Exception as error:
    result = type(error).__name__
print(result, sum(timeouts))
`

// callMethod returns "answered" or the type of the exception, with one gateway for each handler.
// It also returns the sum of the timeouts of the client's waits, which a slow machine cannot raise.
func callMethod(t *testing.T, method string, timeout time.Duration, handlers ...http.HandlerFunc) (result string, waitSeconds float64) {
	args := []string{method, fmt.Sprint(timeout.Seconds())}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		defer server.Close()
		args = append(args, server.URL)
	}
	output := runScript(t, callScript, args...)
	_, err := fmt.Sscan(output, &result, &waitSeconds)
	require.NoError(t, err, output)
	return result, waitSeconds
}

func runScript(t *testing.T, script string, args ...string) string {
	cmd := exec.CommandContext(t.Context(), prerequisite.FindProgram(t, "python3"), append([]string{"-B", "-c", script}, args...)...)
	cmd.Env = append(os.Environ(), "no_proxy=*")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

type reply struct {
	httpStatus int // Zero closes the connection.
	body       string
}

func newFailure(httpStatus, code int) reply {
	return reply{httpStatus, fmt.Sprintf(`{"code": %d, "message": "injected"}`, code)}
}

func newHandler(replies ...reply) http.HandlerFunc {
	var callCount atomic.Int64
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/v1/status" {
			return
		}
		next := replies[min(int(callCount.Add(1)), len(replies))-1]
		if next.httpStatus == 0 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Location", "/v1/orders")
		w.WriteHeader(next.httpStatus)
		fmt.Fprint(w, next.body)
	}
}

var success = reply{200, `{"order": {}}`}

func TestRequestErrorMeansThatNoSendCanTakeEffect(t *testing.T) {
	var lost reply
	for _, test := range []struct {
		method   string
		replies  []reply
		expected string
	}{
		{"resolve_order", []reply{newFailure(401, 16)}, "RequestError"},
		{"resolve_order", []reply{newFailure(429, 8), newFailure(401, 16)}, "RequestError"},
		{"resolve_order", []reply{lost, newFailure(401, 16)}, "OutcomeUnknownError"},
		{"resolve_order", []reply{newFailure(503, 14), newFailure(400, 3)}, "OutcomeUnknownError"},
		{"resolve_order", []reply{newFailure(499, 1), newFailure(500, 13), {408, "<html>"}, {200, "{"}, success}, "answered"},
		{"resolve_order", []reply{{301, ""}, newFailure(400, 3)}, "OutcomeUnknownError"},
		{"place_order", []reply{lost, newFailure(400, 9)}, "OutcomeUnknownError"},
		{"place_order", []reply{lost, newFailure(409, 6)}, "RequestError"},
		{"capture_order", []reply{newFailure(404, 5)}, "RequestError"},
		{"capture_order", []reply{lost, newFailure(404, 5)}, "OutcomeUnknownError"},
		{"capture_order", []reply{lost, newFailure(400, 9)}, "RequestError"},
	} {
		result, _ := callMethod(t, test.method, time.Minute, newHandler(test.replies...))
		assert.Equal(t, test.expected, result, "%s with %v", test.method, test.replies)
	}
}

func TestClientStaysWithItsFirstCluster(t *testing.T) {
	const script = `
import sys, jorvik_client
jorvik_client.MAX_SURVEY_TIMEOUT_SECONDS = 60
store = jorvik_client.Client(sys.argv[1:], timeout_seconds=60)
for _ in range(2):
    try:
        print(store.resolve_order("order")["cluster"])
    except Exception as error:
        print(type(error).__name__)`
	newClusterHandler := func(clusterID string, failure reply, failingCall int64) http.HandlerFunc {
		var callCount atomic.Int64
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(clusterpin.Header, clusterID)
			next := reply{200, fmt.Sprintf(`{"cluster": %q}`, clusterID)}
			if expectedID := r.Header.Get(clusterpin.Header); expectedID != "" && expectedID != clusterID {
				next = newFailure(400, 3)
			} else if callCount.Add(1) == failingCall {
				next = failure
			}
			newHandler(next)(w, r)
		}
	}
	// newReplacedHandler serves cluster "a" for callCount calls, and then cluster "b".
	newReplacedHandler := func(callCount int64) http.HandlerFunc {
		first, second := newClusterHandler("a", reply{}, 2), newClusterHandler("b", reply{}, 0)
		var count atomic.Int64
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet || count.Add(1) <= callCount {
				first(w, r)
			} else {
				second(w, r)
			}
		}
	}
	// A gateway that has not started yet misses the survey.
	newLateHandler := func(clusterID string, failingCall int64) http.HandlerFunc {
		handler := newClusterHandler(clusterID, reply{}, failingCall)
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				handler(w, r)
			}
		}
	}
	for expected, handlers := range map[string][]http.HandlerFunc{
		"a a": {newClusterHandler("a", newFailure(503, 14), 2), newLateHandler("b", 0)},
		"ClusterMismatchError ClusterMismatchError": {newClusterHandler("a", reply{}, 1), newClusterHandler("b", reply{}, 0)},
		"a ClusterMismatchError":                    {newReplacedHandler(1), newLateHandler("b", 0)},
		"OutcomeUnknownError b":                     {newLateHandler("a", 1), newLateHandler("b", 0)},
		"a OutcomeUnknownError":                     {newReplacedHandler(2)},
	} {
		var urls []string
		for _, handler := range handlers {
			server := httptest.NewServer(handler)
			t.Cleanup(server.Close)
			urls = append(urls, server.URL)
		}
		assert.Equal(t, strings.Fields(expected), strings.Fields(runScript(t, script, urls...)))
	}
}

func TestSurveySkipsAMalformedURL(t *testing.T) {
	server := httptest.NewServer(newHandler(success))
	defer server.Close()
	runScript(t, `import sys, jorvik_client; jorvik_client.Client([sys.argv[1], ""]).resolve_order("order")`, server.URL)
}

func TestTimeoutBoundsTheWholeCall(t *testing.T) {
	sendEndlessReply := func(w http.ResponseWriter, r *http.Request) {
		for _, _ = io.Copy(io.Discard, r.Body); r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			fmt.Fprint(w, strings.Repeat(" ", 8<<10))
		}
	}
	sendNothing := func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	for _, handler := range []http.HandlerFunc{sendNothing, sendEndlessReply} {
		result, waitSeconds := callMethod(t, "resolve_order", time.Second, handler)
		require.Equal(t, "OutcomeUnknownError", result)
		// The survey of the gateways has a quarter of the timeout, and may return before its end.
		require.Positive(t, waitSeconds)
		require.LessOrEqual(t, waitSeconds, 1.25)
	}
	result, _ := callMethod(t, "resolve_order", 10*time.Second, sendNothing, newHandler(success))
	require.Equal(t, "answered", result)
}

func TestConcurrentCallsAllLeaveASilentGateway(t *testing.T) {
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer silent.Close()
	const callCount = 8
	healthy := httptest.NewServer(newHandler(success))
	defer healthy.Close()
	const script = `
import concurrent.futures, sys, jorvik_client
call_count = int(sys.argv[1])
store = jorvik_client.Client(sys.argv[2:], timeout_seconds=10)
with concurrent.futures.ThreadPoolExecutor(call_count) as executor:
    print(len(list(executor.map(store.resolve_order, ["order"] * call_count))))`
	require.Equal(t, fmt.Sprint(callCount), strings.TrimSpace(runScript(t, script, fmt.Sprint(callCount), silent.URL, healthy.URL)))
}

func TestBackoffDoesNotOverflow(t *testing.T) {
	server := httptest.NewServer(newHandler(append(slices.Repeat([]reply{newFailure(503, 14)}, 1100), success)...))
	defer server.Close()
	const script = `
import sys, time, jorvik_client
time.sleep = lambda seconds: None
jorvik_client.Client(sys.argv[1:], timeout_seconds=600).resolve_order("order")`
	runScript(t, script, server.URL)
}

func TestManyGatewaysDoNotShortenASend(t *testing.T) {
	answer := newHandler(success)
	answerLate := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(500 * time.Millisecond)
		answer(w, r)
	}
	result, _ := callMethod(t, "resolve_order", 30*time.Second, slices.Repeat([]http.HandlerFunc{answerLate}, 90)...)
	require.Equal(t, "answered", result)
}
