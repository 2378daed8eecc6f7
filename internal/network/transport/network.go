// Package transport carries messages between the processes of a cluster.
package transport

import (
	"math"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Channel selects the handler of a message.
type Channel uint8

// The channels, by owning package.
const (
	ChannelRaft           Channel = iota // replica: Raft messages
	ChannelReplicaControl                // replica: node heartbeats and the rejoin handshake
	ChannelSnapshot                      // replica: bulk data, on its own connection
	ChannelShardRequest                  // kv: router to shard
	ChannelShardReply                    // kv: shard to router
	ChannelOracleRequest                 // tso
	ChannelOracleReply                   // tso
	ChannelMetaRequest                   // meta
	ChannelMetaReply                     // meta
	ChannelMonitor                       // monitor: probes and relayed messages, from cluster version 2 on
	ChannelClockRequest                  // tso, from cluster version 2 on
	ChannelClockReply                    // tso
	ChannelCount
)

func (c Channel) isMetadata() bool { return c == ChannelMetaRequest || c == ChannelMetaReply }

// Handler receives a message and owns it from then on: it may keep it, or pass it to
// Network.Release. It is called concurrently and must not block: it normally posts to
// a loop. A reply sent to from reaches the sender even if that process has no listener.
type Handler func(from keyspace.Address, message []byte)

// Network sends messages without guarantees: any may be lost, delayed,
// reordered or duplicated, but none is altered. Its methods are safe for
// concurrent use.
type Network interface {
	Resolver
	ConnectionInspector
	// LocalAddress returns the address that peers see as the sender.
	LocalAddress() keyspace.Address
	// Send queues a copy of the concatenation of parts, so the caller may reuse them at once.
	// It never blocks, connects on demand, and drops the message if the peer's bounded queue
	// is full. Only a process whose LocalAddress is to receives it, which may be this one.
	Send(to keyspace.Address, channel Channel, parts ...[]byte)
	// Release lets a later message reuse the memory of one that a Handler has received. No slice
	// of message may be used afterwards; the simulated network overwrites it to reveal such a use.
	Release(message []byte)
	// SendToSeed is Send to whichever server seed leads to. seed may be another
	// spelling of a server's address, or one name for several servers.
	SendToSeed(seed keyspace.Address, channel Channel, message []byte)
	// Handle sets the handler of channel. Messages without one are dropped.
	Handle(channel Channel, handler Handler)
	// OnDisconnect adds a callback for a connection that broke or could not be
	// opened, but not for one closed because it was idle. It must not block.
	OnDisconnect(callback func(peer keyspace.Address))
	// SetClusterID makes this process and the peers that have another ID drop each
	// other's messages. Zero, the initial value, means unknown and matches every ID.
	// The metadata channels stay open: they check the ID themselves, and tell a
	// foreign node why it is refused. See also Isolated.
	SetClusterID(id uint64)
}

// Isolated is an argument of SetClusterID that matches no ID, not even itself. No cluster has it, since their IDs are odd.
const Isolated uint64 = math.MaxUint64 - 1

// IsDeliverable reports whether a message on channel passes between two processes with these cluster IDs.
func IsDeliverable(channel Channel, senderID, receiverID uint64) bool {
	return channel.isMetadata() || senderID != Isolated && receiverID != Isolated && !areDifferentClusters(senderID, receiverID)
}

func areDifferentClusters(a, b uint64) bool {
	return a != b && a != 0 && b != 0 && a != Isolated && b != Isolated
}
