package httpapi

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
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/traffic"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

//go:embed page
var pageFiles embed.FS

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'"

// closePollInterval is how often WaitForClients counts the open connections.
const closePollInterval = 50 * time.Millisecond

// Config configures an Server, which takes ownership of Listener.
type Config struct {
	Listener net.Listener
	TLS      *tls.Config // Nil means plaintext.
	Policy   *admission.Policy
	Traffic  *traffic.Recorder
	Logger   *slog.Logger
	// CheckReady gives the answer of /readyz.
	CheckReady func() error
	// ListWarnings is process.Health.ListWarnings.
	ListWarnings func() []string
	// GetRunningSale must not wait for the cluster.
	GetRunningSale func() SaleReport

	Orders  jorvikv1.OrderServiceServer
	Catalog jorvikv1.CatalogServiceServer
	Admin   jorvikv1.AdminServiceServer
	// The generated routes cannot stream in process, so the watches are called directly.
	WatchOrders watchMethod[jorvikv1.WatchOrdersRequest, jorvikv1.WatchOrdersResponse]
	WatchItems  watchMethod[jorvikv1.WatchItemsRequest, jorvikv1.WatchItemsResponse]
	// PlaceAuthorizedOrder is Orders.PlaceOrder without the check of the token.
	PlaceAuthorizedOrder func(context.Context, *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error)
}

// Server serves the JSON API, the status page, health checks and metrics.
type Server struct {
	Config
	server *process.HTTPServer
	// RefusalBytes is the memory of the refused requests whose responses are unfinished.
	RefusalBytes atomic.Int64
}

// Start serves in the background until Shutdown.
func Start(config Config) *Server {
	s := &Server{Config: config}
	hooks := process.HTTPHooks{GetContext: addConnection, OnHTTP1State: finishHTTP1Request, WrapHTTP2: s.newHTTP2Input}
	listener := listener{config.Listener, config.Policy.Budget.HTTPConnections}
	s.server = process.ServeHTTP(listener, config.TLS, s.chargeRequests(s.newHandler()), hooks, config.Logger)
	return s
}

// WaitForClients closes the listener. During the grace period it lets each busy connection end with a response that says
// "Connection: close". Shutdown closes a connection between two requests, when the next one may be on the wire.
func (s *Server) WaitForClients() {
	_ = s.Listener.Close() // It fails only if the listener has failed.
	openCount := &s.Policy.Budget.HTTPConnections.OpenCount
	for deadline := time.Now().Add(s.Policy.GracePeriod); openCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(closePollInterval)
	}
}

// Shutdown follows WaitForClients, and waits for the open requests. When ctx ends, it closes their connections.
func (s *Server) Shutdown(ctx context.Context) {
	if s.server.Shutdown(ctx) != nil {
		_ = s.server.Close() // It returns only the error of a listener.
	}
}

func (s *Server) newHandler() http.Handler {
	mux := process.NewMux(metrics.GatewayRegistry, s.Policy.Authenticator, process.Health{
		Role: "gateway", Checks: []process.Check{{Name: "gateway", Run: s.CheckReady}}, ListWarnings: s.ListWarnings,
	})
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
		_ = json.NewEncoder(w).Encode(s.Traffic.GetReport())
	})))
	mux.Handle("GET /sale.json", s.requireRole(security.RoleRead, http.HandlerFunc(s.serveSaleReport)))

	api := s.requireRole(security.RoleStock, s.checkCluster(s.newTranscoder()))
	return s.refuseOtherOrigins(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.Policy.Draining.Err() != nil || s.isOldConnection(r) {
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
func (s *Server) requireRole(role security.Role, next http.Handler) http.Handler {
	if !s.Policy.Authenticator.IsEnabled() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.Policy.Authorize(r.Header["Authorization"], role); err != nil {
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
		w.Header().Set("Www-Authenticate", BearerChallenge)
	}
	writeError(w, http.StatusUnauthorized, failure)
}

// refuseOtherOrigins keeps web pages from using a visitor's access to the
// gateway. A page whose own name resolves to loopback (DNS rebinding) is of the
// same origin, so a loopback gateway without tokens also checks the Host header.
func (s *Server) refuseOtherOrigins(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	checksHost := security.IsLoopback(s.Listener.Addr().String()) && !s.Policy.Authenticator.IsEnabled()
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

// checkCluster refuses the calls of next that name another cluster. Each response reports the cluster.
func (s *Server) checkCluster(next http.Handler) http.Handler {
	name := http.CanonicalHeaderKey(clusterpin.Header)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, s.Policy.ClusterID)
		if err := s.Policy.CheckClusterID(r.Header[name]); err != nil {
			writeCallError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *Server) isOldConnection(r *http.Request) bool {
	return s.Policy.MaxConnectionAge > 0 &&
		time.Since(getConnection(r).AcceptedAt) > s.Policy.MaxConnectionAge
}
