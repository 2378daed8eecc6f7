package meta

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ClusterIdentity is the cluster that a data directory belongs to.
type ClusterIdentity struct {
	// ClusterID is set when the server joins. Only an accepted loss changes it.
	ClusterID ClusterID `json:"cluster_id,omitzero"`
	// PendingClusterID is the cluster that the server is about to join, and that may already create replicas in it.
	PendingClusterID ClusterID `json:"pending_cluster_id,omitzero"`
	// FormerClusterID is set while the server is suspended (S32). It is the ID under which the suspending command found it.
	FormerClusterID ClusterID `json:"former_cluster_id,omitzero"`
	// EarlierClusterIDs are the IDs that the directory has had before GetID, oldest first.
	EarlierClusterIDs []ClusterID `json:"earlier_cluster_ids,omitzero"`
	// InitialGroup is the first descriptor of the metadata group, on its members.
	InitialGroup *keyspace.Descriptor `json:"initial_metadata_group,omitzero"`
	// IsInitialReplicaPending is set until the replica of InitialGroup is durable. A replica that
	// is missing later is lost, and an empty one in its place could lead a group of one voter.
	IsInitialReplicaPending bool `json:"is_initial_replica_pending,omitzero"`
	// JoinEpoch is the metadata group's epoch when the directory joined an existing cluster.
	// It keeps the server from helping an older membership of that group to recover (S27).
	JoinEpoch uint64 `json:"join_epoch,omitzero"`
}

// GetID returns the cluster that the server has joined or is about to join, or zero.
func (m ClusterIdentity) GetID() ClusterID { return cmp.Or(m.ClusterID, m.PendingClusterID) }

// HasHad reports whether id is the present ID or an earlier one.
func (m ClusterIdentity) HasHad(id ClusterID) bool {
	return id == m.GetID() || slices.Contains(m.EarlierClusterIDs, id)
}

// CheckConfiguredID fails if id is not zero, and the directory has joined a cluster and never had that ID.
func (m ClusterIdentity) CheckConfiguredID(id ClusterID) error {
	if m.ClusterID != 0 && id != 0 && !m.HasHad(id) {
		return m.newConfiguredIDError(id)
	}
	return nil
}

func (m ClusterIdentity) newConfiguredIDError(id ClusterID) error {
	return fmt.Errorf("%w: it belongs to cluster %s, but --cluster-id or JORVIK_CLUSTER_ID is %s", ErrWrongCluster, m.GetID(), id)
}

// GetClusterID returns ClusterIdentity.GetID of the data directory.
func (s *Server) GetClusterID() ClusterID { return s.getIdentity().GetID() }

func (s *Server) getIdentity() ClusterIdentity { return *s.identity.Load() }

// HasJoined reports whether the server belongs to a cluster.
func (s *Server) HasJoined() bool { return s.getIdentity().ClusterID != 0 }

// updateIdentity applies change to the identity, saves the result if it differs, and then calls done. Updates run
// one at a time on the client's loop. If change fails, nothing is saved. A failed write is fatal, and done is then not called.
func (s *Server) updateIdentity(change func(*ClusterIdentity) error, done func(error)) {
	finish := func(err error) {
		done(err)
		if s.identityUpdates = s.identityUpdates[1:]; len(s.identityUpdates) > 0 {
			s.client.loop.Post(s.identityUpdates[0])
		}
	}
	s.identityUpdates = append(s.identityUpdates, func() {
		next := s.getIdentity()
		err := change(&next)
		if err != nil || reflect.DeepEqual(next, s.getIdentity()) {
			finish(err)
			return
		}
		s.client.loop.Background(func() { err = s.config.SaveIdentity(next) }, func() {
			if err != nil {
				s.config.OnFatal(fmt.Errorf("record cluster %s in the data directory: %w", next.GetID(), err))
				return
			}
			s.identity.Store(&next)
			finish(nil)
		})
	})
	if len(s.identityUpdates) == 1 {
		s.client.loop.Post(s.identityUpdates[0])
	}
}

// openNetwork lets the server exchange messages with the cluster that its directory names, unless it is suspended.
func (s *Server) openNetwork() {
	if s.getIdentity().IsSuspended() {
		s.client.locator.suspend()
	}
	s.client.locator.setCluster(s.GetClusterID())
}

