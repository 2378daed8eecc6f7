package sim

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/reconfig"
)

// The planner splits and moves when sizes and the node count ask for it, which is
// mostly between bursts. These faults do the same in the middle of one.

// The metadata group allocates IDs above the highest that it has seen, so
// injected ones descend, and leave room for those.
const (
	firstInjectedShardID = 10_000_000
	injectedShardIDStep  = 1000
)

// splitShard splits some shards, at a hot key if they have one.
func (f *injector) splitShard() {
	for _, leader := range f.findLeaders() {
		keys := leader.Descriptor.Range
		if keys.End-keys.Start < 2 || !f.DrawBool(0.3) {
			continue
		}
		position := schema.GetStockPosition(f.workload.drawItemID()) + drawElement[keyspace.Position](f.Random(), 0, 1)
		if position <= keys.Start || position >= keys.End {
			position = keys.Start + 1 + keyspace.Position(f.Random().Uint64N(uint64(keys.End-keys.Start-1)))
		}
		f.requestSplit(leader, position, ignoreDescriptor)
	}
	f.workload.startBurst()
}

func (f *injector) requestSplitAt(position keyspace.Position, onSuccess func(keyspace.Descriptor)) {
	for _, leader := range f.findLeaders() {
		if keys := leader.Descriptor.Range; keys.Contains(position) && position > keys.Start {
			f.requestSplit(leader, position, onSuccess)
		}
	}
}

func (f *injector) requestSplit(leader leadership, position keyspace.Position, onSuccess func(keyspace.Descriptor)) {
	f.splitCount++
	childID := keyspace.ShardID(firstInjectedShardID - f.splitCount*injectedShardIDStep)
	f.logFault("split", "shard", leader.Descriptor.ID, "child", childID, "position", position)
	leader.requestChange(reconfig.Change{Kind: reconfig.Split, SplitPosition: position, ChildID: childID}, onSuccess)
}

// moveReplica adds a voter to some shards, and gives it the leadership so that the
// checker sees its data. At an odd epoch it replaces a voter. Otherwise the planner removes a surplus one.
func (f *injector) moveReplica() {
	target := drawElement(f.Random(), f.servers...)
	if target.Process() == nil {
		return
	}
	for _, leader := range f.findLeaders() {
		if f.DrawBool(0.5) {
			f.logFault("move", "shard", leader.Descriptor.ID, "to", target.Address())
			promotion := []reconfig.ChangeKind{reconfig.Promote, reconfig.Replace}[leader.Descriptor.Epoch%2]
			f.applyChanges(leader, target, reconfig.AddLearner, promotion, reconfig.TransferLeadership)
		}
	}
	f.workload.startBurst()
}

// applyChanges requests one change of target's membership after another, until one fails.
func (f *injector) applyChanges(leader leadership, target *server, kinds ...reconfig.ChangeKind) {
	if len(kinds) == 0 || leader.server.Process() == nil {
		return
	}
	change := reconfig.Change{Kind: kinds[0], NodeID: target.node.ID(), Address: target.Address()}
	if followers := leader.Descriptor.ListVotersExcept(leader.ReplicaID); change.Kind == reconfig.Replace && len(followers) > 0 {
		change.ReplacedNodeID = followers[0].NodeID
	}
	leader.requestChange(change, func(descriptor keyspace.Descriptor) {
		leader.Descriptor = descriptor
		f.runWhileActive(f.DrawDuration(0, 40*time.Millisecond), func() { f.applyChanges(leader, target, kinds[1:]...) })
	})
}
