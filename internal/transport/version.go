package transport

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/keyspace"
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

// requireVersion returns the version for the hello to the peer. A peer that continues
// after that hello supports it.
func (c *connection) requireVersion(isServer bool) keyspace.ClusterVersion {
	c.minVersion = &c.network.minClientVersion
	if isServer {
		c.minVersion = &c.network.minServerVersion
	}
	required := c.minVersion.load()
	c.peerVersion.store(required)
	return required
}

// checkVersion fails if the required version has passed the peer's since the handshake.
func (c *connection) checkVersion() error {
	if version, required := c.peerVersion.load(), c.minVersion.load(); version < required {
		return fmt.Errorf("%w: it supports version %d, but the cluster requires version %d; upgrade its binary", errProtocol, version, required)
	}
	return nil
}

func newVersionFrame() frame {
	return frame{channel: channelVersion, message: binary.LittleEndian.AppendUint16(nil, uint16(keyspace.LatestClusterVersion))}
}

func (c *connection) handleVersionFrame(message []byte) error {
	if len(message) != 2 {
		return fmt.Errorf("%w: its version has %d bytes, expected 2", errProtocol, len(message))
	}
	c.peerVersion.store(keyspace.ClusterVersion(binary.LittleEndian.Uint16(message)))
	return nil
}