// applyConfiguredID makes ServerConfig.ClusterID the pending cluster of a directory that has not
// joined, unless that holds replicas of another. It calls done if the server may continue.
func (s *Server) applyConfiguredID(done func()) {
	configured := s.config.ClusterID
	s.updateIdentity(func(m *ClusterIdentity) error {
		switch {
		case m.ClusterID != 0 || len(m.EarlierClusterIDs) > 0 && (configured == 0 || m.HasHad(configured)):
		case len(s.host.GetReplicas()) == 0:
			*m = ClusterIdentity{PendingClusterID: configured}
		case m.PendingClusterID != 0 && configured != 0 && configured != m.PendingClusterID:
			return m.newConfiguredIDError(configured)
		default:
			m.PendingClusterID = cmp.Or(m.PendingClusterID, configured)
		}
		return nil
	}, func(err error) {
		if err != nil {
			s.config.OnFatal(err)
			return
		}
		done()
	})
}

// handleAnnouncement lets a server without a cluster adopt one that lists its node ID. It runs on the client's loop.
func (s *Server) handleAnnouncement(announcement reply) {
	if s.GetClusterID() != 0 || announcement.AnnouncedTo != s.config.NodeID {
		s.client.locator.observe(announcement.Hint)
		return
	}
	s.updateIdentity(func(m *ClusterIdentity) error {
		if m.GetID() == 0 {
			m.PendingClusterID = announcement.Hint.ClusterID
		}
		return nil
	}, func(error) {
		s.openNetwork()
		s.client.locator.observe(announcement.Hint)
	})
}

// explainOtherCluster returns the reply to a request for cluster id, which is not the server's. Between processes
// that wait for `jorvik init` it is no ErrWrongCluster, which would hide that advice.
func (s *Server) explainOtherCluster(id ClusterID) error {
	address, ownID := s.config.Network.LocalAddress(), s.client.GetClusterID()
	switch identity := s.getIdentity(); {
	case identity.IsSuspended():
		return fmt.Errorf("%w: %s is %s", ErrWrongCluster, address, identity.describeSuspension())
	case id == 0 || ownID == 0:
		return fmt.Errorf("%w: %s has no --cluster-id, or the caller has none", errNoCluster, address)
	case identity.HasHad(id):
		return &ReplacedClusterError{Address: address, FormerID: id, NewID: ownID}
	}
	return fmt.Errorf("%w: %s belongs to cluster %s, not %s", ErrWrongCluster, address, ownID, id)
}

// join durably adopts offered unless the server has joined, or is about to join another cluster. It then calls done.
func (s *Server) join(offered ClusterIdentity, done func()) {
	hasJoined := false
	s.updateIdentity(func(m *ClusterIdentity) error {
		if hasJoined = m.ClusterID == 0 && !m.IsSuspended() && (m.PendingClusterID == 0 || m.PendingClusterID == offered.ClusterID); hasJoined {
			m.ClusterID, m.PendingClusterID, m.JoinEpoch = offered.ClusterID, 0, offered.JoinEpoch
			m.InitialGroup, m.IsInitialReplicaPending = offered.InitialGroup, offered.InitialGroup != nil
		}
		return nil
	}, func(error) {
		if hasJoined {
			s.config.Logger.Info("joined cluster", "cluster_id", offered.ClusterID.String())
			s.openNetwork()
			s.createInitialReplica()
		}
		done()
	})
}

// bootstrap answers with the identity that the node ends up with.
func (s *Server) bootstrap(offered ClusterIdentity, respond func(reply)) {
	if offered.ClusterID == 0 || offered.InitialGroup == nil ||
		!slices.ContainsFunc(offered.InitialGroup.Replicas, func(r keyspace.Replica) bool { return r.NodeID == s.config.NodeID }) {
		respond(newErrorReply(fmt.Errorf("%w: the node at %s changed its identity during the initialization", ErrUnavailable, s.config.Network.LocalAddress())))
		return
	}
	s.join(offered, func() { respond(reply{Probe: ProbeReply{ClusterIdentity: s.getIdentity()}}) })
}

// createInitialReplica also runs at every start, since a crash may have come
// between the identity and the replica.
func (s *Server) createInitialReplica() {
	identity := s.getIdentity()
	if !identity.IsInitialReplicaPending {
		return
	}
	markCreated := func(m *ClusterIdentity) error {
		m.IsInitialReplicaPending = false
		return nil
	}
	s.createReplica(*identity.InitialGroup, func() {
		s.client.loop.Post(func() { s.updateIdentity(markCreated, func(error) {}) })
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
