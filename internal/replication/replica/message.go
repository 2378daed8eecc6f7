package replica

import (
	"encoding/binary"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/replication/codec"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

type messageKind uint8

const (
	kindHeartbeat         messageKind = peer.KindHeartbeat + iota // leaderClaims; the only kind between nodes, which has no route
	kindRaft                                                      // raftpb.Message
	kindRejoinRequest                                             // the sequence of a round of requests (S15)
	kindMembershipRequest                                         // no body: the recipient of a message is absent or stopped
	kindGone                                                      // membership: the replica was removed or is lost
	kindMembership                                                // membership: creates or removes the recipient
	kindChunk                                                     // snapshot.Chunk
	kindChunkAck                                                  // snapshot.Ack
	kindRejoinResponse                                            // recovery.RejoinResponse
	kindSplitChild                                                // membership: the first of a child that the recipient has yet to create, from its parent or from itself
	kindLogRequest                                                // recovery.LogChunk without entries
	kindLogChunk                                                  // recovery.LogChunk
	kindDamageReport                                              // no body: scrubbing has found damage in the sender's store
	kindClientCommit                                              // an entry that the sender has stored and lacks
)

func (k messageKind) getChannel() transport.Channel {
	switch k {
	case kindRaft:
		return transport.ChannelRaft
	case kindChunk, kindLogChunk:
		return transport.ChannelSnapshot
	default:
		return transport.ChannelReplicaControl
	}
}

// maxEnvelopeSize covers the session's header, the kind and the route.
const maxEnvelopeSize = peer.HeaderSize + 1 + 3*binary.MaxVarintLen64

// route names the two replicas of a message.
type route struct {
	shard    keyspace.ShardID
	from, to keyspace.ReplicaID
}

func (r route) reverse() route { return route{r.shard, r.to, r.from} }

func appendRoute(buffer []byte, r route) []byte {
	return codec.AppendUvarints(buffer, uint64(r.shard), uint64(r.from), uint64(r.to))
}

func readRoute(reader *wire.Reader) route {
	return route{keyspace.ShardID(reader.Uvarint()), keyspace.ReplicaID(reader.Uvarint()), keyspace.ReplicaID(reader.Uvarint())}
}

// newMessage returns a message with a blank session header and capacity for its body.
func newMessage(kind messageKind, r route, bodySize int) []byte {
	return appendEnvelope(make([]byte, 0, maxEnvelopeSize+bodySize), kind, r)
}

func appendEnvelope(buffer []byte, kind messageKind, r route) []byte {
	return appendRoute(append(append(buffer, make([]byte, peer.HeaderSize)...), byte(kind)), r)
}

// envelope is a received message whose body is not yet decoded.
type envelope struct {
	peer.Header
	kind messageKind
	route
	body    []byte
	address keyspace.Address
}

func readEnvelope(reader *wire.Reader) envelope {
	e := envelope{Header: peer.ReadHeader(reader), kind: messageKind(reader.Byte())}
	if e.kind != kindHeartbeat {
		e.route = readRoute(reader)
	}
	e.body = reader.Rest()
	return e
}

func (e envelope) getSender() keyspace.Replica {
	return keyspace.Replica{ID: e.from, NodeID: e.FromNode, Address: e.address}
}

// leaderClaim stands in for the Raft heartbeat of one group.
type leaderClaim struct {
	route
	term, commitIndex uint64
	// retainedIndex is the index after which some member still needs the log.
	retainedIndex uint64
}

func appendClaim(buffer []byte, c leaderClaim) []byte {
	return codec.AppendUvarints(appendRoute(buffer, c.route), c.term, c.commitIndex, c.retainedIndex)
}

// readClaims reads the payload of a heartbeat.
func readClaims(reader *wire.Reader) (claims []leaderClaim) {
	for reader.Len() > 0 {
		claims = append(claims, leaderClaim{readRoute(reader), reader.Uvarint(), reader.Uvarint(), reader.Uvarint()})
	}
	return claims
}
