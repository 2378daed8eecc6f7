package gateway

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
)

// errDraining ends a stream of a gateway that is shutting down.
var errDraining = status.Error(codes.Unavailable, "the gateway is shutting down; use another")

// admissionPolicy is what both protocols need to admit a call, and to end a connection.
type admissionPolicy struct {
	authenticator *security.Authenticator
	resources     *resourceBudget
	// clusterID is the only cluster that the gateway serves.
	clusterID string
	// draining is done once clients are asked to leave. They may still send during gracePeriod.
	draining    context.Context
	gracePeriod time.Duration
	// maxConnectionAge is the age at which a connection is asked to leave, or 0 for none.
	maxConnectionAge time.Duration
}

// authorizationKey is the gRPC metadata key of the token. HTTP calls arrive with
// their Authorization header under the same key.
const authorizationKey = "authorization"

// authorize returns a status error unless the values of an Authorization header have a token with role.
func (p *admissionPolicy) authorize(headerValues []string, role security.Role) error {
	err := p.authenticator.Authorize(cmp.Or(headerValues...), role)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, security.ErrPermissionDenied):
		return status.Error(codes.PermissionDenied, err.Error())
	default:
		return status.Error(codes.Unauthenticated, err.Error())
	}
}

// authorizeContext is authorize for the token in the metadata of ctx.
func (p *admissionPolicy) authorizeContext(ctx context.Context, role security.Role) error {
	if !p.authenticator.IsEnabled() {
		return nil
	}
	return p.authorize(metadata.ValueFromIncomingContext(ctx, authorizationKey), role)
}

// waitForRevocation returns the error of a token that has lost role, or nil once ctx ends.
func (p *admissionPolicy) waitForRevocation(ctx context.Context, role security.Role) error {
	for {
		select {
		case <-time.After(tokenCheckInterval):
		case <-ctx.Done():
			return nil
		}
		if err := p.authorizeContext(ctx, role); err != nil {
			return err
		}
	}
}

// checkClusterID refuses a call that names another cluster.
func (p *admissionPolicy) checkClusterID(expectedIDs []string) error {
	for _, expectedID := range expectedIDs {
		if err := clusterpin.CheckID(expectedID, p.clusterID); err != nil {
			return err
		}
	}
	return nil
}

// admitStream authorizes a stream and increments resources.streamCount, which the caller decrements later, unless it fails.
func (p *admissionPolicy) admitStream(ctx context.Context, role security.Role) error {
	if err := p.authorizeContext(ctx, role); err != nil {
		return err
	}
	return p.resources.admitStreamCall(getCallMemory(ctx))
}
