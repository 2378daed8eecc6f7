package bench

import (
	"context"
	"sync"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// maxCallsInFlight bounds the memory of the open messages of one sender or operation. Beyond it a call is
// skipped, and an order waits; a sender reaches it only if its orders take seconds.
const maxCallsInFlight = 1 << 16

// pool runs tasks on goroutines that it reuses, because growing a new stack for each gRPC call
// costs several microseconds. One goroutine submits.
type pool[T any] struct {
	ctx                         context.Context
	group                       *sync.WaitGroup
	handle                      func(T)
	tasks                       chan T
	workerCount, maxWorkerCount int
}

func newPool[T any](ctx context.Context, group *sync.WaitGroup, maxWorkerCount int, handle func(T)) *pool[T] {
	return &pool[T]{ctx: ctx, group: group, handle: handle, tasks: make(chan T), maxWorkerCount: maxWorkerCount}
}

func (p *pool[T]) submit(task T) {
	if !p.trySubmit(task) {
		select {
		case p.tasks <- task:
		case <-p.ctx.Done():
		}
	}
}

// trySubmit returns false if maxWorkerCount tasks are running.
func (p *pool[T]) trySubmit(task T) bool {
	select {
	case p.tasks <- task:
		return true
	default:
	}
	if p.workerCount == p.maxWorkerCount {
		return false
	}
	p.workerCount++
	p.group.Go(func() {
		p.handle(task)
		for next := range p.tasks {
			p.handle(next)
		}
	})
	return true
}

// close stops the goroutines once they finish their tasks.
func (p *pool[T]) close() { close(p.tasks) }

type placeFunc func(context.Context, *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResponse, error)

// callTransport makes one call per order.
type callTransport struct{ calls *pool[send] }

func newCallTransport(owner *sender, place placeFunc) *callTransport {
	// Each gRPC call registers with its context under a mutex, so the senders do not share one.
	ctx, cancel := context.WithCancel(owner.ctx)
	context.AfterFunc(owner.ctx, cancel)
	return &callTransport{newPool(owner.ctx, &owner.background, maxCallsInFlight, func(s send) {
		var o order
		request := &jorvikv1.PlaceOrderRequest{}
		owner.generate(int64(s.index), &o)
		owner.fillRequest(&o, request)
		response, err := place(ctx, request)
		if err != nil {
			owner.handleReplies([]reply{newErrorReply(s, err)})
			return
		}
		owner.handleReplies([]reply{{send: s, outcome: response.Outcome}})
	})}
}

func (t *callTransport) submit(sends []send) {
	for _, s := range sends {
		t.calls.submit(s)
	}
}

func (t *callTransport) close() { t.calls.close() }
