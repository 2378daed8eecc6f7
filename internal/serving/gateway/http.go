package gateway

import (
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

//go:embed page
var pageFiles embed.FS

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'"

// closePollInterval is how often waitForClients counts the open connections.
const closePollInterval = 50 * time.Millisecond

// httpConfig configures an httpServer, which takes ownership of Listener.
type httpConfig struct {
	Listener net.Listener
	TLS      *tls.Config // Nil means plaintext.
	Policy   *admissionPolicy
	Traffic  *trafficRecorder
	Logger   *slog.Logger
	// CheckReady gives the answer of /readyz.
	CheckReady func() error

	Orders  jorvikv1.OrderServiceServer
	Catalog jorvikv1.CatalogServiceServer
	Admin   jorvikv1.AdminServiceServer
	// The generated routes cannot stream in process, so the watches are called directly.
	WatchOrders watchMethod[jorvikv1.WatchOrdersRequest, jorvikv1.WatchOrdersResponse]
	WatchItems  watchMethod[jorvikv1.WatchItemsRequest, jorvikv1.WatchItemsResponse]
	// PlaceAuthorizedOrder is Orders.PlaceOrder without the check of the token.
	PlaceAuthorizedOrder func(context.Context, *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error)
}

// httpServer serves the JSON API, the status page, health checks and metrics.
type httpServer struct {
	httpConfig
	server *process.HTTPServer
	// refusalBytes is the memory of the refused requests whose responses are unfinished.
	refusalBytes atomic.Int64
}

// startHTTPServer serves in the background until Shutdown.
func startHTTPServer(config httpConfig) *httpServer {
	s := &httpServer{httpConfig: config}
	hooks := process.HTTPHooks{GetContext: addHTTPConnection, OnHTTP1State: finishHTTP1Request, WrapHTTP2: s.newHTTP2Input}
	listener := httpListener{config.Listener, config.Policy.resources.httpConnections}
	s.server = process.ServeHTTP(listener, config.TLS, s.accountForRequests(s.newHTTPHandler()), hooks, config.Logger)
	return s
}

// waitForClients closes the listener. During the grace period it lets each busy connection end with a response that says
// "Connection: close". Shutdown closes a connection between two requests, when the next one may be on the wire.
func (s *httpServer) waitForClients() {
	_ = s.Listener.Close() // It fails only if the listener has failed.
	openCount := &s.Policy.resources.httpConnections.openCount
	for deadline := time.Now().Add(s.Policy.gracePeriod); openCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(closePollInterval)
	}
}

// Shutdown follows waitForClients, and waits for the open requests. When ctx ends, it closes their connections.
func (s *httpServer) Shutdown(ctx context.Context) {
	if s.server.Shutdown(ctx) != nil {
		_ = s.server.Close() // It returns only the error of a listener.
	}
}

func (s *httpServer) newHTTPHandler() http.Handler {
	mux := process.NewMux(metrics.GatewayRegistry, s.Policy.authenticator, process.Check{Name: "gateway", Run: s.CheckReady})
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, jorvikv1.OpenAPI)
	})
	for route, file := range map[string]string{"/{$}": "index.html", "/status.css": "status.css", "/status.js": "status.js"} {
		mux.Handle("GET "+route, s.requireRole(security.RoleRead, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
			http.ServeFileFS(w, r, pageFiles, "page/"+file)
		})))
	}
	mux.Handle("GET /traffic.json", s.requireRole(security.RoleRead, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(s.Traffic.getReport())
	})))

	api := s.requireRole(security.RoleStock, s.checkHTTPCluster(s.newTranscoder()))
	return s.refuseOtherOrigins(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.Policy.draining.Err() != nil || s.isOldConnection(r) {
			w.Header().Set("Connection", "close")
		}
		// ServeMux would redirect the paths of identifiers such as "..".
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			api.ServeHTTP(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	}))
}

// requireRole refuses a caller without a token for role before its body is read.
// Each API call then checks its own role.
func (s *httpServer) requireRole(role security.Role, next http.Handler) http.Handler {
	if !s.Policy.authenticator.IsEnabled() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.Policy.authorize(r.Header["Authorization"], role); err != nil {
			writeAuthorizationError(w, r, status.Convert(err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// writeAuthorizationError lets a browser prompt for a token when it loads a page, and never for a script's request.
func writeAuthorizationError(w http.ResponseWriter, r *http.Request, failure *status.Status) {
	if _, _, isBasic := r.BasicAuth(); failure.Code() == codes.PermissionDenied && (!isBasic || !strings.Contains(r.Header.Get("Accept"), "text/html")) {
		writeError(w, http.StatusForbidden, failure)
		return
	}
	if r.Header["X-Requested-With"] != nil {
		w.Header().Set("Www-Authenticate", bearerChallenge)
	}
	writeError(w, http.StatusUnauthorized, failure)
}

// refuseOtherOrigins keeps web pages from using a visitor's access to the
// gateway. A page whose own name resolves to loopback (DNS rebinding) is of the
// same origin, so a loopback gateway without tokens also checks the Host header.
func (s *httpServer) refuseOtherOrigins(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	checksHost := security.IsLoopback(s.Listener.Addr().String()) && !s.Policy.authenticator.IsEnabled()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A browser always sends a Host. HAProxy's health check has none.
		if isHostlessCheck := r.Host == "" && isHealthPath(r.URL.Path); checksHost && !isHostlessCheck && !security.IsLoopback(r.Host) {
			writeError(w, http.StatusForbidden, status.Newf(codes.PermissionDenied, "Host %q is not a loopback address; other names need --token-file", r.Host))
			return
		}
		if err := crossOrigin.Check(r); err != nil {
			writeError(w, http.StatusForbidden, status.New(codes.PermissionDenied, err.Error()))
			return
		}
		w.Header().Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(w, r)
	})
}

// checkHTTPCluster refuses the calls of next that name another cluster. Each response reports the cluster.
func (s *httpServer) checkHTTPCluster(next http.Handler) http.Handler {
	name := http.CanonicalHeaderKey(clusterpin.Header)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, s.Policy.clusterID)
		if err := s.Policy.checkClusterID(r.Header[name]); err != nil {
			writeCallError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *httpServer) isOldConnection(r *http.Request) bool {
	return s.Policy.maxConnectionAge > 0 &&
		time.Since(getHTTPConnection(r).acceptedAt) > s.Policy.maxConnectionAge
}
