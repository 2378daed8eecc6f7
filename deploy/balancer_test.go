package deploy

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

// readDocumentedSettings returns the settings of a balancer's row in the manual that match pattern.
func readDocumentedSettings(t *testing.T, balancer, pattern string) (settings []string) {
	manual, err := os.ReadFile("../docs/load-balancers.md")
	require.NoError(t, err)
	row := regexp.MustCompile(`(?m)^\| ` + balancer + `.*`).FindString(string(manual))
	for _, match := range regexp.MustCompile("`("+pattern+"[^`]+)`").FindAllStringSubmatch(row, -1) {
		settings = append(settings, match[1])
	}
	require.NotEmpty(t, settings)
	return settings
}

// startBalancer runs program with the path of a file of configuration as its last argument.
func startBalancer(t *testing.T, configuration, program string, args ...string) {
	path := filepath.Join(t.TempDir(), "balancer.conf")
	require.NoError(t, os.WriteFile(path, []byte(configuration+"\n"), 0o600))
	cmd := exec.CommandContext(t.Context(), prerequisite.FindProgram(t, program), append(args, path)...)
	cmd.Dir, cmd.Stderr = filepath.Dir(path), t.Output()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // The end of the test's context kills it.
}

func startHAProxy(t *testing.T, address string, gateways [2]string) {
	startBalancer(t, fmt.Sprintf("global\nmaxconn 100\nlisten gateways\nmode http\nbind %s\ntimeout connect 1m\ntimeout client 1m\ntimeout server 1m\n%s\nserver a %s check\nserver b %s check",
		address, strings.Join(readDocumentedSettings(t, "HAProxy", ""), "\n"), gateways[0], gateways[1]), "haproxy", "-db", "-f")
}

func startNginx(t *testing.T, address string, gateways [2]string) {
	startBalancer(t, fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
		http {
			access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
			upstream gateways { server %s max_fails=0; server %s max_fails=0; }
			server { listen %s; %s; location / { proxy_pass http://gateways; } }
		}`, gateways[0], gateways[1], address, strings.Join(readDocumentedSettings(t, "nginx", "(?:proxy|grpc|client|large)_"), "; ")), "nginx", "-e", "stderr", "-p", ".", "-c")
}

func TestDocumentedBalancersNeverRepeatAWrite(t *testing.T) {
	for name, start := range map[string]func(*testing.T, string, [2]string){"haproxy": startHAProxy, "nginx": startNginx} {
		t.Run(name, func(t *testing.T) {
			// The first send of each order loses its reply, and a second would be refused.
			var receivedOrders sync.Map
			handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodPost {
					return
				}
				body, _ := io.ReadAll(r.Body)
				if _, isRepeat := receivedOrders.Swap(string(body), true); !isRepeat {
					panic(http.ErrAbortHandler)
				}
				w.WriteHeader(http.StatusTooManyRequests)
			})
			var gateways [2]string
			for index := range gateways {
				gateway := httptest.NewServer(handler)
				defer gateway.Close()
				gateways[index] = gateway.Listener.Addr().String()
			}
			address := freeporttest.ReserveAddress(t)
			start(t, address, gateways)
			isReady := func() bool {
				response, err := http.Get("http://" + address + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			}
			require.Eventually(t, isReady, time.Minute, 10*time.Millisecond)
			for index := range 5 {
				request, err := http.NewRequest(http.MethodPost, "http://"+address+"/v1/orders", strings.NewReader(fmt.Sprint(index)))
				require.NoError(t, err)
				// With this key net/http resends a request whose reused connection closes without a reply, as libcurl always does.
				request.Header["Idempotency-Key"] = nil
				require.True(t, isReady(), "this request leaves a connection to reuse, if the balancer allows that")
				// A broken connection means unknown too.
				if response, err := http.DefaultClient.Do(request); err == nil {
					require.NoError(t, response.Body.Close())
					require.Equal(t, http.StatusBadGateway, response.StatusCode)
				}
				_, isReceived := receivedOrders.Load(fmt.Sprint(index))
				require.True(t, isReceived)
			}
		})
	}
}

// A resume_token takes about 12 bytes for each order shard.
func TestDocumentedNginxForwardsALongResumeToken(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer gateway.Close()
	address, gatewayAddress := freeporttest.ReserveAddress(t), gateway.Listener.Addr().String()
	startNginx(t, address, [2]string{gatewayAddress, gatewayAddress})
	var statusCode int
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + address + "/?resume_token=" + strings.Repeat("A", 60_000))
		if err != nil {
			return false
		}
		statusCode = response.StatusCode
		return response.Body.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, http.StatusOK, statusCode)
}
