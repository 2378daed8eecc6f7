package process

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/jorvik-market/jorvik/internal/security"
)

// HTTP2WindowSize bounds the unread request bodies of one HTTP/2 connection.
const HTTP2WindowSize = 256 << 10

// Check is one condition of readiness. Run must return promptly.
type Check struct {
	Name string
	Run  func() error
}

// NewMux returns the routes of every process: /healthz, /readyz, /metrics and /debug/pprof/.
// /metrics exports roleMetrics and the default registry. Profiles need an admin token of authenticator.
func NewMux(roleMetrics prometheus.Gatherer, authenticator *security.Authenticator, checks ...Check) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", newCheckHandler(nil))
	mux.Handle("GET /readyz", newCheckHandler(checks))
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, roleMetrics}, promhttp.HandlerOpts{}))
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, requireLocalClient(requireAdminToken(authenticator, handler)))
	}
	return mux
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

// ServeHTTP serves handler in the background until the returned server is shut
// down or listener is closed. A nil tlsConfig means plaintext.
func ServeHTTP(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger) *http.Server {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         tlsConfig.Clone(),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      2 * time.Minute,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: HTTP2WindowSize},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() {
		var err error
		if tlsConfig != nil {
			err = server.ServeTLS(listener, "", "")
		} else {
			err = server.Serve(listener)
		}
		if !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
			logger.Error("HTTP server stopped", "address", listener.Addr().String(), "error", err)
		}
	}()
	return server
}
