package gateway

import (
	"cmp"
	"context"
	"net/http"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

func (g *Gateway) getClusterID() string { return g.config.ClusterID.String() }

// checkClusterID refuses a call that names another cluster.
func (g *Gateway) checkClusterID(expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		if err := clusterpin.CheckID(expectedID, g.getClusterID()); err != nil {
			return err
		}
	}
	return nil
}

// getCursorClusterID returns the cluster that a call names as its cursor's: in the request's field, or else in the header.
func getCursorClusterID(ctx context.Context, field string) string {
	return cmp.Or(field, cmp.Or(metadata.ValueFromIncomingContext(ctx, clusterpin.Header)...))
}

// checkGRPCCluster is checkClusterID for a gRPC call. The response of a health check reports the cluster.
func (g *Gateway) checkGRPCCluster(ctx context.Context) error {
	if method, _ := grpc.Method(ctx); method == healthpb.Health_Check_FullMethodName {
		return grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, g.getClusterID()))
	}
	return g.checkClusterID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header))
}

// checkHTTPCluster is checkClusterID for the calls of next. Each response reports the cluster.
func (g *Gateway) checkHTTPCluster(next http.Handler) http.Handler {
	name := http.CanonicalHeaderKey(clusterpin.Header)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(name, g.getClusterID())
		if err := g.checkClusterID(r.Header[name]); err != nil {
			writeCallError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}
