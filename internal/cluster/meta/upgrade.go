package meta

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// maxTrackedGateways bounds upgrader.oldGateways.
const maxTrackedGateways = 1 << 12

// upgrader raises Versions. The leader decides and the command is unconditional, because
// replicas may disagree on nodeRecord.Version: one of version 1 has dropped that field.
type upgrader struct {
	// versions includes the proposals that have not applied.
	versions Versions
	// oldGateways holds the recent gateways that are older than this server.
	oldGateways map[keyspace.Address]gatewayContact
}

type gatewayContact struct {
	version keyspace.ClusterVersion
	heardAt time.Duration
}

// observeGateway records a gateway's directory request, which each sends once a second.
func (l *leader) observeGateway(address keyspace.Address, version keyspace.ClusterVersion) {
	gateways := l.upgrader.oldGateways
	if version >= l.server.client.config.Version {
		return
	}
	if len(gateways) == maxTrackedGateways {
		clear(gateways)
	}
	gateways[address] = gatewayContact{version: normalizeVersion(version), heardAt: l.runtime.Now()}
}

// advanceVersions proposes each stage whose condition holds.
func (l *leader) advanceVersions() {
	u, now := &l.upgrader, l.runtime.Now()
	supported, recorded := l.server.client.config.Version, u.versions.MinGateway
	for _, node := range l.state.Nodes {
		if !l.hasLeft(node) {
			supported, recorded = min(supported, node.Version), min(recorded, l.getSession(node.Address).recordedVersions.MinGateway)
		}
	}
	for _, s := range l.sessions {
		if node := s.proposedNode; node.ID != 0 && !l.isRegistered(node) {
			supported = min(supported, node.Version)
		}
	}
	next := Versions{Cluster: supported, Gateway: recorded}
	// A gateway that only restarts must not be refused, so it has as long to return as a server.
	maps.DeleteFunc(u.oldGateways, func(_ keyspace.Address, g gatewayContact) bool { return now-g.heardAt > l.config.DeadNodeDelay })
	if now-l.observingSince > l.config.DeadNodeDelay {
		next.MinGateway = u.versions.Cluster
		for _, gateway := range u.oldGateways {
			next.MinGateway = min(next.MinGateway, gateway.version)
		}
	}
	l.raiseVersions(next)
}

func (l *leader) raiseVersions(versions Versions) {
	current := l.upgrader.versions.normalize()
	if next := current.merge(versions); next != current {
		l.logger.Info("raising versions", "cluster", next.Cluster, "min_gateway", next.MinGateway, "gateway", next.Gateway)
		l.upgrader.versions = next
		l.propose(command{Versions: next})
	}
}

// isRegistered reports whether the registration of proposed has applied.
func (l *leader) isRegistered(proposed nodeRecord) bool {
	node := l.state.findNode(proposed.Address)
	return node != nil && node.ID == proposed.ID && node.Version == proposed.Version
}

// hasLeft reports that node is decommissioned and a member of no group, so its version does not matter.
func (l *leader) hasLeft(node nodeRecord) bool {
	hasMember := func(descriptor keyspace.Descriptor) bool {
		return slices.ContainsFunc(descriptor.Replicas, func(r keyspace.Replica) bool { return r.NodeID == node.ID })
	}
	return node.IsDecommissioning && !hasMember(l.group.Descriptor()) &&
		!slices.ContainsFunc(l.state.Shards, func(shard shardRecord) bool { return hasMember(shard.Descriptor) })
}

// UpgradeStatus says how far an upgrade is, and what it waits for.
type UpgradeStatus struct {
	// Versions has no zero field.
	Versions Versions
	// OldServers lists the servers that keep Versions.Cluster below the metadata leader's version.
	OldServers []keyspace.Address `json:",omitzero"`
	// OldGatewayCount counts the gateways that keep Versions.MinGateway below Versions.Cluster.
	OldGatewayCount int `json:",omitzero"`
	// UnconfirmedServers lists the servers that keep Versions.Gateway below Versions.MinGateway.
	UnconfirmedServers []keyspace.Address `json:",omitzero"`
}

func (l *leader) getUpgradeStatus() UpgradeStatus {
	versions := l.state.Versions.normalize()
	status := UpgradeStatus{Versions: versions}
	for _, node := range l.state.Nodes {
		switch {
		case l.hasLeft(node):
		case normalizeVersion(node.Version) < l.server.client.config.Version:
			status.OldServers = append(status.OldServers, node.Address)
		case versions.Gateway < versions.MinGateway && l.getSession(node.Address).recordedVersions.MinGateway < versions.MinGateway:
			status.UnconfirmedServers = append(status.UnconfirmedServers, node.Address)
		}
	}
	for _, gateway := range l.upgrader.oldGateways {
		if gateway.version < versions.Cluster && l.runtime.Now()-gateway.heardAt <= l.config.getLivenessTimeout() {
			status.OldGatewayCount++
		}
	}
	return status
}
