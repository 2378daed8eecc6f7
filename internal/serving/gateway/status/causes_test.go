package status

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func TestCausesHaveOneLineForWarningsThatDifferOnlyInTheirSubject(t *testing.T) {
	cluster := meta.Status{Nodes: []meta.NodeStatus{
		{Address: "a", ReplicaCount: 3}, {Address: "b", ReplicaCount: 4},
		{Address: "c", IsLive: true, Awaited: []keyspace.Address{"a"}}, {Address: "d", IsLive: true, Awaited: []keyspace.Address{"a"}},
	}}
	addShard := func(blockingError string) {
		route := keyspace.Route{Descriptor: keyspace.Descriptor{ID: keyspace.ShardID(len(cluster.Shards) + 2)}}
		cluster.Shards = append(cluster.Shards, meta.ShardStatus{Route: route, BlockingError: blockingError})
	}
	for index := range 18 {
		addShard(fmt.Sprintf("[VOTERS_LOST] voters are lost: they are at [%c]; bring one back; or accept the loss", 'a'+index%2))
	}
	addShard("[NO_INTACT_STORE] no store is intact; restore a backup")
	response := BuildResponse(cluster)
	AddWarnings(response, cluster, nil)
	require.Len(t, response.Warnings, 23)
	require.Equal(t, []string{
		"[VOTERS_LOST] shards 2, 3, 4, 5, 6, 7, 8, 9 and 10 more have no leader: voters are lost: " +
			"they are at [a] / they are at [b]; bring one back; or accept the loss",
		"[NO_INTACT_STORE] shard 20 has no leader: no store is intact; restore a backup",
		"[NODE_DOWN] nodes a, b are down and hold replicas",
		"[AWAITING_VOTERS] nodes c, d wait for a: start that node or, if it cannot return, run `jorvik node declare-lost`",
	}, response.Causes)
}

func TestRunningNodeWithoutAHeartbeatIsNotNamedDown(t *testing.T) {
	cluster := meta.Status{Nodes: []meta.NodeStatus{{Address: "a", ReplicaCount: 3}, {Address: "b", ReplicaCount: 4}}}
	response := BuildResponse(cluster)
	MarkRunningNodes(response, []keyspace.Address{"a"})
	AddWarnings(response, cluster, nil)
	require.Len(t, response.Causes, 2)
	require.Contains(t, response.Causes[0], "[NODE_WITHOUT_HEARTBEAT] node a runs")
	require.Equal(t, "[NODE_DOWN] node b is down and holds 4 replicas", response.Causes[1])
}
