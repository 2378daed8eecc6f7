package router

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// shard is what the router knows of one shard.
type shard struct {
	route keyspace.Route
	// leader is where commands go. It is empty while the router searches.
	leader keyspace.Address
	// term is the highest in which a leader has answered.
	term             uint64
	olderTermReplies olderTermReplies

	queue     []kv.RequestID
	isPending bool
	sentCount int
	// commits is the list that has not been sent, or nil. The last one had commitListSize bytes.
	commits        *commitList
	commitListSize int

	// heardAt is when the leader last answered, or when an answer became due.
	heardAt       time.Duration
	probedAt      time.Duration
	probeInterval time.Duration
	// window is suspect from a failure or a silence until a leader answers.
	window flow.Window
	// neededAt is when a caller last found the shard suspect.
	neededAt time.Duration
}

// shardTable is the router's copy of the directory. It creates a shard's state
// on first use, because a server's router uses few of a large cluster's shards.
type shardTable struct {
	routes    []keyspace.Route
	version   uint64
	ends      []keyspace.Position
	byRoute   []*shard
	shardByID map[keyspace.ShardID]*shard
	// shards lists shardByID in a deterministic order.
	shards []*shard
}

// findShard returns the shard that holds position, or nil if none is known.
func (r *Router) findShard(position keyspace.Position) *shard {
	index, _ := slices.BinarySearch(r.ends, position+1)
	if index == len(r.ends) {
		return nil
	}
	found := r.byRoute[index]
	if found == nil {
		found = r.attachShard(index)
	}
	if position < found.route.Range.Start {
		return nil
	}
	return found
}

func (r *Router) attachShard(index int) *shard {
	route := r.routes[index]
	attached := r.shardByID[route.ID]
	if attached == nil {
		attached = &shard{leader: route.Leader, window: flow.Window{Floor: flow.ShardFloor}}
		if r.shardByID == nil {
			r.shardByID = map[keyspace.ShardID]*shard{}
		}
		r.shardByID[route.ID], r.shards = attached, append(r.shards, attached)
	}
	attached.route, r.byRoute[index] = route, attached
	return attached
}

// updateRoutes adopts the directory's current routes.
func (r *Router) updateRoutes() {
	routes, version := r.config.Directory.GetRoutes()
	if version == r.version && len(routes) == len(r.routes) {
		return
	}
	r.routes, r.version = routes, version
	r.ends, r.byRoute = make([]keyspace.Position, len(routes)), make([]*shard, len(routes))
	isListed := make(map[keyspace.ShardID]bool, len(r.shards))
	for i := range routes {
		r.ends[i] = routes[i].Range.End
		if r.shardByID[routes[i].ID] != nil {
			isListed[routes[i].ID] = true
			r.attachShard(i)
		}
	}
	for _, known := range r.shards {
		if !isListed[known.route.ID] {
			// An accepted loss may have given up the shard, which must get no command if it returns.
			r.requeue(known)
		}
	}
}
