package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const replicationFactor = 3

var unknownSeedsPattern = regexp.MustCompile(`no answer from \[([^]]*)\], which are not known as its nodes`)

// commitIndexes holds a commit index for each shard.
type commitIndexes map[keyspace.ShardID]uint64

// checkReplication returns the leaders' commit indexes if every shard has a
// leader and enough voters, all running and applied up to their index in minimum.
func (c *cluster) checkReplication(minimum commitIndexes) (commitIndexes, error) {
	for _, each := range c.servers {
		if each.Process() == nil {
			return nil, fmt.Errorf("%s is down", each.Address())
		}
		if err := each.node.Host().CheckReadiness(); err != nil {
			return nil, fmt.Errorf("%s is not ready: %w", each.Address(), err)
		}
	}
	indexes, uncoveredCount := make(commitIndexes), keyspace.Position(len(schema.Tables))<<32
	for _, leader := range c.findLeaders() {
		descriptor := leader.Descriptor
		if _, exists := indexes[descriptor.ID]; exists {
			return nil, fmt.Errorf("shard %d has two leaders", descriptor.ID)
		}
		if err := c.checkVoters(leader, minimum[descriptor.ID]); err != nil {
			return nil, fmt.Errorf("shard %d, led by %s with %+v: %w", descriptor.ID, leader.server.Address(), descriptor.Replicas, err)
		}
		indexes[descriptor.ID] = leader.CommitIndex
		uncoveredCount -= descriptor.Range.End - descriptor.Range.Start
	}
	if _, exists := indexes[keyspace.MetaShardID]; !exists || uncoveredCount != 0 {
		return nil, fmt.Errorf("only these shards have a leader: %v", indexes)
	}
	return indexes, nil
}

func (c *cluster) checkVoters(leader leadership, minimumIndex uint64) error {
	for _, member := range leader.Descriptor.Replicas {
		if member.IsLearner {
			continue
		}
		status, exists := c.findServer(member.Address).findReplica(leader.Descriptor.ID, member.ID)
		if !exists || status.Term != leader.Term || status.AppliedIndex < minimumIndex || len(status.AwaitedVoters) > 0 {
			return fmt.Errorf("voter %d has not reached index %d in term %d: %+v", member.ID, minimumIndex, leader.Term, status)
		}
	}
	if voterCount := len(leader.Descriptor.ListVoters()); voterCount < replicationFactor {
		return fmt.Errorf("%d voters, expected at least %d", voterCount, replicationFactor)
	}
	return nil
}

// surveyReplica calls handle later, if the server runs and has a replica or a tombstone of shard.
func (s *server) surveyReplica(shard keyspace.ShardID, handle func(recovery.ReplicaReport)) {
	if s.Process() == nil {
		return
	}
	s.node.Host().HandleRecovery(recovery.Request{Survey: &recovery.SurveyRequest{Shards: []keyspace.ShardID{shard}}}, func(response recovery.Response) {
		for _, report := range response.Server.Replicas {
			handle(report)
		}
	})
}

// logReplicas logs the status of every replica, and its answer to a survey (S27).
func (c *cluster) logReplicas() {
	for _, s := range c.servers {
		for _, status := range s.getReplicas() {
			s.surveyReplica(status.Descriptor.ID, func(report recovery.ReplicaReport) {
				c.logger.Info("replica", "shard", status.Descriptor.ID, "host", s.Address(), "leader", status.Leader, "applied", status.AppliedIndex,
					"blocking_error", status.BlockingError, "followers", fmt.Sprintf("%+v", status.Followers), "report", fmt.Sprintf("%+v", report))
			})
		}
	}
	c.RunFor(time.Second)
}

// newCatchUpCheck returns a check that passes once every voter has applied what
// was committed at some time after the first call.
func (c *cluster) newCatchUpCheck() func() error {
	var target commitIndexes
	return func() (err error) {
		if target == nil {
			if target, err = c.checkReplication(nil); err != nil {
				return err
			}
		}
		_, err = c.checkReplication(target)
		return err
	}
}

func (c *cluster) waitForConvergence() {
	c.finishDecommissioning()
	c.waitUntil("full replication", c.newCatchUpCheck())
	c.waitUntil("readiness", func() error {
		for _, each := range c.servers {
			if err := each.node.CheckReady(); err != nil {
				c.correctSeeds(each, err)
				return fmt.Errorf("%s: %w", each.Address(), err)
			}
		}
		return nil
	})
}

// correctSeeds restarts s with the present servers as its --join, if readinessErr asks the operator to remove a server that is gone,
// and names none that the directory lists. It follows the check of replication, which must not depend on it.
func (c *cluster) correctSeeds(s *server, readinessErr error) {
	match := unknownSeedsPattern.FindStringSubmatch(readinessErr.Error())
	if match == nil {
		return
	}
	isNamed := func(address keyspace.Address) bool { return slices.Contains(strings.Fields(match[1]), string(address)) }
	if !slices.ContainsFunc(c.removedServers, func(gone *server) bool { return isNamed(gone.Address()) }) {
		return
	}
	status, err := waitForResult(c.simulation, c.gateways[0].metaClient.GetStatus)
	if err == nil && !slices.ContainsFunc(status.Nodes, func(node meta.NodeStatus) bool { return isNamed(node.Address) }) {
		s.Kill()
		c.startServer(s)
	}
}

func (c *cluster) waitForNoLocks() {
	g := c.gateways[0]
	c.waitUntil("the release of every lock", func() error {
		routes, _ := g.metaClient.GetRoutes()
		if len(routes) < len(schema.Tables) {
			return fmt.Errorf("%s knows only %d shards", g.Address(), len(routes))
		}
		for _, route := range routes {
			statistics, err := waitForResult(c.simulation, func(done func(kv.ShardStatistics, error)) {
				g.coordinator.GetShardStatistics(route.Range.Start, done)
			})
			if err != nil {
				return fmt.Errorf("shard %d: %w", route.ID, err)
			}
			if statistics.LockCount > 0 {
				return fmt.Errorf("shard %d has %+v", route.ID, statistics)
			}
		}
		return nil
	})
}
