package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// maxVerifiedSeeds bounds the seeds that a starting node compares its cluster with.
const maxVerifiedSeeds = 7

// Membership is the cluster that a data directory belongs to. It is set once.
type Membership struct {
	ClusterID ClusterID `json:"cluster_id,omitzero"`
	// InitialGroup is the first descriptor of the metadata group, on its members.
	InitialGroup *keyspace.Descriptor `json:"initial_metadata_group,omitzero"`
	// JoinEpoch is the metadata group's epoch when the directory joined an existing cluster.
	// It keeps the server from helping an older membership of that group to recover (S27).
	JoinEpoch uint64 `json:"join_epoch,omitzero"`
}

func (s *Server) getMembership() Membership { return *s.membership.Load() }

// join durably adopts offered unless the node has a cluster, then calls done. It
// runs on the client's loop.
func (s *Server) join(offered Membership, done func()) {
	finish := func() {
		done()
		if s.membershipUpdates = s.membershipUpdates[1:]; len(s.membershipUpdates) > 0 {
			s.client.loop.Post(s.membershipUpdates[0])
		}
	}
	s.membershipUpdates = append(s.membershipUpdates, func() {
		if s.getMembership().ClusterID != 0 {
			finish()
			return
		}
		var err error
		s.client.loop.Background(func() { err = s.config.SaveIdentity(offered, Versions{}) }, func() {
			if err != nil {
				s.config.OnFatal(fmt.Errorf("record cluster %s in the data directory: %w", offered.ClusterID, err))
				return
			}
			s.membership.Store(&offered)
			s.client.locator.setCluster(offered.ClusterID)
			s.config.Logger.Info("joined cluster", "cluster_id", offered.ClusterID.String())
			s.createInitialReplica()
			finish()
		})
	})
	if len(s.membershipUpdates) == 1 {
		s.client.loop.Post(s.membershipUpdates[0])
	}
}

// bootstrap answers with the membership that the node ends up with.
func (s *Server) bootstrap(offered Membership, respond func(reply)) {
	if offered.ClusterID == 0 || offered.InitialGroup == nil ||
		!slices.ContainsFunc(offered.InitialGroup.Replicas, func(r keyspace.Replica) bool { return r.NodeID == s.config.NodeID }) {
		respond(newErrorReply(fmt.Errorf("%w: the node at %s changed its identity during the initialization", ErrUnavailable, s.config.Network.LocalAddress())))
		return
	}
	s.join(offered, func() { respond(reply{Probe: probeReply{Membership: s.getMembership()}}) })
}

// createInitialReplica also runs at every start, since a crash may have come
// between the membership and the replica.
func (s *Server) createInitialReplica() {
	if group := s.getMembership().InitialGroup; group != nil {
		s.createReplica(*group)
	}
}

func (s *Server) createReplica(descriptor keyspace.Descriptor) {
	s.host.Bootstrap(descriptor, func(err error) {
		if err != nil {
			s.config.Logger.Warn("cannot create replica", "shard", descriptor.ID, "error", err)
		}
		s.NotifyChange()
	})
}

// isAnnouncementCredible keeps a cluster from capturing an unrelated empty server
// that reuses the address of one of its dead nodes. Such a server follows its own
// seeds, if it has any.
func (s *Server) isAnnouncementCredible(announcement reply) bool {
	return announcement.AnnouncedTo == s.config.NodeID || len(s.getOtherSeeds()) == 0
}

func (s *Server) getOtherSeeds() []keyspace.Address {
	return slices.DeleteFunc(slices.Clone(s.client.config.Seeds), func(seed keyspace.Address) bool { return seed == s.config.Network.LocalAddress() })
}

// verifyCluster stops a node whose data directory belongs to another cluster than
// most of its seeds. It repeats until a seed agrees or the node has become ready.
func (s *Server) verifyCluster() {
	own, seeds := s.getMembership().ClusterID, s.getOtherSeeds()
	seeds = seeds[:min(len(seeds), maxVerifiedSeeds)]
	if own == 0 {
		return
	}
	var matchingCount, foreignCount, answerCount int
	var foreign ClusterID
	for _, seed := range seeds {
		s.client.startCall(seed, request{Locate: &locateRequest{}}, probeTimeout, func(r reply, _ error) {
			if r.Hint.ClusterID == own {
				matchingCount++
			} else if r.Hint.ClusterID != 0 {
				foreignCount, foreign = foreignCount+1, r.Hint.ClusterID
			}
			switch answerCount++; {
			case answerCount < len(seeds) || matchingCount > 0:
			case 2*foreignCount > len(seeds):
				s.config.OnFatal(fmt.Errorf("%w: the data directory belongs to cluster %s, but the servers in --join to cluster %s; correct --join or --data-dir",
					ErrWrongCluster, own, foreign))
			case !s.agent.isRecovered.Load():
				s.client.loop.After(s.config.HeartbeatInterval, s.verifyCluster)
			}
		})
	}
}
