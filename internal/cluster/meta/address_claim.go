package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

// announcedToSeed is reply.AnnouncedTo for an address of a node's --join. Node IDs are odd.
const announcedToSeed keyspace.NodeID = 2

// claimExpiryHeartbeats is the lifetime of an expiringClaim, in heartbeat intervals.
const claimExpiryHeartbeats = 5

// addressClaim records that a cluster lists a server's address as one of its nodes, or an empty server's as
// a seed, although the server's directory does not belong to it. It lasts until an operator deletes ClaimFile.
type addressClaim struct {
	ClusterID ClusterID
	Sender    keyspace.Address
}

// expiringClaim is a claim that ends unless it is repeated.
type expiringClaim struct {
	addressClaim
	// expiresAt is zero until the leader has denied a claim on the cluster.
	expiresAt time.Duration
}

func (s *Server) newExpiringClaim(claim addressClaim) *expiringClaim {
	return &expiringClaim{claim, s.config.Runtime.Now() + claimExpiryHeartbeats*s.config.HeartbeatInterval}
}

// handleAnnouncement runs on the client's loop.
func (s *Server) handleAnnouncement(from keyspace.Address, announcement reply) {
	own, claiming := s.getMembership().ClusterID, announcement.Hint.ClusterID
	switch {
	case s.client.locator.getHint().ClusterID != 0:
		s.client.locator.observe(announcement.Hint)
	case s.isAnnouncementCredible(announcement) && s.checkReplicaCluster(claiming) == nil:
		s.client.locator.adoptCluster(announcement.Hint)
	default:
		s.client.selectCluster()
	}
	if claiming == own {
		return
	}
	if own != 0 && announcement.AnnouncedTo == announcedToSeed {
		// It expires, because another cluster's node with a wrong --join exits by itself (verifyCluster).
		s.seedClaim.Store(s.newExpiringClaim(addressClaim{ClusterID: claiming, Sender: from}))
		return
	}
	if own != 0 && s.getClaim().ClusterID == 0 {
		s.config.Logger.Warn("another cluster lists this server's address as one of its nodes; check --join and --data-dir, or decommission the address there",
			"cluster_id", own.String(), "other_cluster_id", claiming.String(), "sender", from)
	}
	claim := addressClaim{ClusterID: claiming, Sender: from}
	if s.claim.Store(&claim); s.checkOnlyServerClaim() != nil {
		// After a restart, that check passes until the server leads the metadata group.
		s.clusterClaim.Store(&expiringClaim{addressClaim: claim})
	}
	if s.client.locator.getHint().ClusterID != claiming {
		s.recordClaims()
	}
}

// findMajorityClaim returns the claim of a cluster on more than half of servers,
// and the claimed addresses. Without one it returns zero values.
func findMajorityClaim(servers []probeReply) (addressClaim, []keyspace.Address) {
	claimed := map[ClusterID][]keyspace.Address{}
	for _, server := range servers {
		id := server.Claim.ClusterID
		if claimed[id] = append(claimed[id], server.Node.Address); id != 0 && 2*len(claimed[id]) > len(servers) {
			return server.Claim, claimed[id]
		}
	}
	return addressClaim{}, nil
}

// getClaim returns the last claim, or zero if there is none or the server has joined that cluster since.
func (s *Server) getClaim() addressClaim {
	if claim := s.claim.Load(); claim != nil && claim.ClusterID != s.getMembership().ClusterID {
		return *claim
	}
	return addressClaim{}
}

// getProbedClaim is getClaim, or else the claim of a cluster whose nodes join through this server.
func (s *Server) getProbedClaim() addressClaim {
	claim := s.getClaim()
	if seedClaim := s.seedClaim.Load(); claim.ClusterID == 0 && seedClaim != nil && s.config.Runtime.Now() < seedClaim.expiresAt {
		return seedClaim.addressClaim
	}
	return claim
}

