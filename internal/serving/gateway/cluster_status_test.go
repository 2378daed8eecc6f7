package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestProbeTellsARunningSilentNodeFromAStoppedOne(t *testing.T) {
	f := startFixture(t)
	runningAddress := f.gateway.config.Seeds[0]
	nodes := []meta.NodeStatus{{Address: keyspace.Address(freeporttest.ReserveAddress(t))}, {Address: runningAddress}}
	var actual []keyspace.Address
	waitUntil(t, func() bool { // A busy machine can miss the probe's timeout.
		results := make(chan []keyspace.Address, 1)
		f.gateway.metadata.ProbeSilentNodes(nodes, func(running []keyspace.Address) { results <- running })
		actual = <-results
		return len(actual) > 0
	})
	require.Equal(t, []keyspace.Address{runningAddress}, actual)
}
