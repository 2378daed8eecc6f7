package meta

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
)

func TestDirectoryRefusesLeadersOfAnotherHistory(t *testing.T) {
	describeShard := func(id keyspace.ShardID, epoch uint64, voterCount int) keyspace.Descriptor {
		return keyspace.Descriptor{ID: id, Range: keyspace.Range{End: 8}, Epoch: epoch, Replicas: make([]keyspace.Replica, voterCount)}
	}
	s := &state{Directory: directory.Directory{Shards: []directory.Record{{Route: keyspace.Route{Descriptor: describeShard(2, 5, 3)}, Term: 3}}}}
	assert.True(t, s.MayFollow(describeShard(2, 5, 3)), "the next leader")
	assert.True(t, s.MayFollow(describeShard(2, 6, 2)), "a demotion")
	assert.True(t, s.MayFollow(describeShard(3, 6, 3)), "a child")
	assert.False(t, s.MayFollow(describeShard(2, 4, 3)), "an obsolete membership")
	assert.False(t, s.MayFollow(describeShard(2, 9, 1)), "a copy of the only server that has split by itself")
	assert.False(t, s.MayFollow(describeShard(3, 9, 1)), "the child of that copy")
}
