package gateway

import (
	"context"
	"net/http"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
)

// getClusterID returns clusterpin.UnknownID until the gateway has adopted a cluster, and that cluster's ID from then on.
func (g *Gateway) getClusterID() string { return g.metadata.GetClusterID().String() }

// checkClusterID refuses a call that names another cluster.
func (g *Gateway) checkClusterID(expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		if err := clusterpin.CheckID(expectedID, g.getClusterID()); err != nil {
			return err
		}
	}
	return nil
}

// checkGRPCCluster is checkClusterID for a gRPC call. The response of a health check reports the cluster.
func (g *Gateway) checkGRPCCluster(ctx context.Context) error {
	switch method, _ := grpc.Method(ctx); {
	case method == healthpb.Health_Check_FullMethodName:
		return grpc.SetHeader(ctx, metadata.Pairs(clusterpin.Header, g.getClusterID()))
	case method == jorvikv1.AdminService_GetStatus_FullMethodName && g.getClusterID() == clusterpin.UnknownID:
		return nil // Its error explains why there is no cluster, and its response names one.
	default:
		return g.checkClusterID(metadata.ValueFromIncomingContext(ctx, clusterpin.Header))
	}
}

// checkHTTPCluster is checkClusterID for the calls of next. Each response reports the cluster.
func (g *Gateway) checkHTTPCluster(next http.Handler) http.Handler {
	name := http.CanonicalHeaderKey(clusterpin.Header)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id := g.getClusterID(); id != clusterpin.UnknownID {
			w.Header().Set(name, id)
		}
		if err := g.checkClusterID(r.Header[name]); err != nil {
			writeCallError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}
