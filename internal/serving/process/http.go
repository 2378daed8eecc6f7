package process

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

// maxScrapeRate keeps /metrics to about a tenth of a core.
const maxScrapeRate = 50

// Check is one condition of readiness. Run must return promptly.
type Check struct {
	Name string
	Run  func() error
}

// NewMux returns the routes of every process: /healthz, /readyz, /metrics and /debug/pprof/.
// /metrics exports roleMetrics, health and the default registry. Profiles need an admin token of authenticator.
func NewMux(roleMetrics prometheus.Gatherer, authenticator *security.Authenticator, health Health) *http.ServeMux {
	mux, healthMetrics := http.NewServeMux(), prometheus.NewRegistry()
	healthMetrics.MustRegister(health)
	gatherers := prometheus.Gatherers{prometheus.DefaultGatherer, roleMetrics, healthMetrics}
	mux.Handle("GET /healthz", newCheckHandler(nil))
	mux.Handle("GET /readyz", newCheckHandler(health.Checks))
	mux.Handle("GET /metrics", limitScrapes(promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{})))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, requireLocalClient(requireAdminToken(authenticator, handler)))
	}
	return mux
}

// limitScrapes delays a scrape above maxScrapeRate, and refuses one that would wait for over a second.
func limitScrapes(handler http.Handler) http.HandlerFunc {
	limiter := rate.NewLimiter(maxScrapeRate, maxScrapeRate)
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), time.Second)
		defer cancel()
		if limiter.Wait(ctx) != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, fmt.Sprintf("/metrics serves at most %d requests a second", maxScrapeRate), http.StatusTooManyRequests)
			return
		}
		handler.ServeHTTP(w, r)
	}
}

func newCheckHandler(checks []Check) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		var failures []string
		for _, check := range checks {
			if err := check.Run(); err != nil {
				failures = append(failures, fmt.Sprintf("%s: %v", check.Name, err))
			}
		}
		if len(failures) > 0 {
			http.Error(w, strings.Join(failures, "\n"), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	}
}

// requireAdminToken stops a local proxy that adds no header, which requireLocalClient cannot detect.
func requireAdminToken(authenticator *security.Authenticator, handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch err := authenticator.Authorize(r.Header.Get("Authorization"), security.RoleAdmin); {
		case err == nil:
			handler(w, r)
		case errors.Is(err, security.ErrPermissionDenied):
			http.Error(w, err.Error(), http.StatusForbidden)
		default:
			w.Header().Set("Www-Authenticate", `Basic realm="jorvik"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		}
	}
}

// requireLocalClient also refuses what reaches loopback indirectly: a request
// through a reverse proxy, or from a web page whose host name resolves to it.
func requireLocalClient(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		isProxied := r.Header.Get("X-Forwarded-For") != "" || r.Header.Get("Forwarded") != ""
		if isProxied || !security.IsLoopback(r.RemoteAddr) || !security.IsLoopback(r.Host) {
			http.Error(w, "profiles are served only to direct requests over loopback", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}
