package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// clusterSwitch is a command's part of S32, up to the recovery under the new ID. It runs on the client's loop.
type clusterSwitch struct {
	client      *Client
	declaration *recovery.Declaration
	formerID    ClusterID
	// surveyed holds the ID and the process of each server that has answered the check.
	surveyed map[keyspace.Address]probeReply
	progress recovery.Progress
	done     func(recovery.Progress, error)
}

// switchClusterID gives every server that declaration does not name a new cluster ID, which the client then has too.
func (c *Client) switchClusterID(declaration *recovery.Declaration, probes survey, done func(recovery.Progress, error)) {
	s := &clusterSwitch{client: c, declaration: declaration, formerID: c.GetClusterID(), surveyed: map[keyspace.Address]probeReply{}, done: done}
	if err := probes.checkNotReplaced(s.formerID, declaration.Addresses); err != nil {
		done(recovery.Progress{}, err)
		return
	}
	var lists recovery.MetadataLists
	for _, server := range probes.listAssigned() {
		lists.Addresses, lists.Tables = append(lists.Addresses, server.Lists.Addresses...), append(lists.Tables, server.Lists.Tables...)
	}
	// The survey records why each of them fails.
	declaration.Seeds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(declaration.Seeds, lists.Addresses))))
	declaration.Cluster = s
	declaration.Prepare(lists, func(progress recovery.Progress, err error) {
		declaration.Cluster, s.progress = recoveryCluster{c}, progress
		if err != nil {
			done(progress, err)
			return
		}
		s.suspendServers()
	})
}

// Call implements recovery.Cluster for the surveys of recovery.Declaration.Prepare.
func (s *clusterSwitch) Call(address keyspace.Address, step recovery.Request, done func(recovery.Response, error)) {
	s.client.callServer(address, request{LossSurvey: step.Survey}, recoverySurveyTimeout, func(answer reply, err error) {
		if err == nil && !step.Survey.IsToSeed {
			s.surveyed[answer.Recovery.Server.Address] = answer.Probe
		}
		done(answer.Recovery, err)
	})
}

// GetDirectory implements recovery.Cluster.
func (s *clusterSwitch) GetDirectory(done func(recovery.Directory, error)) {
	recoveryCluster{s.client}.GetDirectory(done)
}

// drawNewID returns an ID whose cursor tag differs from those of the servers' present and earlier IDs. If there are
// too many of those to avoid, it differs from that of formerID.
func (s *clusterSwitch) drawNewID() ClusterID {
	const maxDrawCount = 1000
	usedIDs := []ClusterID{s.formerID}
	for _, server := range s.surveyed {
		usedIDs = append(usedIDs, server.Membership.EarlierClusterIDs...)
	}
	for drawCount := 0; ; drawCount++ {
		if drawCount == maxDrawCount {
			usedIDs = usedIDs[:1]
		}
		id := s.client.drawClusterID()
		if !slices.ContainsFunc(usedIDs, func(used ClusterID) bool { return !keyspace.HaveDistinctTags(uint64(id), uint64(used)) }) {
			return id
		}
	}
}

func (s *clusterSwitch) suspendServers() {
	newID := s.drawNewID()
	s.client.config.OnNewClusterID(newID)
	buildRequest := func(server probeReply) request {
		return request{Suspend: &suspendRequest{FormerID: s.formerID, NewID: newID, SurveyedID: server.Membership.GetID(), Incarnation: server.Incarnation}}
	}
	s.callEachServer(buildRequest, callTimeout, func(err error) {
		if err != nil {
			s.done(s.progress, fmt.Errorf("no server uses cluster ID %s, but some may be suspended; repeat the command with --cluster-id %s: %w", newID, s.formerID, err))
			return
		}
		s.switchServers(newID)
	})
}

func (s *clusterSwitch) switchServers(newID ClusterID) {
	s.client.locator.setCluster(newID)
	s.callEachServer(func(probeReply) request { return request{SwitchTo: newID} }, max(s.declaration.Timeout, callTimeout), func(err error) {
		s.client.setClusterMismatch(nil)
		s.done(s.progress, err)
	})
}

// callEachServer calls the servers that take part, all at once. done receives the first error.
func (s *clusterSwitch) callEachServer(buildRequest func(probeReply) request, timeout time.Duration, done func(error)) {
	var firstErr error
	openCount := len(s.progress.Survey.Servers)
	for _, server := range s.progress.Survey.Servers {
		s.client.callServer(server.Address, buildRequest(s.surveyed[server.Address]), timeout, func(_ reply, err error) {
			firstErr = cmp.Or(firstErr, err)
			if openCount--; openCount == 0 {
				done(firstErr)
			}
		})
	}
}
