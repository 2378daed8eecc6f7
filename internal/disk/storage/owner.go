package storage

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// Owner is the replica that a store belongs to. A node ID is random and belongs
// to one cluster, so it identifies the cluster too.
type Owner struct {
	Node    keyspace.NodeID
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
}

func (o Owner) String() string {
	return fmt.Sprintf("replica %d of shard %d on node %d", o.Replica, o.Shard, o.Node)
}

func appendOwner(buffer []byte, owner Owner) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, owner.Node), owner.Shard), owner.Replica)
}

func readOwner(reader *wire.Reader) Owner {
	return Owner{Node: keyspace.NodeID(reader.Uint64()), Shard: keyspace.ShardID(reader.Uint64()), Replica: keyspace.ReplicaID(reader.Uint64())}
}

// checkOwner compares the owner that the file at path names with the expected one.
func checkOwner(path string, actual, expected Owner) error {
	if actual != expected {
		return fmt.Errorf("%w: %s belongs to %v, expected %v", ErrCorrupt, path, actual, expected)
	}
	return nil
}
