package transport

import (
	"fmt"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A hello names the version that its sender requires, and a receiver that does not support
// it ends the connection and logs why. Commit 71cff9e does so too, so the reason reaches the
// log of the process that must be upgraded. See journal/cluster-version.md.

// VersionFilter is a Network whose peers may run another binary.
type VersionFilter interface {
	// SetMinVersions refuses the servers and the other processes below these versions,
	// on open connections too.
	SetMinVersions(server, client keyspace.ClusterVersion)
}

type atomicVersion struct{ value atomic.Uint32 }

func (v *atomicVersion) load() keyspace.ClusterVersion {
	return max(keyspace.ClusterVersion(v.value.Load()), keyspace.ClusterVersion1)
}

func (v *atomicVersion) store(version keyspace.ClusterVersion) { v.value.Store(uint32(version)) }

// SetMinVersions implements VersionFilter.
func (t *TCP) SetMinVersions(server, client keyspace.ClusterVersion) {
	t.minServerVersion.store(server)
	t.minClientVersion.store(client)
}

// requireVersion returns the version for the hello to the peer.
func (c *connection) requireVersion(isServer bool) keyspace.ClusterVersion {
	c.minVersion = &c.network.minClientVersion
	if isServer {
		c.minVersion = &c.network.minServerVersion
	}
	return c.minVersion.load()
}

// checkVersion fails if the peer's version is below the required one, which may rise at any time.
func (c *connection) checkVersion() error {
	if required := c.minVersion.load(); c.peerVersion < required {
		return fmt.Errorf("%w: it supports version %d, but the cluster requires version %d; upgrade its binary", errProtocol, c.peerVersion, required)
	}
	return nil
}
