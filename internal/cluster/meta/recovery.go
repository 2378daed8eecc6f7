package meta

import (
	"errors"
	"fmt"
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
			done(NewDirectory(answer.Status), err)
		})
	})
}

// NewDirectory returns what a recovery needs of status.
func NewDirectory(status Status) recovery.Directory {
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

func (s *Server) handleRecovery(step recovery.Request, respond func(reply)) {
	s.host.HandleRecovery(step, func(response recovery.Response) {
		if identity := s.getIdentity(); step.Survey != nil {
			if identity.ClusterID == 0 {
				response.Server.Seeds = s.listOtherSeedAddresses()
			}
			hint := s.client.locator.getHint()
			response.Server.MetadataEpoch, response.Server.MetadataTerm = max(identity.JoinEpoch, hint.Epoch), hint.Term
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
