package admission

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/clusterpin"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// ErrDraining ends a stream of a gateway that is shutting down.
var ErrDraining = status.Error(codes.Unavailable, "the gateway is shutting down; use another")

// Policy is what both protocols need to admit a call, and to end a connection.
type Policy struct {
	Authenticator *security.Authenticator
	Budget        *budget.Budget
	// ClusterID is the only cluster that the gateway serves.
	ClusterID string
	// Draining is done once clients are asked to leave. They may still send during GracePeriod.
	Draining    context.Context
	GracePeriod time.Duration
	// MaxConnectionAge is the age at which a connection is asked to leave, or 0 for none.
	MaxConnectionAge time.Duration
}

// AuthorizationKey is the gRPC metadata key of the token. HTTP calls arrive with
// their Authorization header under the same key.
const AuthorizationKey = "authorization"

// Authorize returns a status error unless the values of an Authorization header have a token with role.
func (p *Policy) Authorize(headerValues []string, role security.Role) error {
	err := p.Authenticator.Authorize(cmp.Or(headerValues...), role)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, security.ErrPermissionDenied):
		return status.Error(codes.PermissionDenied, err.Error())
	default:
		return status.Error(codes.Unauthenticated, err.Error())
	}
}

// AuthorizeContext is Authorize for the token in the metadata of ctx.
func (p *Policy) AuthorizeContext(ctx context.Context, role security.Role) error {
	if !p.Authenticator.IsEnabled() {
		return nil
	}
	return p.Authorize(metadata.ValueFromIncomingContext(ctx, AuthorizationKey), role)
}

// GetTokenName returns the name of the valid token in the metadata of ctx, or an empty string.
func (p *Policy) GetTokenName(ctx context.Context) string {
	id, _ := p.Authenticator.IdentifyToken(cmp.Or(metadata.ValueFromIncomingContext(ctx, AuthorizationKey)...))
	return p.Authenticator.GetToken(id).Name
}

// WaitForRevocation returns the error of a token that has lost role, or nil once ctx ends.
func (p *Policy) WaitForRevocation(ctx context.Context, role security.Role) error {
	for {
		select {
		case <-time.After(budget.TokenCheckInterval):
		case <-ctx.Done():
			return nil
		}
		if err := p.AuthorizeContext(ctx, role); err != nil {
			return err
		}
	}
}

// CheckClusterID refuses a call that names another cluster.
func (p *Policy) CheckClusterID(expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		if err := clusterpin.CheckID(expectedID, p.ClusterID); err != nil {
			return err
		}
	}
	return nil
}

// AdmitStream authorizes a stream and increments Budget.StreamCount, which the caller decrements later, unless it fails.
func (p *Policy) AdmitStream(ctx context.Context, role security.Role) error {
	if err := p.AuthorizeContext(ctx, role); err != nil {
		return err
	}
	return p.Budget.AdmitStreamCall(budget.GetCall(ctx))
}
