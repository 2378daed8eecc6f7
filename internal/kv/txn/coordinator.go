package txn

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// From largeShardCount on, a worker takes all work up to busyWorkerOpenCount transactions.
	largeShardCount     = 64
	busyWorkerOpenCount = 4096
)

// Config holds the dependencies and settings of a Coordinator.
type Config struct {
	Runtime   loop.Runtime
	Network   transport.Network
	Directory router.Directory
	Oracle    Oracle
	// Links is that of router.Config.
	Links router.Links
	// FastLayout is needed on servers.
	FastLayout FastLayout
	// GetLossTimestamp is needed on servers. It returns the oracle's first timestamp after the last accepted loss
	// of batch records, or zero (S38). It calls done once, on any loop.
	GetLossTimestamp func(done func(lossTS keyspace.Timestamp, err error))
	// IsFastCommitDisabled makes every attempt classic. An order then takes six round trips
	// instead of two, but its outcome depends on its primary's shard alone. Set it only if
	// ResolveOrder must work while another shard has no majority (journal/fast-commit.md).
	IsFastCommitDisabled bool
	// LoopCount is the number of workers; the default is 1.
	LoopCount int
	// RestsIdleLoops keeps work from the workers that the load does not need. It needs a clock that advances during tasks.
	RestsIdleLoops bool
	// AbandonRate is the share of ClassFaultInjected attempts that stop at a
	// random step without cleaning up. It is zero except in fault tests, because
	// each such transaction ends with ErrUnavailable (journal/gateway.md).
	AbandonRate float64
	// SlowLog is offered each transaction that takes SlowThreshold or longer, unless that is zero.
	SlowLog       SlowLog
	SlowThreshold time.Duration
	// Timeout is how long a call may take before it ends with ErrUnavailable.
	Timeout time.Duration
}

// Coordinator runs transactions and reads. Its methods are safe for concurrent
// use and never block. Each calls its callback once, on a worker's loop.
type Coordinator struct {
	config       Config
	firstSession kv.SessionID
	workers      []*worker
	nextWorker   atomic.Uint64
	inboxShares  flow.InboxShares
	rotation     rotation
	lastPushTS   atomic.Uint64
}

// NewCoordinator returns the process's Coordinator, which handles
// transport.ChannelShardReply.
func NewCoordinator(config Config) *Coordinator {
	config.Timeout = cmp.Or(config.Timeout, flow.TransactionTimeout)
	c := &Coordinator{config: config, firstSession: kv.SessionID(config.Runtime.Uint64())}
	for i := range max(config.LoopCount, 1) {
		workerLoop := config.Runtime.NewLoop(fmt.Sprintf("coordinator-%d", i))
		c.workers = append(c.workers, newWorker(&c.config, workerLoop, c.firstSession+kv.SessionID(i)))
		c.workers[i].inbox.Shares = &c.inboxShares
		c.workers[i].lastPushTS = &c.lastPushTS
	}
	if c.rotation.workerCount = len(c.workers); config.RestsIdleLoops && len(c.workers) > 1 {
		c.workers[0].rotation = &c.rotation
	}
	config.Network.Handle(transport.ChannelShardReply, c.handleReplies)
	config.Network.OnDisconnect(func(peer keyspace.Address) {
		for _, w := range c.workers {
			w.post(func() { w.router.HandleDisconnect(peer) })
		}
	})
	return c
}

func (c *Coordinator) handleReplies(from keyspace.Address, message []byte) {
	header, replies, err := kv.DecodeReplyHeader(message)
	if index := uint64(header.Session - c.firstSession); err == nil && index < uint64(len(c.workers)) {
		w := c.workers[index]
		w.post(func() {
			if hasValues := w.router.HandleReplies(from, header, replies); !hasValues {
				c.config.Network.Release(message)
			}
		})
	}
}

// dispatch runs task on the next worker.
func (c *Coordinator) dispatch(task func(*worker)) {
	w := c.chooseWorker()
	w.post(func() { task(w) })
}

// chooseWorker rotates, except that in a large cluster it fills one worker before
// the next. Each worker in use sends its own packet to every node (journal/scale.md).
func (c *Coordinator) chooseWorker() *worker {
	if routes, _ := c.config.Directory.GetRoutes(); len(routes) >= largeShardCount {
		for _, w := range c.workers {
			if w.openCount.Load() < busyWorkerOpenCount {
				return w
			}
		}
	}
	return c.workers[c.nextWorker.Add(1)%uint64(len(c.workers)-int(c.rotation.restingCount.Load()))]
}

// IsOverloaded reports that no worker has time for more, and that caller, which may be nil, has its share of
// them. A request should then be refused before anything is spent on its transaction.
func (c *Coordinator) IsOverloaded(caller *flow.Caller) bool {
	return c.findWorkerWithRoom() == nil && c.inboxShares.IsUsedUp(caller, len(c.workers))
}

func (c *Coordinator) findWorkerWithRoom() *worker {
	for _, w := range c.workers {
		if w.hasCapacity() {
			return w
		}
	}
	return nil
}

// Close stops the workers. Unfinished calls get no callback.
func (c *Coordinator) Close() {
	for _, w := range c.workers {
		w.loop.Close()
	}
}
