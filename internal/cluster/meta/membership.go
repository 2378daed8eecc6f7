package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// maxVerifiedSeeds bounds the seeds that a starting node compares its cluster with.
const maxVerifiedSeeds = 7

// Membership is the cluster that a data directory belongs to. Its ClusterID is set once.
type Membership struct {
	ClusterID ClusterID `json:"cluster_id,omitzero"`
	// PendingClusterID is the cluster that may create replicas in a directory that has not joined.
	// It changes only while the directory holds none.
	PendingClusterID ClusterID `json:"pending_cluster_id,omitzero"`
	// InitialGroup is the first descriptor of the metadata group, on its members.
	InitialGroup *keyspace.Descriptor `json:"initial_metadata_group,omitzero"`
	// IsInitialReplicaPending is set until the replica of InitialGroup is durable. A replica that
	// is missing later is lost, and an empty one in its place could lead a group of one voter.
	IsInitialReplicaPending bool `json:"is_initial_replica_pending,omitzero"`
	// JoinEpoch is the metadata group's epoch when the directory joined an existing cluster.
	// It keeps the server from helping an older membership of that group to recover (S27).
	JoinEpoch uint64 `json:"join_epoch,omitzero"`
}

func (s *Server) getMembership() Membership { return *s.membership.Load() }

// HasJoined reports whether the server belongs to a cluster.
func (s *Server) HasJoined() bool { return s.getMembership().ClusterID != 0 }

// enqueueIdentityUpdate runs update after the earlier ones have called their finish, so that
// no two calls of SaveIdentity overlap. It runs on the client's loop.
func (s *Server) enqueueIdentityUpdate(update func(finish func())) {
	s.membershipUpdates = append(s.membershipUpdates, func() {
		update(func() {
			if s.membershipUpdates = s.membershipUpdates[1:]; len(s.membershipUpdates) > 0 {
				s.client.loop.Post(s.membershipUpdates[0])
			}
		})
	})
	if len(s.membershipUpdates) == 1 {
		s.client.loop.Post(s.membershipUpdates[0])
	}
}

// saveMembership runs within an identity update. A failure is fatal, and done is then not called.
func (s *Server) saveMembership(membership Membership, done func()) {
	var err error
	s.client.loop.Background(func() { err = s.config.SaveIdentity(membership) }, func() {
		if err != nil {
			s.config.OnFatal(fmt.Errorf("record cluster %s in the data directory: %w", cmp.Or(membership.ClusterID, membership.PendingClusterID), err))
			return
		}
		s.membership.Store(&membership)
		done()
	})
}

// join durably adopts offered unless the node has a cluster, then calls done. It
// runs on the client's loop.
func (s *Server) join(offered Membership, done func()) {
	offered.IsInitialReplicaPending = offered.InitialGroup != nil
	s.enqueueIdentityUpdate(func(finish func()) {
		if s.getMembership().ClusterID != 0 {
			done()
			finish()
			return
		}
		s.saveMembership(offered, func() {
			s.client.locator.setCluster(offered.ClusterID)
			s.config.Logger.Info("joined cluster", "cluster_id", offered.ClusterID.String())
			s.createInitialReplica()
			done()
			finish()
		})
	})
}

// bootstrap answers with the membership that the node ends up with.
func (s *Server) bootstrap(offered Membership, respond func(reply)) {
	if offered.ClusterID == 0 || offered.InitialGroup == nil ||
		!slices.ContainsFunc(offered.InitialGroup.Replicas, func(r keyspace.Replica) bool { return r.NodeID == s.config.NodeID }) {
		respond(newErrorReply(fmt.Errorf("%w: the node at %s changed its identity during the initialization", ErrUnavailable, s.config.Network.LocalAddress())))
		return
	}
	if selected := s.client.locator.getHint().ClusterID; s.getMembership().ClusterID == 0 && selected != 0 && selected != offered.ClusterID {
		respond(newErrorReply(fmt.Errorf("%w: the node at %s is joining cluster %s; restart it if that cluster is gone", ErrUnavailable, s.config.Network.LocalAddress(), selected)))
		return
	}
	if err := s.checkReplicaCluster(offered.ClusterID); err != nil {
		respond(newErrorReply(err))
		return
	}
	s.join(offered, func() { respond(reply{Probe: probeReply{Membership: s.getMembership()}}) })
}

