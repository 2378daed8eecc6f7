package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// descriptorGroup is a replica.Group that has only a descriptor.
type descriptorGroup struct {
	replica.Group
	descriptor keyspace.Descriptor
}

func (g descriptorGroup) Descriptor() keyspace.Descriptor { return g.descriptor }

func TestStoppedDecommissioningNodeIsListedWhileItHasAMetadataReplica(t *testing.T) {
	node := NodeRecord{ID: 7, Address: "departing", IsDecommissioning: true}
	server := &Server{client: &Client{}}
	process := simenv.New(1, simenv.Config{}).AddHost("leader").Start()
	server.config.Network = process
	l := &leader{
		server: server, runtime: process, config: &Config{}, state: &state{Nodes: []NodeRecord{node}}, sessions: map[keyspace.Address]*session{node.Address: {}},
		group: descriptorGroup{descriptor: keyspace.Descriptor{Replicas: []keyspace.Replica{{ID: 1, NodeID: node.ID, Address: node.Address}}}},
	}
	directory := NewDirectory(l.getStatus())
	require.Equal(t, []recovery.Identity{{Address: node.Address, NodeID: node.ID}}, directory.Servers)
	require.Equal(t, []keyspace.NodeID{node.ID}, directory.Decommissioning)

	l.group = descriptorGroup{}
	require.Empty(t, l.getStatus().Nodes)
}
