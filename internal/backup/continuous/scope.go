package continuous

import (
	"context"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

const (
	minRetryDelay = 200 * time.Millisecond
	maxRetryDelay = 3 * time.Second
)

// scope runs callbacks on a loop until it, or a scope that it derives from, is cancelled.
type scope struct {
	loop   loop.Loop
	ctx    context.Context
	cancel context.CancelFunc
}

func (s scope) derive() scope {
	s.ctx, s.cancel = context.WithCancel(s.ctx)
	return s
}

func (s scope) guard(task func()) func() {
	return func() {
		if s.ctx.Err() == nil {
			task()
		}
	}
}

func (s scope) post(task func()) { s.loop.Post(s.guard(task)) }

func (s scope) after(delay time.Duration, task func()) loop.Timer {
	return s.loop.After(delay, s.guard(task))
}

// getRetryDelay doubles with failureCount, which counts from 0.
func getRetryDelay(failureCount int) time.Duration {
	return min(minRetryDelay<<min(failureCount, 8), maxRetryDelay)
}

func (s scope) retry(failureCount int, task func()) { s.after(getRetryDelay(failureCount), task) }

func (s scope) runInBackground(work func() error, done func(error)) {
	var err error
	s.loop.Background(func() { err = work() }, s.guard(func() { done(err) }))
}

// bindError returns a callback that any loop may call.
func (s scope) bindError(done func(error)) func(error) {
	return func(err error) { s.post(func() { done(err) }) }
}

// bindResult is bindError for a callback with a result.
func bindResult[T any](s scope, done func(T, error)) func(T, error) {
	return func(result T, err error) { s.post(func() { done(result, err) }) }
}
