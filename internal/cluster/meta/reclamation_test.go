package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
)

// These entries have the encoding of release 09c3f79, without the replicas. An accepted loss has undone the split that created shard 3.
const (
	parentEntry         = `{"Shards":[{"ID":2,"Range":{"Start":0,"End":8},"Epoch":1,"Leader":"a","Term":2}]}`
	abandonedChildEntry = `{"Shards":[{"ID":3,"Range":{"Start":4,"End":8},"Epoch":9,"Leader":"b","Term":5}]}`
	acceptedLossEntry   = `{"Shards":[{"ID":2,"Range":{"Start":0,"End":8},"Epoch":2,"Leader":"a","Term":269126980,` +
		`"Reclaimed":{"Range":{"Start":0,"End":8},"Term":268435459}}]}`
	laterChildEntry = `{"Shards":[{"ID":4,"Range":{"Start":4,"End":8},"Epoch":3,"Leader":"a","Term":269126981}]}`
)

func TestStoredAcceptedLossKeepsAnAbandonedChildUnlisted(t *testing.T) {
	for name, entries := range map[string][]string{
		"child before the loss": {parentEntry, abandonedChildEntry, acceptedLossEntry, laterChildEntry},
		"child after the loss":  {parentEntry, acceptedLossEntry, abandonedChildEntry, laterChildEntry},
	} {
		for checkpointIndex := range entries {
			var s state
			for index, entry := range entries {
				decoded, err := decode[command]([]byte(entry))
				require.NoError(t, err)
				if s.apply(decoded); index == checkpointIndex {
					s, _, err = decodeCheckpoint(encodeCheckpoint(s, &tso.BatchRecords{}))
					require.NoError(t, err)
				}
			}
			var actual []keyspace.ShardID
			for _, shard := range s.Shards {
				actual = append(actual, shard.ID)
			}
			require.Equal(t, []keyspace.ShardID{2, 4}, actual, "%s, checkpoint after entry %d", name, checkpointIndex)
		}
	}
}
