package meta

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/directory"
)

func TestShardIDIsNotReusedAfterLostCommits(t *testing.T) {
	for name, testCase := range map[string]struct {
		term                        uint64
		inDirectory, hostedByServer keyspace.ShardID
		expected                    keyspace.ShardID
	}{
		"nothing was lost":                    {term: 3, inDirectory: 13, hostedByServer: 13, expected: 14},
		"a leader has reported a later shard": {term: 3, inDirectory: 20, hostedByServer: 13, expected: 21},
		"a follower holds a later shard":      {term: 3, inDirectory: 13, hostedByServer: 30, expected: 31},
		"no server has reported the shards":   {term: 1<<28 + 4, inDirectory: 13, hostedByServer: 13, expected: 1 << 28},
		"a restart has skipped terms":         {term: 1 << 20, inDirectory: 13, hostedByServer: 13, expected: 14},
	} {
		l := &leader{
			executor: executor{nextShardID: 14},
			state:    &state{Directory: directory.Directory{Shards: []directory.Record{{Route: keyspace.Route{Descriptor: keyspace.Descriptor{ID: testCase.inDirectory}}}}}},
			sessions: map[keyspace.Address]*session{"s1": {report: NodeReport{Replicas: []ReplicaReport{{ShardID: testCase.hostedByServer}}}}},
		}
		assert.Equal(t, testCase.expected, l.allocateShardID(testCase.term), name)
		assert.Equal(t, testCase.expected+1, l.allocateShardID(testCase.term), name)
	}
}
