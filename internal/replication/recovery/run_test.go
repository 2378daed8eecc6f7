package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// inlineLoop runs each task at once.
type inlineLoop struct{ loop.Loop }

func (inlineLoop) Post(task func()) { task() }

// reportedCluster answers from fixed reports, and records the memberships that it is told to force.
type reportedCluster struct {
	Survey
	forced []ForceRequest
}

func (c *reportedCluster) GetDirectory(done func(Directory, error)) { done(*c.Directory, nil) }

func (c *reportedCluster) Call(address keyspace.Address, request Request, done func(Response, error)) {
	server := c.findServer(address)
	switch {
	case request.Survey != nil:
		report, shards := *server, request.Survey.Shards
		report.Replicas = slices.DeleteFunc(slices.Clone(report.Replicas), func(replica ReplicaReport) bool {
			return len(shards) > 0 && !slices.Contains(shards, replica.Membership.ID)
		})
		done(Response{Server: report}, nil)
	case request.Stop != nil:
		server.findReplica(request.Stop.Shard).Token = 1
		done(Response{Token: 1}, nil)
	case request.Force != nil:
		c.forced = append(c.forced, *request.Force)
		done(Response{IsForced: true}, nil)
	default:
		done(Response{}, nil)
	}
}

// The parent's survivor is from before the split. The child has a leader, so the run does not select it.
func TestAcceptedLossOfAParentKeepsItsIntactChild(t *testing.T) {
	parent, child := newState(dataShardID, replicaA, replicaB, replicaC), newState(dataShardID+1, replicaD, replicaE)
	child.Membership.Range.Start = wholeRange.Start + (wholeRange.End-wholeRange.Start)/2
	cluster := &reportedCluster{Survey: Survey{
		Directory: &Directory{Shards: []keyspace.Descriptor{parent.Membership.Descriptor, child.Membership.Descriptor}},
		Servers: []ServerReport{
			newServerReport(replicaA, ConditionIntact, parent), newErasedReport(replicaB), newErasedReport(replicaC),
			newServerReport(replicaD, ConditionIntact, child), newServerReport(replicaE, ConditionIntact, child),
		},
	}}
	run := Run{Loop: inlineLoop{}, Cluster: cluster, Authority: Authority{IsOperator: true, AcceptsLoss: true}}
	for _, server := range cluster.Servers {
		run.Seeds = append(run.Seeds, server.Address)
	}
	run.SurveyAll(func(first *Survey) {
		run.Shards = []keyspace.ShardID{dataShardID}
		run.Recover(first, func(results []Result) { require.NoError(t, results[0].Err) })
	})
	require.Len(t, cluster.forced, 1)
	require.Equal(t, child.Membership.Range.Start, cluster.forced[0].Membership.Range.End)
	require.Empty(t, cluster.forced[0].Splits, "the child was created again")
}
