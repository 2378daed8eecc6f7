package meta

import (
	"fmt"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

const (
	// silentNodeTimeout is what a node that is down adds to the latency of a status call.
	silentNodeTimeout = 250 * time.Millisecond
	// maxOpenCallsForProbes leaves the rest of maxOpenCalls to the calls that orders and listings need.
	maxOpenCallsForProbes = maxOpenCalls / 4
)

// GetStatusWithBalance is GetStatus, and also sets Status.BalanceWaits from the same view of the metadata leader.
func (c *Client) GetStatusWithBalance(done func(Status, error)) {
	c.loop.Post(func() {
		c.startCall("", request{Balance: true}, callTimeout, func(r reply, err error) { done(r.Status, err) })
	})
}

func (l *leader) respondWithBalance(respond func(reply)) {
	cluster, status := l.describeCluster(), l.getStatus()
	l.group.Loop().Background(func() {
		status.BalanceWaits = placement.ListBalanceWaits(cluster)
		if len(status.MissingRanges) > 0 {
			status.BalanceWaits = append(status.BalanceWaits, fmt.Sprintf("ranges without a shard: %d", len(status.MissingRanges)))
		}
		respond(reply{Status: status})
	}, func() {})
}

// ProbeSilentNodes returns the addresses of the nodes that are not live, but at which a server answers. A new metadata
// leader has had no heartbeat yet, and a server that has not rejoined sends none.
func (c *Client) ProbeSilentNodes(nodes []NodeStatus, done func(running []keyspace.Address)) {
	c.loop.Post(func() {
		var running []keyspace.Address
		openCount := 0
		for _, node := range nodes {
			if node.IsLive || len(c.calls) >= maxOpenCallsForProbes {
				continue
			}
			openCount++
			c.startCall(node.Address, request{Probe: true}, silentNodeTimeout, func(r reply, err error) {
				if err == nil && r.Probe.Node.Address == node.Address {
					running = append(running, node.Address)
				}
				if openCount--; openCount == 0 {
					done(running)
				}
			})
		}
		if openCount == 0 {
			done(nil)
		}
	})
}
