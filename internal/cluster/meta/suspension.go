package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// This is a server's part of S32. A command first suspends every server under a new ID, and then switches each to it.

// SuspendRequest gives a server NewID, if it is still as the command's survey has found it.
type SuspendRequest struct {
	// FormerID is the command's --cluster-id.
	FormerID, NewID ClusterID
	SurveyedID      ClusterID
	Incarnation     uint64
}

// ReplacedClusterError is an ErrClusterReplaced with the server that shows it.
type ReplacedClusterError struct {
	Address         keyspace.Address
	FormerID, NewID ClusterID
}

func (e *ReplacedClusterError) Error() string {
	return fmt.Sprintf("%v: `declare-lost --accept-loss` has moved %s from cluster ID %s to %s", ErrWrongCluster, e.Address, e.FormerID, e.NewID)
}

func (e *ReplacedClusterError) Unwrap() error { return ErrClusterReplaced }

// IsSuspended reports whether an accepted loss has suspended the server, and has yet to switch it.
func (m ClusterIdentity) IsSuspended() bool { return m.FormerClusterID != 0 }

// IsSelectedBy reports whether a command for cluster id may suspend the server. A suspended one
// has run under none of the IDs after its former one, so each of those selects it too.
func (m ClusterIdentity) IsSelectedBy(id ClusterID) bool {
	formerIndex := slices.Index(m.EarlierClusterIDs, m.FormerClusterID)
	return id != 0 && (id == m.GetID() || formerIndex >= 0 && slices.Contains(m.EarlierClusterIDs[formerIndex:], id))
}

func (m ClusterIdentity) describeSuspension() string {
	return fmt.Sprintf("suspended by `jorvik node declare-lost --accept-loss`; if that command has ended, repeat it with --cluster-id %s", m.FormerClusterID)
}

// handleLossSurvey adds what a later SuspendRequest must match to the answer of a survey.
func (s *Server) handleLossSurvey(survey *recovery.SurveyRequest, respond func(reply)) {
	surveyed := ProbeReply{ClusterIdentity: s.getIdentity(), Incarnation: s.agent.incarnation}
	s.handleRecovery(recovery.Request{Survey: survey}, func(answer reply) {
		answer.Probe = surveyed
		respond(answer)
	})
}

// suspend ends the server's other messages, and then durably gives it r.NewID.
func (s *Server) suspend(r SuspendRequest, respond func(reply)) {
	s.updateIdentity(func(m *ClusterIdentity) error {
		switch {
		case m.GetID() == r.NewID:
			return nil
		case r.Incarnation != s.agent.incarnation || r.SurveyedID != m.GetID() || !m.IsSelectedBy(r.FormerID) || s.isRestarting:
			return fmt.Errorf("%w: %s has restarted, or another command has changed its cluster ID", ErrRefused, s.config.Network.LocalAddress())
		}
		s.client.locator.suspend()
		s.config.Logger.Warn("suspended for an accepted loss", "cluster_id", r.NewID.String(), "former_cluster_id", r.FormerID.String())
		m.FormerClusterID, m.EarlierClusterIDs = r.FormerID, append(slices.Clip(m.EarlierClusterIDs), m.GetID())
		if m.ClusterID != 0 {
			m.ClusterID = r.NewID
		} else {
			m.PendingClusterID = r.NewID
		}
		return nil
	}, func(err error) { respond(newErrorReply(err)) })
}

// switchCluster ends the suspension under id. The server then restarts, and only its next process answers.
func (s *Server) switchCluster(id ClusterID, respond func(reply)) {
	s.updateIdentity(func(m *ClusterIdentity) error {
		if m.GetID() != id {
			return fmt.Errorf("%w: %s has cluster ID %s from another command, or another disk", ErrRefused, s.config.Network.LocalAddress(), m.GetID())
		}
		s.isRestarting = s.isRestarting || m.IsSuspended()
		m.FormerClusterID = 0
		return nil
	}, func(err error) {
		if s.isRestarting {
			s.config.OnFatal(ErrRestart)
		} else {
			respond(newErrorReply(err))
		}
	})
}
