package router

import (
	"math/bits"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// shard is what the router knows of one shard.
type shard struct {
	route keyspace.Route
	// leader is where commands go. It is empty while the router searches.
	leader keyspace.Address
	// term is the highest in which a leader has answered.
	term             uint64
	olderTermReplies olderTermReplies

	commandQueue
	slots       slotCursor
	isPending   bool
	sentCount   int
	commitLists openCommitLists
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
	routes  []keyspace.Route
	version uint64
	ends    []keyspace.Position
	// firstIndexes has the first route that ends above position>>shift<<shift, so that routing needs no search.
	firstIndexes []int32
	shift        uint8
	byRoute      []*shard
	shardByID    map[keyspace.ShardID]*shard
	// shards lists shardByID in a deterministic order.
	shards []*shard
}

// findShard returns the shard that holds position, or nil if none is known.
func (r *Router) findShard(position keyspace.Position) *shard {
	bucket := uint64(position) >> (r.shift % 64)
	if bucket >= uint64(len(r.firstIndexes)) {
		return nil
	}
	index := int(r.firstIndexes[bucket])
	for index < len(r.ends) && r.ends[index] <= position {
		index++
	}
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
	r.indexRoutes()
	for _, known := range r.shards {
		if !isListed[known.route.ID] {
			// An accepted loss may have given up the shard, which must get no command if it returns.
			r.requeue(known)
		}
	}
}

// indexRoutes divides the positions into several times as many equal buckets as there are routes.
func (t *shardTable) indexRoutes() {
	const bucketsPerRouteBits = 4
	if t.firstIndexes = nil; len(t.ends) == 0 {
		return
	}
	last := uint64(t.ends[len(t.ends)-1] - 1)
	t.shift = uint8(max(bits.Len64(last)-bits.Len(uint(len(t.ends)))-bucketsPerRouteBits, 0))
	t.firstIndexes = make([]int32, last>>t.shift+1)
	index := 0
	for bucket := range t.firstIndexes {
		for t.ends[index] <= keyspace.Position(bucket)<<t.shift {
			index++
		}
		t.firstIndexes[bucket] = int32(index)
	}
}

// FindRoute returns the shard that holds position, with the leader that its commands go to. It is zero if none is known.
func (r *Router) FindRoute(position keyspace.Position) keyspace.Route {
	target := r.findShard(position)
	if target == nil {
		return keyspace.Route{}
	}
	return keyspace.Route{Descriptor: target.route.Descriptor, Leader: target.leader}
}
