package storage

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/keyspace"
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
