package process

import (
	"context"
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
	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	// HTTP2WindowSize bounds the unread request bodies of one HTTP/2 connection.
	HTTP2WindowSize = 256 << 10
	// MaxHeaderSize bounds the header of an HTTP/2 request, which compression lets a client send in a few bytes.
	MaxHeaderSize = 64 << 10
	// maxHTTP1HeaderSize holds a query string of 10,000 escaped identifiers of the maximum size.
	maxHTTP1HeaderSize = 4 << 20
	// maxScrapeRate keeps /metrics to about a tenth of a core.
	maxScrapeRate = 50
)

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
	mux.Handle("GET /metrics", limitScrapes(promhttp.HandlerFor(prometheus.Gatherers{prometheus.DefaultGatherer, roleMetrics}, promhttp.HandlerOpts{})))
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

// HTTPHooks let the caller of ServeHTTP account for its connections.
type HTTPHooks struct {
	// OnState is http.Server.ConnState for HTTP/1. It may be nil.
	OnState func(net.Conn, http.ConnState)
	// WrapHTTP2 returns the connection from which HTTP/2 frames are read, one at a time.
	WrapHTTP2 func(*tls.Conn) net.Conn
}

// ServeHTTP serves handler in the background until the returned server is shut
// down or listener is closed. A nil tlsConfig means plaintext. listener must bound the memory of unfinished headers.
func ServeHTTP(listener net.Listener, tlsConfig *tls.Config, handler http.Handler, hooks HTTPHooks, logger *slog.Logger) *http.Server {
	server, http2Settings := newServer(tlsConfig, handler, logger), newServer(tlsConfig, handler, logger)
	server.MaxHeaderBytes, server.ConnState = maxHTTP1HeaderSize, hooks.OnState
	if tlsConfig != nil {
		configureHTTP2(server, http2Settings, hooks.WrapHTTP2)
	}
	return startServer(server, listener, logger)
}

//nolint:staticcheck // net/http has one MaxHeaderBytes for both protocols, and no hook above TLS.
func configureHTTP2(server, settings *http.Server, wrap func(*tls.Conn) net.Conn) {
	http2Server := new(http2.Server)
	_ = http2.ConfigureServer(server, http2Server) // It fails only for a list of cipher suites, which no configuration has.
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, connection *tls.Conn, handler http.Handler) {
		http2Server.ServeConn(wrap(connection), &http2.ServeConnOpts{BaseConfig: settings, Handler: handler})
	}
}

func newServer(tlsConfig *tls.Config, handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:                      handler,
		DisableGeneralOptionsHandler: true, // It would answer "OPTIONS *" outside the handler's limits.
		TLSConfig:                    tlsConfig.Clone(),
		ReadHeaderTimeout:            10 * time.Second,
		ReadTimeout:                  time.Minute,
		WriteTimeout:                 2 * time.Minute,
		IdleTimeout:                  2 * time.Minute,
		MaxHeaderBytes:               MaxHeaderSize,
		HTTP2:                        &http.HTTP2Config{MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: HTTP2WindowSize},
		ErrorLog:                     slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

func startServer(server *http.Server, listener net.Listener, logger *slog.Logger) *http.Server {
	go func() {
		var err error
		if server.TLSConfig != nil {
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
