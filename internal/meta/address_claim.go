package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/transport"
)

// announcedToSeed is reply.AnnouncedTo for an address of a node's --join. Node IDs are odd.
const announcedToSeed keyspace.NodeID = 2

// addressClaim records that a cluster lists a server's address as one of its nodes, or an empty server's as
// a seed, although the server's directory does not belong to it. It lasts until the process exits.
type addressClaim struct {
	ClusterID ClusterID
	Sender    keyspace.Address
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
	// Another cluster's node with a wrong --join exits by itself (verifyCluster).
	if claiming == own || own != 0 && announcement.AnnouncedTo == announcedToSeed {
		return
	}
	if own != 0 && s.getClaim().ClusterID == 0 {
		s.config.Logger.Warn("another cluster lists this server's address as one of its nodes; check --join and --data-dir, or decommission the address there",
			"cluster_id", own.String(), "other_cluster_id", claiming.String(), "sender", from)
	}
	s.claim.Store(&addressClaim{ClusterID: claiming, Sender: from})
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

// checkClaim fails for the only server of a cluster if another cluster claims its address. An
// initialization on a replaced disk leaves that state if no other server could reach it at the
// time, and the gateways that join through the address would then answer from the wrong cluster.
func (s *Server) checkClaim() error {
	claim := s.getClaim()
	if claim.ClusterID == 0 {
		return nil
	}
	address, hint := s.config.Network.LocalAddress(), s.client.locator.getHint()
	if hint.Leader != address || len(hint.Members) > 1 {
		return nil
	}
	return fmt.Errorf("%w: %s is the only server of cluster %s, and serves nothing because %s lists it as a node of cluster %s; "+
		"if `jorvik init` was repeated on a replaced disk, restart the server on an empty --data-dir; otherwise decommission the address in cluster %[5]s, and restart the server",
		ErrWrongCluster, address, hint.ClusterID, claim.Sender, claim.ClusterID)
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
