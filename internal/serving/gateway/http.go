package gateway

import (
	"embed"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/process"
)

//go:embed page
var pageFiles embed.FS

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'"

func (g *Gateway) newHTTPHandler() http.Handler {
	mux := process.NewMux(metrics.GatewayRegistry, g.config.Authenticator, process.Check{Name: "gateway", Run: g.CheckReady})
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, jorvikv1.OpenAPI)
	})
	for route, file := range map[string]string{"/{$}": "index.html", "/status.css": "status.css", "/status.js": "status.js"} {
		mux.Handle("GET "+route, g.requireRole(security.RoleRead, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
			http.ServeFileFS(w, r, pageFiles, "page/"+file)
		})))
	}
	mux.Handle("GET /traffic.json", g.requireRole(security.RoleRead, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(g.traffic.getReport())
	})))

	api := g.requireRole(security.RoleStock, g.checkHTTPCluster(g.newTranscoder()))
	return g.refuseOtherOrigins(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.draining.Err() != nil || g.isOldConnection(r) {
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
func (g *Gateway) requireRole(role security.Role, next http.Handler) http.Handler {
	if !g.config.Authenticator.IsEnabled() {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.authorize(r.Header["Authorization"], role); err != nil {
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
func (g *Gateway) refuseOtherOrigins(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	checksHost := security.IsLoopback(g.config.HTTPListener.Addr().String()) && !g.config.Authenticator.IsEnabled()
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
