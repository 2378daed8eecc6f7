package meta

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	// recoverySurveyTimeout is short, because each survey waits it out for every dead server.
	recoverySurveyTimeout = 1500 * time.Millisecond
	// recoveryStepTimeout covers an fsync on a slow disk.
	recoveryStepTimeout = 4 * time.Second
)

// recoveryCluster implements recovery.Cluster with calls that any server answers.
type recoveryCluster struct{ client *Client }

func (r recoveryCluster) Call(address keyspace.Address, step recovery.Request, done func(recovery.Response, error)) {
	timeout := recoveryStepTimeout
	if step.Survey != nil {
		timeout = recoverySurveyTimeout
	}
	r.client.callServer(address, request{Recovery: &step}, timeout, func(answer reply, err error) { done(answer.Recovery, err) })
}

// callServer calls the server at address, and does not blame the metadata group for its silence.
func (c *Client) callServer(address keyspace.Address, r request, timeout time.Duration, done func(reply, error)) {
	c.loop.Post(func() {
		c.startCall(address, r, timeout, func(answer reply, err error) {
			if errors.Is(err, ErrUnavailable) {
				err = fmt.Errorf("no answer from %s within %v", address, timeout)
			}
			done(answer, err)
		})
	})
}

func (r recoveryCluster) GetDirectory(done func(recovery.Directory, error)) {
	r.client.loop.Post(func() {
		r.client.startCall("", request{Status: true}, recoverySurveyTimeout, func(answer reply, err error) {
			done(newDirectory(answer.Status), err)
		})
	})
}

func newDirectory(status Status) recovery.Directory {
	directory := recovery.Directory{Shards: []keyspace.Descriptor{status.Meta.Descriptor}, HighestTerm: status.HighestTerm}
	for _, node := range status.Nodes {
		directory.Servers = append(directory.Servers, recovery.Identity{Address: node.Address, NodeID: node.ID})
		if node.IsDecommissioning {
			directory.Decommissioning = append(directory.Decommissioning, node.ID)
		}
	}
	directory.Commits = recovery.CommitRecords{}
	for _, shard := range status.Shards {
		directory.Commits[shard.ID] = shard.RecordedCommit
		directory.Shards = append(directory.Shards, shard.Descriptor)
		// A split keeps the parent's start, so the directory always lists the first shard of each table.
		if table := shard.Range.Start.Table().Range(); shard.Range.Start == table.Start {
			directory.TableRanges = append(directory.TableRanges, table)
		}
	}
	return directory
}

// Declaration is an operator's statement that servers will not return.
type Declaration struct {
	Addresses []keyspace.Address
	// AcceptsLoss lets a shard continue without commits that are known to exist (R4). The cluster then gets a new ID (S32).
	AcceptsLoss bool
	// Timeout bounds the wait for every shard to commit.
	Timeout time.Duration
	// OnRound, unless nil, receives the progress after each attempt.
	OnRound func(recovery.Progress)
}

// DeclareLost recovers every group that has no leader (S27), and succeeds once all groups
// commit. It needs no quorum. Placement then replaces the declared servers without delay.
// With AcceptsLoss, GetClusterID returns the new ID once a server may have switched to it.
func (c *Client) DeclareLost(declaration Declaration, done func(recovery.Progress, error)) {
	finish := func(progress recovery.Progress, err error) {
		if err != nil || len(progress.Named) == 0 {
			done(progress, err)
			return
		}
		// Without this hint, placement only waits for DeadNodeDelay.
		c.startCall("", request{DeadNodes: progress.Named}, recoverySurveyTimeout, func(reply, error) { done(progress, nil) })
	}
	c.discoverServers(func(probes survey, err error) {
		if err != nil {
			done(recovery.Progress{}, err)
			return
		}
		hasAcceptedLoss := false
		finishRound := func(progress recovery.Progress) {
			hasAcceptedLoss = hasAcceptedLoss || slices.ContainsFunc(progress.Results, func(result recovery.Result) bool { return result.Err == nil && result.Plan.LosesCommits })
			if hasAcceptedLoss && len(progress.Named) > 0 {
				// The directory records the loss only once these count as dead (overrulesQuorum), and the command may fail for another shard.
				c.startCall("", request{DeadNodes: progress.Named}, recoverySurveyTimeout, func(reply, error) {})
			}
			if declaration.OnRound != nil {
				declaration.OnRound(progress)
			}
		}
		run := &recovery.Declaration{
			Runtime: c.config.Runtime, Loop: c.loop, Cluster: recoveryCluster{c}, Seeds: probes.listAssignedAddresses(),
			Addresses: declaration.Addresses, AcceptsLoss: declaration.AcceptsLoss, Timeout: declaration.Timeout, OnRound: finishRound,
		}
		if !declaration.AcceptsLoss {
			run.Execute(finish)
			return
		}
		c.switchClusterID(run, probes, func(progress recovery.Progress, err error) {
			if err != nil {
				done(progress, err)
				return
			}
			run.Execute(finish)
		})
	})
}

// discoverServers fails unless some server of the client's cluster answers.
func (c *Client) discoverServers(done func(survey, error)) {
	c.loop.Post(func() {
		c.runSurvey(func(result survey) {
			if len(result.listAssigned()) == 0 {
				done(result, result.newAbsenceError(c.GetClusterID()))
				return
			}
			done(result, nil)
		})
	})
}

func (s *Server) handleRecovery(step recovery.Request, respond func(reply)) {
	s.host.HandleRecovery(step, func(response recovery.Response) {
		if membership := s.getMembership(); step.Survey != nil {
			if membership.ClusterID == 0 {
				response.Server.Seeds = s.listOtherSeedAddresses()
			}
			hint := s.client.locator.getHint()
			response.Server.MetadataEpoch, response.Server.MetadataTerm = max(membership.JoinEpoch, hint.Epoch), hint.Term
		} else {
			s.NotifyChange()
		}
		respond(reply{Recovery: response})
	})
}

// markDead lets placement replace the given identities, until they send a heartbeat again.
func (l *leader) markDead(identities []recovery.Identity) {
	for _, identity := range identities {
		if s := l.sessions[identity.Address]; s != nil && s.proposedNode.ID == identity.NodeID {
			s.isDeclaredDead = true
		}
	}
	l.requestPlan()
}
