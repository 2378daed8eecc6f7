package gateway

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/security"
)

// authorizationKey is the gRPC metadata key of the token. HTTP calls arrive with
// their Authorization header under the same key.
const authorizationKey = "authorization"

func (g *Gateway) authorize(headerValues []string, role security.Role) error {
	err := g.config.Authenticator.Authorize(cmp.Or(headerValues...), role)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, security.ErrPermissionDenied):
		return status.Error(codes.PermissionDenied, err.Error())
	default:
		return status.Error(codes.Unauthenticated, err.Error())
	}
}

func (g *Gateway) authorizeContext(ctx context.Context, role security.Role) error {
	if !g.config.Authenticator.IsEnabled() {
		return nil
	}
	return g.authorize(metadata.ValueFromIncomingContext(ctx, authorizationKey), role)
}

// asyncMethod is a callback-style call of order.Service.
type asyncMethod[Request, Response any] func(Request, func(*Response, error))

// invokeMethod authorizes and admits a unary call, and waits for its result.
func invokeMethod[Request, Response any](ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := g.authorizeContext(ctx, role); err != nil {
		return nil, err
	}
	return invokeAuthorizedMethod(ctx, g, method, request)
}

func invokeAuthorizedMethod[Request, Response any](ctx context.Context, g *Gateway, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if !admitCall(&g.callCount, maxCallCount) {
		return nil, errTooManyCalls
	}
	type result struct {
		response *Response
		err      error
	}
	results := make(chan result, 1)
	method(request, func(response *Response, err error) {
		// The call counts until its work ends, even if the caller has gone.
		g.callCount.Add(-1)
		results <- result{response, err}
	})
	select {
	case r := <-results:
		return r.response, r.err
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// limitRows returns method, made to wait until budget has rowCount rows free.
func limitRows[Request, Response any](ctx context.Context, budget *semaphore.Weighted, rowCount int, method asyncMethod[Request, Response]) asyncMethod[Request, Response] {
	weight := int64(min(rowCount, jorvikv1.MaxBatchSize))
	return func(request Request, done func(*Response, error)) {
		if err := budget.Acquire(ctx, weight); err != nil {
			done(nil, status.FromContextError(err).Err())
			return
		}
		method(request, func(response *Response, err error) {
			budget.Release(weight)
			done(response, err)
		})
	}
}

// invokePagedMethod is invokeMethod for a call that fills a page.
func invokePagedMethod[Request interface{ GetPageSize() int32 }, Response any](ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request) (*Response, error) {
	const minimumRowCount = 1000 // A filter scans many rows for a small page.
	return invokeMethod(ctx, g, role, limitRows(ctx, g.pageRows, max(int(request.GetPageSize()), minimumRowCount), method), request)
}
