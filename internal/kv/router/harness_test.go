package router_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/router"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const defaultTimeout = time.Minute

// harness is a router's owner, its directory, and every server.
type harness struct {
	*simenv.Simulator
	t       *testing.T
	process *simenv.Process
	router  *router.Router

	routes       []keyspace.Route
	version      uint64
	refreshCount int

	messageCount int
	batches      []batch
	// onCommand, unless nil, sees every command that a server receives.
	onCommand func(keyspace.ShardID, kv.Command)
}

// batch is what a server received for one shard. A probe has no IDs.
type batch struct {
	to    keyspace.Address
	shard keyspace.ShardID
	ids   []kv.RequestID
}

// newRoute returns a route whose replicas are on a, b and c.
func newRoute(id keyspace.ShardID, start, end keyspace.Position, leader keyspace.Address) keyspace.Route {
	replicas := []keyspace.Replica{{Address: "a"}, {Address: "b"}, {Address: "c"}}
	return keyspace.Route{Descriptor: keyspace.Descriptor{ID: id, Range: keyspace.Range{Start: start, End: end}, Replicas: replicas}, Leader: leader}
}

func newHarness(t *testing.T, routes ...keyspace.Route) *harness {
	h := &harness{Simulator: simenv.New(1, simenv.Config{}), t: t}
	h.process = h.AddHost("gateway").Start()
	h.setRoutes(routes...)
	h.Intercept(h.recordMessage)
	h.router = router.New(router.Config{Loop: h.process.NewLoop("router"), Network: h.process, Directory: h, Session: 1, RunTask: h.runTask})
	return h
}

func (h *harness) GetRoutes() ([]keyspace.Route, uint64) { return h.routes, h.version }
func (h *harness) Refresh(keyspace.Position)             { h.refreshCount++ }
func (h *harness) setRoutes(routes ...keyspace.Route)    { h.routes, h.version = routes, h.version+1 }

func (h *harness) runTask(task func()) {
	h.router.SetTime(h.process.Now())
	task()
	if h.router.HasQueuedCommands() {
		h.router.Flush(0)
	}
}

func (h *harness) recordMessage(message simenv.Message) bool {
	h.messageCount++
	require.NoError(h.t, kv.VisitBatches(message.Data, func(_ kv.SessionID, shard keyspace.ShardID, commands []byte) {
		received := batch{to: message.To, shard: shard}
		for reader := wire.NewReader(commands); reader.Len() > 0; {
			var command kv.Command
			require.NoError(h.t, command.Decode(&reader))
			received.ids = append(received.ids, command.ID)
			if h.onCommand != nil {
				h.onCommand(shard, command)
			}
		}
		h.batches = append(h.batches, received)
	}))
	return false
}

// takeBatches returns the batches with commands since the last call, and the
// servers that were probed.
func (h *harness) takeBatches() (batches []batch, isProbed map[keyspace.Address]bool) {
	isProbed = map[keyspace.Address]bool{}
	for _, each := range h.batches {
		if each.ids == nil {
			isProbed[each.to] = true
		} else {
			batches = append(batches, each)
		}
	}
	h.batches = nil
	return batches, isProbed
}

func (h *harness) requireBatches(expected ...batch) {
	h.t.Helper()
	actual, _ := h.takeBatches()
	require.ElementsMatch(h.t, expected, actual)
}

// request is a router.Handler that records the statuses of its replies.
type request struct {
	id       kv.RequestID
	position keyspace.Position
	// op is kv.OpFence if zero.
	op       kv.Op
	value    []byte
	statuses []kv.Status
}

func (r *request) AppendCommand(buffer []byte, id kv.RequestID, _ int) []byte {
	return kv.AppendCall(buffer, id, cmp.Or(r.op, kv.OpFence), 0, r.position.Key(), r.value)
}

func (r *request) Prefetch(int)                       {}
func (r *request) HandleReply(_ int, reply *kv.Reply) { r.statuses = append(r.statuses, reply.Status) }

func newBatch(to keyspace.Address, shard keyspace.ShardID, requests ...*request) batch {
	expected := batch{to: to, shard: shard}
	for _, each := range requests {
		expected.ids = append(expected.ids, each.id)
	}
	return expected
}

func newRequests(count int) []*request {
	requests := make([]*request, count)
	for i := range requests {
		requests[i] = &request{}
	}
	return requests
}

// sendRequests sends requests in one task.
func (h *harness) sendRequests(timeout time.Duration, requests ...*request) {
	h.runTask(func() {
		for _, each := range requests {
			each.id = h.router.SendWrite(each.position, each, 0, h.process.Now()+timeout, 0)
		}
	})
}

func (h *harness) sendRequest(position keyspace.Position) *request {
	sent := &request{position: position}
	h.sendRequests(defaultTimeout, sent)
	return sent
}

// deliverReplies answers requests with status. Without requests, it answers a probe.
func (h *harness) deliverReplies(from keyspace.Address, header kv.ReplyHeader, status kv.Status, requests ...*request) {
	var replies []byte
	for _, each := range requests {
		replies = (&kv.Reply{Status: status}).Append(replies, each.id)
	}
	h.runTask(func() { h.router.HandleReplies(from, header, replies) })
}

func (h *harness) answerProbe(from keyspace.Address, header kv.ReplyHeader) {
	h.deliverReplies(from, header, 0)
}

func (h *harness) isReachable(position keyspace.Position) (isReachable bool) {
	h.runTask(func() {
		isReachable = h.router.GetShardWindow(position).GetState(h.process.Now(), flow.PriorityHigh) == flow.StateOpen
	})
	return isReachable
}
