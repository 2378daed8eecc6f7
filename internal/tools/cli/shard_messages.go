package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// shardMessages merges the shards that have the same message, in the order of the messages' first use.
type shardMessages struct {
	messages []string
	shards   map[string][]string
}

func (m *shardMessages) add(shard keyspace.ShardID, message string) {
	if m.shards == nil {
		m.shards = map[string][]string{}
	}
	if m.shards[message] == nil {
		m.messages = append(m.messages, message)
	}
	m.shards[message] = append(m.shards[message], formatShard(shard))
}

func (m *shardMessages) write(writer io.Writer) {
	for _, message := range m.messages {
		noun := "shard"
		if len(m.shards[message]) > 1 {
			noun = "shards"
		}
		fmt.Fprintf(writer, "%s %s: %s\n", noun, strings.Join(m.shards[message], ", "), message)
	}
}

func formatShard(shard keyspace.ShardID) string {
	if shard == keyspace.MetaShardID {
		return fmt.Sprint(shard, " (metadata)")
	}
	return fmt.Sprint(shard)
}

func formatAddresses(addresses []keyspace.Address) string {
	var texts []string
	for _, address := range addresses {
		texts = append(texts, string(address))
	}
	return strings.Join(texts, ", ")
}