// findClusterClaim returns the claim of another cluster on most nodes, or zero. A node also counts if
// most of its --join is claimed, as in a cluster that would not have been created had the claim come in time.
func (l *leader) findClusterClaim() addressClaim {
	var nodes []probeReply
	for _, node := range l.state.Nodes {
		if node.IsDecommissioning {
			continue
		}
		var report probeReply
		if s := l.sessions[node.Address]; s != nil {
			report.Claim = cmp.Or(s.report.Claim, l.findSeedClaim(s.report.Seeds))
		}
		nodes = append(nodes, report)
	}
	claim, _ := findMajorityClaim(nodes)
	return claim
}

func (l *leader) findSeedClaim(seeds []keyspace.Address) addressClaim {
	servers := make([]probeReply, len(seeds))
	for i, seed := range seeds {
		if s := l.sessions[seed]; s != nil {
			servers[i].Claim = s.report.Claim
		}
	}
	claim, _ := findMajorityClaim(servers)
	return claim
}

// observeClusterClaim takes the leader's result of findClusterClaim. A new leader lacks the reports at first.
func (s *Server) observeClusterClaim(claim addressClaim) {
	switch former := s.clusterClaim.Load(); {
	case claim.ClusterID != 0:
		if s.clusterClaim.Store(&expiringClaim{addressClaim: claim}); former == nil {
			s.config.Logger.Error("this server has stopped serving", "error", s.CheckClaim())
		}
	case former == nil:
	case former.expiresAt == 0:
		s.clusterClaim.Store(s.newExpiringClaim(former.addressClaim))
	case s.config.Runtime.Now() >= former.expiresAt:
		s.clusterClaim.Store(nil)
	}
	s.recordClaims()
}

// CheckClaim fails if another cluster claims the addresses of most nodes of this server's cluster. An
// initialization on a replaced disk leaves that state if no other server could reach it at the
// time, and the gateways that join through the address would then answer from the wrong cluster.
func (s *Server) CheckClaim() error {
	if err := s.checkOnlyServerClaim(); err != nil {
		return err
	}
	if claim := s.clusterClaim.Load(); claim != nil {
		return fmt.Errorf("%w: cluster %s serves nothing because %s lists most of its servers, or of those in their --join, as nodes of cluster %s; "+
			"if `jorvik init` was repeated on replaced disks, stop all its servers and then start them on an empty --data-dir; otherwise decommission their addresses in cluster %[4]s if that still runs, %[5]s",
			ErrWrongCluster, s.getMembership().ClusterID, claim.Sender, claim.ClusterID, endClaimRemedy)
	}
	return nil
}

// checkOnlyServerClaim needs no heartbeat, because the server is its cluster's only node.
func (s *Server) checkOnlyServerClaim() error {
	claim := s.getClaim()
	if claim.ClusterID == 0 {
		return nil
	}
	address, hint := s.config.Network.LocalAddress(), s.client.locator.getHint()
	if hint.Leader != address || len(hint.Members) > 1 {
		return nil
	}
	return fmt.Errorf("%w: %s is the only server of cluster %s, and serves nothing because %s lists it as a node of cluster %s; "+
		"if `jorvik init` was repeated on a replaced disk, restart the server on an empty --data-dir; otherwise decommission the address in cluster %[5]s if that still runs, stop the server, delete %[6]s in its data directory, and start it",
		ErrWrongCluster, address, hint.ClusterID, claim.Sender, claim.ClusterID, ClaimFile)
}

// announceToMember sends an announcement to address if it shares a group with this server, and reports whether it does.
func (s *Server) announceToMember(address keyspace.Address) bool {
	for _, status := range s.host.GetReplicas() {
		members := status.Descriptor.Replicas
		if index := slices.IndexFunc(members, func(r keyspace.Replica) bool { return r.Address == address }); index >= 0 {
			s.config.Network.Send(address, transport.ChannelMetaReply, encode(reply{Hint: s.client.locator.getHint(), AnnouncedTo: members[index].NodeID}))
			return true
		}
	}
	return false
}
