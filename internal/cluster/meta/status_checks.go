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

// GetBalanceWaits returns placement.ListBalanceWaits of the metadata leader's present view.
func (c *Client) GetBalanceWaits(done func([]string, error)) {
	c.loop.Post(func() {
		c.startCall("", request{Balance: true}, callTimeout, func(r reply, err error) { done(r.BalanceWaits, err) })
	})
}

func (l *leader) respondWithBalance(respond func(reply)) {
	cluster, missingRanges := l.describeCluster(), l.listMissingRanges()
	l.group.Loop().Background(func() {
		waits := placement.ListBalanceWaits(cluster)
		if len(missingRanges) > 0 {
			waits = append(waits, fmt.Sprintf("ranges without a shard: %d", len(missingRanges)))
		}
		respond(reply{BalanceWaits: waits})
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
