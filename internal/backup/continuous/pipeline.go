package continuous

import (
	"cmp"
	"context"
)

// pipeline alternates between one producer in the background and its concurrent consumers.
type pipeline struct {
	ctx context.Context
	// produce starts a step, which ends with finishStep. It returns false if nothing is left.
	produce func() bool
	// A step starts only with fewer than maxOpenCount consumers.
	maxOpenCount int
	// done is called once nothing runs.
	done func(error)

	isProducing bool
	openCount   int
	err         error
}

func (p *pipeline) advance() {
	if p.err == nil {
		p.err = p.ctx.Err()
	}
	if !p.isProducing && p.err == nil && p.openCount < p.maxOpenCount {
		p.isProducing = p.produce()
	}
	if !p.isProducing && p.openCount == 0 {
		p.done(p.err)
	}
}

func (p *pipeline) finishStep(err error) {
	p.isProducing, p.err = false, cmp.Or(p.err, err)
	p.advance()
}

// addConsumer returns the callback with which the consumer ends. It belongs in a step.
func (p *pipeline) addConsumer() func(error) {
	p.openCount++
	return func(err error) {
		p.openCount, p.err = p.openCount-1, cmp.Or(p.err, err)
		p.advance()
	}
}
