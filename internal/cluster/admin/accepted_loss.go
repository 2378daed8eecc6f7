package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// clusterSwitch is a command's part of S32, up to the recovery under the new ID. It runs on the client's loop.
type clusterSwitch struct {
	client      *meta.Client
	declaration *recovery.Declaration
	formerID    meta.ClusterID
	// surveyed holds the ID and the process of each server that has answered the check.
	surveyed map[keyspace.Address]meta.ProbeReply
	progress recovery.Progress
	onNewID  func(meta.ClusterID)
	done     func(recovery.Progress, error)
}

// switchClusterID gives every server that declaration does not name a new cluster ID, which the client then has too.
func switchClusterID(c *meta.Client, declaration *recovery.Declaration, found bootstrap.Discovery, onNewID func(meta.ClusterID), done func(recovery.Progress, error)) {
	s := &clusterSwitch{client: c, declaration: declaration, formerID: c.GetClusterID(), surveyed: map[keyspace.Address]meta.ProbeReply{}, onNewID: onNewID, done: done}
	if err := found.CheckNotReplaced(s.formerID, declaration.Addresses); err != nil {
		done(recovery.Progress{}, err)
		return
	}
	var lists recovery.MetadataLists
	for _, server := range found.ListAssigned() {
		lists.Addresses, lists.Tables = append(lists.Addresses, server.Lists.Addresses...), append(lists.Tables, server.Lists.Tables...)
	}
	// The survey records why each of them fails.
	declaration.Seeds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(declaration.Seeds, lists.Addresses))))
	declaration.Cluster = s
	declaration.Prepare(lists, func(progress recovery.Progress, err error) {
		declaration.Cluster, s.progress = c.RecoveryCluster(), progress
		if err != nil {
			done(progress, err)
			return
		}
		s.suspendServers()
	})
}

// Call implements recovery.Cluster for the surveys of recovery.Declaration.Prepare.
func (s *clusterSwitch) Call(address keyspace.Address, step recovery.Request, done func(recovery.Response, error)) {
	s.client.SurveyForLoss(address, step.Survey, func(response recovery.Response, server meta.ProbeReply, err error) {
		if err == nil && !step.Survey.IsToSeed {
			s.surveyed[response.Server.Address] = server
		}
		done(response, err)
	})
}

// GetDirectory implements recovery.Cluster.
func (s *clusterSwitch) GetDirectory(done func(recovery.Directory, error)) {
	s.client.RecoveryCluster().GetDirectory(done)
}

// drawNewID returns an ID whose cursor tag differs from those of the servers' present and earlier IDs. If there are
// too many of those to avoid, it differs from that of formerID.
func (s *clusterSwitch) drawNewID() meta.ClusterID {
	const maxDrawCount = 1000
	usedIDs := []meta.ClusterID{s.formerID}
	for _, server := range s.surveyed {
		usedIDs = append(usedIDs, server.ClusterIdentity.EarlierClusterIDs...)
	}
	for drawCount := 0; ; drawCount++ {
		if drawCount == maxDrawCount {
			usedIDs = usedIDs[:1]
		}
		id := meta.DrawClusterID(s.client.Config().Runtime)
		if !slices.ContainsFunc(usedIDs, func(used meta.ClusterID) bool { return !keyspace.HaveDistinctTags(uint64(id), uint64(used)) }) {
			return id
		}
	}
}

func (s *clusterSwitch) suspendServers() {
	newID := s.drawNewID()
	if s.onNewID != nil {
		s.onNewID(newID)
	}
	suspend := func(address keyspace.Address, done func(error)) {
		server := s.surveyed[address]
		s.client.Suspend(address, meta.SuspendRequest{
			FormerID: s.formerID, NewID: newID, SurveyedID: server.ClusterIdentity.GetID(), Incarnation: server.Incarnation,
		}, done)
	}
	s.callEachServer(suspend, func(err error) {
		if err != nil {
			s.done(s.progress, fmt.Errorf("no server uses cluster ID %s, but some may be suspended; repeat the command with --cluster-id %s: %w", newID, s.formerID, err))
			return
		}
		s.switchServers(newID)
	})
}

func (s *clusterSwitch) switchServers(newID meta.ClusterID) {
	s.client.SetClusterID(newID)
	switchServer := func(address keyspace.Address, done func(error)) {
		s.client.SwitchServer(address, newID, s.declaration.Timeout, done)
	}
	s.callEachServer(switchServer, func(err error) { s.done(s.progress, err) })
}

// callEachServer calls the servers that take part, all at once. done receives the first error.
func (s *clusterSwitch) callEachServer(call func(keyspace.Address, func(error)), done func(error)) {
	var firstErr error
	openCount := len(s.progress.Survey.Servers)
	for _, server := range s.progress.Survey.Servers {
		call(server.Address, func(err error) {
			firstErr = cmp.Or(firstErr, err)
			if openCount--; openCount == 0 {
				done(firstErr)
			}
		})
	}
}
