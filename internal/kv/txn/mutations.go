package txn

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// inlineKeyCount is the size of a typical transaction, whose state then needs no
// allocation of its own.
const inlineKeyCount = 4

// mutations is a transaction's keys in the form in which they are sent. The primary has index 0.
type mutations struct {
	// bodies holds the result of kv.Mutation.AppendBody for each key.
	bodies     []byte
	keys       []keySummary
	inlineKeys [inlineKeyCount]keySummary
}

// keySummary is what routing and settling need of a mutation, so that they do not read its body.
type keySummary struct {
	position              keyspace.Position
	bodyEnd               uint32
	kind                  kv.MutationKind
	mayExhaust, isAwaited bool
	isOptional            bool
	// hasHadTurn is set once the transaction has passed the queue of the key's shard.
	hasHadTurn bool
	// mayBeReserved is set while an attempt may have a reserving lock on the key (S34).
	mayBeReserved bool
}

// measureBodies returns about the size that encode appends, and not less for a placement.
func measureBodies(requested []kv.Mutation) (size int) {
	const overhead = 16
	for i := range requested {
		size += overhead + len(requested[i].Key) + len(requested[i].Value) + len(requested[i].Expected)
	}
	return size + (len(requested)-1)*len(requested[0].Key)
}

// encode appends the bodies of requested to arena, whose new bytes it keeps.
func (m *mutations) encode(arena []byte, requested []kv.Mutation) (extended []byte) {
	start := len(arena)
	var primary []byte
	m.keys = slices.Grow(m.inlineKeys[:0], len(requested))[:len(requested)]
	for i := range requested {
		mutation, key := &requested[i], &m.keys[i]
		arena, primary = mutation.AppendBody(arena, primary), requested[0].Key
		key.position, key.bodyEnd = keyspace.GetPosition(mutation.Key), uint32(len(arena)-start)
		key.kind, key.mayExhaust, key.isAwaited = mutation.Kind, mutation.MayExhaust, mutation.IsAwaited
		key.isOptional = mutation.IsOptional
	}
	m.bodies = arena[start:len(arena):len(arena)]
	return arena
}

// prefetchBodies starts loading the bodies of a typical transaction.
func (m *mutations) prefetchBodies() {
	prefetch.Bytes(m.bodies)
	prefetch.Bytes(m.bodies[min(len(m.bodies), prefetch.MaxBytes):])
}

func (m *mutations) getBody(index int) []byte {
	if index == 0 {
		return m.bodies[:m.keys[0].bodyEnd]
	}
	return m.bodies[m.keys[index-1].bodyEnd:m.keys[index].bodyEnd]
}

func (m *mutations) getKey(index int) []byte { return kv.EncodedMutation(m.getBody(index)).GetKey() }

// getMutation returns a mutation without its Expected.
func (m *mutations) getMutation(index int) (mutation kv.Mutation) {
	kv.EncodedMutation(m.getBody(index)).Decode(&mutation)
	return mutation
}

// isSkipped reports whether status is a failure that the mutation's kv.Mutation.IsOptional allows.
func (m *mutations) isSkipped(index int, status kv.Status) bool {
	return m.keys[index].isOptional && (status == kv.StatusNotFound || status == kv.StatusOutOfBounds && m.getMutation(index).Delta < 0)
}
