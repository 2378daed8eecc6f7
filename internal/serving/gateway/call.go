package gateway

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// asyncMethod is a callback-style call of order.Service.
type asyncMethod[Request, Response any] func(Request, func(*Response, error))

// invokeRead serves a unary call that changes nothing.
func invokeRead[Request, Response any](ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := g.policy.AuthorizeContext(ctx, role); err != nil {
		return nil, err
	}
	response, err := guardRead(ctx, &g.phase, func() (*Response, error) { return runMethod(ctx, g, method, request) })
	if err := g.phase.checkRead(ctx, request, response, err); err != nil {
		return nil, err
	}
	return response, nil
}

// invokeWrite serves a unary call that may change data.
func invokeWrite[Request, Response any](ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := g.policy.AuthorizeContext(ctx, role); err != nil {
		return nil, err
	}
	return runWrite(ctx, g, method, request)
}

// invokeInAnyPhase serves a unary call that also works during a restore.
func invokeInAnyPhase[Request, Response any](ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := g.policy.AuthorizeContext(ctx, role); err != nil {
		return nil, err
	}
	return runMethod(ctx, g, method, request)
}

func runWrite[Request, Response any](ctx context.Context, g *Gateway, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := g.phase.admitWrite(ctx); err != nil {
		return nil, budget.GetCall(ctx).RecordRefusal(err)
	}
	response, err := runMethod(ctx, g, method, request)
	return response, convertFreshReadError(err)
}

// runMethod admits an authorized call, and waits for its result.
func runMethod[Request, Response any](ctx context.Context, g *Gateway, method asyncMethod[Request, Response], request Request) (*Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	memory := budget.GetCall(ctx)
	if err := memory.BeginWork(estimateReadCost(request)); err != nil {
		return nil, err
	}
	defer memory.BeginClientWait()
	if err := g.budget.AdmitUnaryCall(memory); err != nil {
		return nil, err
	}
	results := make(chan callResult[*Response], 1)
	method(request, func(response *Response, err error) {
		// The call counts until its work ends, even if the caller has gone.
		g.budget.FinishUnaryCall(memory.Caller)
		results <- callResult[*Response]{response, err}
	})
	select {
	case result := <-results:
		return result.value, result.err
	case <-ctx.Done():
		work := memory.DetachWork()
		go func() {
			defer work.Release()
			select {
			case <-results:
			case <-g.policy.Draining.Done(): // A closed coordinator calls no callback.
			}
		}()
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

type callResult[Value any] struct {
	value Value
	err   error
}

// awaitResult calls start, and blocks until its callback runs or ctx ends.
func awaitResult[Value any](ctx context.Context, start func(done func(Value, error))) (value Value, err error) {
	results := make(chan callResult[Value], 1)
	start(func(value Value, err error) { results <- callResult[Value]{value, err} })
	select {
	case result := <-results:
		return result.value, result.err
	case <-ctx.Done():
		return value, status.FromContextError(ctx.Err()).Err()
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

// invokePagedRead is invokeRead for a call that fills a page.
func invokePagedRead[Request interface{ GetPageSize() int32 }, Response any](
	ctx context.Context, g *Gateway, role security.Role, method asyncMethod[Request, Response], request Request,
) (*Response, error) {
	const minimumRowCount = 1000 // A filter scans many rows for a small page.
	budget.GetCall(ctx).MarkAsPage()
	return invokeRead(ctx, g, role, limitRows(ctx, g.pageRows, max(int(request.GetPageSize()), minimumRowCount), method), request)
}

// changeListingRequest is the request of a paged call that takes a cursor.
type changeListingRequest interface {
	GetPageSize() int32
	GetChangedAfterTs() uint64
	GetClusterId() string
}

// invokeChangeListing is invokePagedRead, and refuses a cursor of another cluster.
func invokeChangeListing[Request changeListingRequest, Response any](ctx context.Context, g *Gateway, method asyncMethod[Request, Response], request Request) (*Response, error) {
	response, err := invokePagedRead(ctx, g, security.RoleRead, method, request)
	if err == nil {
		err = g.phase.checkCursorOrigin(keyspace.Timestamp(request.GetChangedAfterTs()), request.GetClusterId())
	}
	return response, err
}

// getAuthor returns the methods that put the name of the caller's token into their ledger entries.
func (g *Gateway) getAuthor(ctx context.Context) order.Author {
	return g.orders.NewAuthor(g.policy.GetTokenName(ctx))
}
