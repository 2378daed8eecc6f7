package meta

import "fmt"

// checkReplicaCluster fails if the directory has not joined, and holds replicas of another cluster than id.
func (s *Server) checkReplicaCluster(id ClusterID) error {
	if pending := s.getMembership().PendingClusterID; pending != 0 && pending != id && len(s.host.GetReplicas()) > 0 {
		return fmt.Errorf("%w: %s holds replicas of cluster %s, and cannot join cluster %s; correct its --join", ErrWrongCluster, s.config.Network.LocalAddress(), pending, id)
	}
	return nil
}

// handleRecoveryRequest first records the sender's cluster in a directory that has not joined,
// since the answer to a survey lets that cluster create replicas here. It runs on the client's loop.
func (s *Server) handleRecoveryRequest(r request, respond func(reply)) {
	isRecorded := func() bool {
		membership := s.getMembership()
		return r.ClusterID == 0 || r.ClusterID == membership.ClusterID || r.ClusterID == membership.PendingClusterID
	}
	if isRecorded() {
		s.handleRecovery(*r.Recovery, respond)
		return
	}
	s.enqueueIdentityUpdate(func(finish func()) {
		proceed := func() {
			s.handleRecovery(*r.Recovery, respond)
			finish()
		}
		if isRecorded() {
			proceed()
			return
		}
		err := s.checkReplicaCluster(r.ClusterID)
		if selected := s.client.locator.getHint().ClusterID; selected != 0 && selected != r.ClusterID {
			err = s.newWrongClusterError(selected, r.ClusterID)
		}
		if err != nil {
			respond(newErrorReply(err))
			finish()
			return
		}
		// From here on, a cluster that has surveyed the server earlier can create no replica.
		s.config.Network.SetClusterID(uint64(r.ClusterID))
		s.saveMembership(Membership{PendingClusterID: r.ClusterID}, proceed)
	})
}

func (s *Server) newWrongClusterError(own, requested ClusterID) error {
	return fmt.Errorf("%w: %s belongs to cluster %s, not %s", ErrWrongCluster, s.config.Network.LocalAddress(), own, requested)
}
