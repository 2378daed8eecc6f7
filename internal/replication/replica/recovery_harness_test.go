package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	callTimeout     = 1500 * time.Millisecond
	callResendDelay = 300 * time.Millisecond
)

// recoveryClient plays the metadata client. Its calls cross the simulated network.
type recoveryClient struct {
	cluster *cluster
	process *simenv.Process
	loop    loop.Loop
	calls   map[uint64]func(recovery.Response, error)
}

type recoveryCall struct {
	ID       uint64
	Request  recovery.Request
	Response recovery.Response
}

func (c *cluster) sendCall(process *simenv.Process, to keyspace.Address, channel transport.Channel, call recoveryCall) {
	message, err := json.Marshal(call)
	require.NoError(c.t, err)
	process.Send(to, channel, message)
}

func (c *cluster) decodeCall(message []byte) (call recoveryCall) {
	require.NoError(c.t, json.Unmarshal(message, &call))
	return call
}

func (c *cluster) newRecoveryClient(process *simenv.Process) *recoveryClient {
	client := &recoveryClient{c, process, process.NewLoop("recovery"), map[uint64]func(recovery.Response, error){}}
	process.Handle(transport.ChannelMetaReply, func(_ keyspace.Address, message []byte) {
		call := c.decodeCall(message)
		client.finishCall(call.ID, call.Response, nil)
	})
	return client
}

func (r *recoveryClient) finishCall(id uint64, response recovery.Response, err error) {
	if done := r.calls[id]; done != nil {
		delete(r.calls, id)
		done(response, err)
	}
}

func (r *recoveryClient) Call(address keyspace.Address, request recovery.Request, done func(recovery.Response, error)) {
	id := r.process.Uint64()
	r.calls[id] = done
	for delay := time.Duration(0); delay < callTimeout; delay += callResendDelay {
		r.loop.After(delay, func() {
			if r.calls[id] != nil {
				r.cluster.sendCall(r.process, address, transport.ChannelMetaRequest, recoveryCall{ID: id, Request: request})
			}
		})
	}
	r.loop.After(callTimeout, func() { r.finishCall(id, recovery.Response{}, fmt.Errorf("no answer from %s", address)) })
}

func (r *recoveryClient) GetDirectory(done func(recovery.Directory, error)) {
	directory := recovery.Directory{Commits: maps.Clone(r.cluster.commitRecords)}
	for _, n := range r.cluster.nodes {
		directory.Servers = append(directory.Servers, recovery.Identity{Address: n.Address(), NodeID: n.id})
	}
	for _, shard := range slices.Sorted(maps.Keys(r.cluster.directory)) {
		directory.Shards = append(directory.Shards, r.cluster.directory[shard])
	}
	done(directory, nil)
}

// serveRecovery plays the metadata server.
func (n *testNode) serveRecovery(process *simenv.Process) {
	host := n.host
	host.StartRecovery(n.cluster.newRecoveryClient(process))
	process.Handle(transport.ChannelMetaRequest, func(from keyspace.Address, message []byte) {
		call := n.cluster.decodeCall(message)
		host.HandleRecovery(call.Request, func(response recovery.Response) {
			n.cluster.sendCall(process, from, transport.ChannelMetaReply, recoveryCall{ID: call.ID, Response: response})
		})
	})
}

// startDeclaration runs `declare-lost` in a new process, which no partition affects.
func (c *cluster) startDeclaration(acceptsLoss bool, lost []*testNode, done func(recovery.Progress, error)) {
	c.commandCount++
	process := c.AddHost(keyspace.Address(fmt.Sprintf("operator-%d", c.commandCount))).Start()
	client := c.newRecoveryClient(process)
	declaration := &recovery.Declaration{Runtime: process, Loop: client.loop, Cluster: client, AcceptsLoss: acceptsLoss, Timeout: waitTimeout / 2}
	for _, n := range c.nodes {
		declaration.Seeds = append(declaration.Seeds, n.Address())
	}
	for _, n := range lost {
		declaration.Addresses = append(declaration.Addresses, n.Address())
	}
	client.loop.Post(func() { declaration.Execute(done) })
}

func (c *cluster) tryDeclareLost(acceptsLoss bool, lost ...*testNode) (progress recovery.Progress, err error) {
	c.t.Helper()
	isDone := false
	c.startDeclaration(acceptsLoss, lost, func(result recovery.Progress, resultErr error) { progress, err, isDone = result, resultErr, true })
	c.waitUntil("the end of a declaration", func() bool { return isDone })
	return progress, err
}

func (c *cluster) declareLost(lost ...*testNode) {
	c.t.Helper()
	progress, err := c.tryDeclareLost(false, lost...)
	require.NoError(c.t, err, "%+v", progress.Results)
}

// declareWithAcceptedLoss runs `declare-lost --accept-loss`.
func (c *cluster) declareWithAcceptedLoss(lost ...*testNode) {
	c.t.Helper()
	progress, err := c.tryDeclareLost(true, lost...)
	require.NoError(c.t, err, "%+v", progress.Results)
}

// requireRefusal runs `declare-lost`, whose first result must have the expected error.
func (c *cluster) requireRefusal(expected error, lost ...*testNode) {
	c.t.Helper()
	progress, err := c.tryDeclareLost(false, lost...)
	require.ErrorIs(c.t, err, recovery.ErrIncomplete)
	require.ErrorIs(c.t, progress.Results[0].Err, expected)
}

// errUnclassified is neither corruption nor a read error.
var errUnclassified = errors.New("defect")

// failMachine reports err as a read of the node's replica of shard would.
func (n *testNode) failMachine(shard keyspace.ShardID, err error) {
	group := n.machines[shard].group
	group.Loop().Post(func() { group.Fail(err) })
}

func (n *testNode) failMachines(err error) {
	for _, shard := range slices.Sorted(maps.Keys(n.machines)) {
		n.failMachine(shard, err)
	}
}
