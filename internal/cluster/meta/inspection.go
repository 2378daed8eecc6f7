package meta

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Inspection is a server's present state. A heartbeat's may be seconds old.
type Inspection struct {
	NodeID keyspace.NodeID
	// UnreadyReason is the body of a failing /readyz.
	UnreadyReason string `json:",omitzero"`
	Report        NodeReport
	// SlowPeers is the result of monitor.Monitor.ListSlowPeers.
	SlowPeers []keyspace.Address `json:",omitzero"`
}

// FindLeadership returns nil unless the node leads shard.
func (r NodeReport) FindLeadership(shard keyspace.ShardID) *LeadershipReport {
	if index := slices.IndexFunc(r.Replicas, func(hosted ReplicaReport) bool { return hosted.ShardID == shard }); index >= 0 {
		return r.Replicas[index].Leadership
	}
	return nil
}

func (s *Server) inspect() Inspection {
	for _, hosted := range s.host.GetReplicas() {
		s.config.Monitor.Watch(keyspace.ListAddresses(hosted.Descriptor.Replicas))
	}
	inspected := Inspection{NodeID: s.config.NodeID, Report: s.agent.buildReport(), SlowPeers: s.config.Monitor.ListSlowPeers()}
	if err := s.CheckReady(); err != nil {
		inspected.UnreadyReason = err.Error()
	}
	return inspected
}