// createInitialReplica also runs at every start, since a crash may have come
// between the membership and the replica.
func (s *Server) createInitialReplica() {
	membership := s.getMembership()
	if !membership.IsInitialReplicaPending {
		return
	}
	membership.IsInitialReplicaPending = false
	s.createReplica(*membership.InitialGroup, func() {
		s.client.loop.Post(func() { s.enqueueIdentityUpdate(func(finish func()) { s.saveMembership(membership, finish) }) })
	})
}

// createReplica calls onDurable on one of the host's loops.
func (s *Server) createReplica(descriptor keyspace.Descriptor, onDurable func()) {
	s.host.Bootstrap(descriptor, func(err error) {
		if err != nil {
			s.config.Logger.Warn("cannot create replica", "shard", descriptor.ID, "error", err)
		} else {
			onDurable()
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

// listOtherSeedAddresses has each IP address of a name for several servers, once that name has been dialed.
func (s *Server) listOtherSeedAddresses() (seeds []keyspace.Address) {
	for _, entry := range s.getOtherSeeds() {
		seeds = append(seeds, s.client.expandSeedInOneFamily(entry)...)
	}
	return slices.DeleteFunc(seeds, func(seed keyspace.Address) bool { return seed == s.config.Network.LocalAddress() })
}

// verifyCluster stops a node whose data directory belongs to another cluster than
// most of its seeds. It repeats until a seed agrees or the node has become ready.
// If the other cluster's only server is at a peer's address, the node first claims that (CheckClaim).
func (s *Server) verifyCluster(hasClaimed bool) {
	own, seeds := s.getMembership().ClusterID, s.listOtherSeedAddresses()
	addressCount := len(seeds)
	seeds = seeds[:min(len(seeds), maxVerifiedSeeds)]
	if own == 0 {
		return
	}
	var matchingCount, foreignCount, answerCount, ownAddressCount int
	var foreign leaderHint
	for _, seed := range seeds {
		s.client.startCall(seed, request{Probe: true}, probeTimeout, func(r reply, _ error) {
			switch {
			case r.Probe.Node.Address == s.config.Network.LocalAddress():
				ownAddressCount++
			case r.Hint.ClusterID == own:
				matchingCount++
			case r.Hint.ClusterID != 0:
				foreignCount, foreign = foreignCount+1, r.Hint
			}
			isOpening := slices.ContainsFunc(s.host.GetReplicas(), func(status replica.Status) bool { return status.IsOpening })
			switch answerCount++; {
			case answerCount < len(seeds) || matchingCount > 0:
			case len(s.listOtherSeedAddresses()) > addressCount:
				// The probes have resolved a name for several servers.
				s.verifyCluster(hasClaimed)
			case !hasClaimed && len(foreign.Members) == 1 && s.announceToMember(foreign.Members[0]):
				s.client.loop.After(s.config.HeartbeatInterval, func() { s.verifyCluster(true) })
			case !hasClaimed && len(foreign.Members) == 1 && isOpening:
				// The peers are not known yet, and an exit without the claim would let the other cluster serve.
				s.client.loop.After(s.config.HeartbeatInterval, func() { s.verifyCluster(false) })
			case 2*foreignCount > len(seeds)-ownAddressCount:
				s.config.OnFatal(fmt.Errorf("%w: the data directory belongs to cluster %s, but the servers in --join to cluster %s; correct --join or --data-dir",
					ErrWrongCluster, own, foreign.ClusterID))
			case !s.agent.isRecovered.Load():
				s.client.loop.After(s.config.HeartbeatInterval, func() { s.verifyCluster(false) })
			}
		})
	}
}
