package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// R1 allows one faulty disk at a time among a shard's present and former members.
// This file decides when a disk stops being faulty, so that the next fault can follow at once.

// accountingInterval is the mean delay between the end of a fault and the start of a deferred one.
const accountingInterval = 10 * time.Millisecond

var pathDeferredFault = coverage.NewPath("sim_disk_fault_after_repair")

// diskFault is the state of a faulty disk.
type diskFault struct {
	// unawareProcess was running when its disk was damaged, so only its successor is sure to notice.
	unawareProcess *simenv.Process
	// replicas were on the disk. Each must catch up or be deleted.
	replicas []storeID
	// isRepaired holds the shards for which the disk no longer counts.
	isRepaired map[*shardHistory]bool
	// isOldCopy marks an earlier state of the disk, as opposed to an empty, damaged or declared one.
	isOldCopy bool
}

// deferredFault waits until R1 allows a fault on its server.
type deferredFault struct {
	server *server
	inject func()
}

// markFaulty makes the disk count for every shard.
func (s *server) markFaulty() {
	s.fault = &diskFault{unawareProcess: s.Process(), replicas: listStores(s.Disk()), isRepaired: make(map[*shardHistory]bool), isOldCopy: s.hasOldCopy()}
}

// markStoresFaulty makes the disk count for the shards whose stores are damaged.
func (c *cluster) markStoresFaulty(s *server) {
	// A new value keeps a confirmation that is under way from ending this fault.
	fault := &diskFault{replicas: listStores(s.Disk()), isRepaired: make(map[*shardHistory]bool), isOldCopy: s.hasOldCopy()}
	if s.fault != nil {
		fault.unawareProcess = s.fault.unawareProcess
	}
	for _, shard := range c.replicaMonitor.refreshShards() {
		fault.isRepaired[shard] = !s.isFaultyFor(shard) && !s.hasDamagedStore(shard)
	}
	s.fault = fault
}

func (s *server) isFaultyFor(shard *shardHistory) bool {
	return s.fault != nil && shard.addresses[s.Address()] && !s.fault.isRepaired[shard]
}

func (s *server) hasOldCopy() bool { return s.fault != nil && s.fault.isOldCopy }

func (s *server) hasUnnoticedFault() bool {
	return s.isBeingDeclared || s.fault != nil && s.fault.unawareProcess != nil && s.fault.unawareProcess.IsAlive()
}

func (s *server) hasDamagedStore(shard *shardHistory) bool {
	return slices.ContainsFunc(listStores(s.Disk()), func(store storeID) bool {
		return store.shard == shard.newest.ID && s.Disk().IsDamaged(store.getPath())
	})
}

// isFaultAllowed reports whether R1 lets the disk of s become faulty now. A disk
// with an unnoticed fault may yet become a member of any shard.
func (c *cluster) isFaultAllowed(s *server, isUnnoticed bool) bool {
	hasConflict := c.hasConflictingFault(s, isUnnoticed)
	return !hasConflict && slices.Contains(c.servers, s)
}

func (c *cluster) hasConflictingFault(s *server, isUnnoticed bool) bool {
	shards := c.replicaMonitor.refreshShards()
	return slices.ContainsFunc(slices.Concat(c.servers, c.removedServers), func(other *server) bool {
		mayJoinAnyShard := other.hasUnnoticedFault() || other.fault != nil && c.replicaMonitor.hasUncreatedShard()
		return other != s && (mayJoinAnyShard || slices.ContainsFunc(shards, func(shard *shardHistory) bool {
			return other.isFaultyFor(shard) && (isUnnoticed || shard.addresses[s.Address()])
		}))
	})
}

// injectDiskFault calls inject as soon as R1 allows a fault on s.
func (f *injector) injectDiskFault(s *server, inject func()) {
	if f.isFaultAllowed(s, false) {
		inject()
	} else {
		f.deferredFaults = append(f.deferredFaults, deferredFault{s, inject})
	}
}

func (f *injector) injectDeferredFault() {
	f.recordSecondFailures()
	f.updateDiskFaults()
	if index := slices.IndexFunc(f.deferredFaults, func(each deferredFault) bool { return f.isFaultAllowed(each.server, false) }); index >= 0 {
		inject := f.deferredFaults[index].inject
		f.deferredFaults = slices.Delete(f.deferredFaults, index, index+1)
		pathDeferredFault.Record()
		inject()
	}
}

// updateDiskFaults ends a fault for each shard that has committed without it.
func (c *cluster) updateDiskFaults() {
	for _, s := range slices.Concat(c.servers, c.removedServers) {
		fault := s.fault
		if fault == nil || s.hasUnnoticedFault() || slices.Contains(c.servers, s) && !s.hasRegistered() {
			continue
		}
		shards := c.replicaMonitor.refreshShards()
		for _, shard := range shards {
			if s.isFaultyFor(shard) && c.isRepairedFor(s, shard) {
				shard.confirmLeader(func() {
					if s.fault == fault && c.isRepairedFor(s, shard) {
						fault.isRepaired[shard] = true
					}
				})
			}
		}
		if !slices.ContainsFunc(shards, s.isFaultyFor) && !c.replicaMonitor.hasUncreatedShard() {
			c.logger.Info("the disk is no longer faulty", "host", s.Address())
			s.fault = nil
		}
	}
}

// hasRegistered relies on a node storing its cluster's ID once the directory has accepted it.
func (s *server) hasRegistered() bool {
	return s.Process() != nil && bytes.Contains(s.Disk().ReadFile(identityPath), []byte(`"cluster_id"`))
}

func (c *cluster) isRepairedFor(s *server, shard *shardHistory) bool {
	// A replica of the parent may still create one of this shard.
	if shard.getLeader() == nil || shard.parent != nil && s.isFaultyFor(shard.parent) {
		return false
	}
	leader, exists := c.findLeaderStatus(shard)
	if !exists || !c.scenario.damagesManyStores && s.hasDamagedStore(shard) {
		return false
	}
	hasCaughtUp := func(id keyspace.ReplicaID) bool {
		status, exists := s.findReplica(shard.newest.ID, id)
		return exists && status.Leader == leader.Leader && status.Term == leader.Term && status.AppliedIndex >= leader.CommitIndex
	}
	for _, store := range listStores(s.Disk()) {
		if store.shard == shard.newest.ID && slices.Contains(s.fault.replicas, store) && (slices.Contains(s.declaredReplicas, store) || !hasCaughtUp(store.replica)) {
			return false
		}
	}
	return !slices.ContainsFunc(leader.Followers, func(follower replica.FollowerStatus) bool {
		// The leader may be about to promote a learner that it believes to have caught up.
		return follower.Address == s.Address() && (!follower.IsLearner || follower.IsCaughtUp) && !hasCaughtUp(follower.ID)
	})
}

func (c *cluster) findLeaderStatus(shard *shardHistory) (replica.Status, bool) {
	if leader := shard.getLeader(); leader != nil {
		for _, status := range c.findServer(leader.process.LocalAddress()).getReplicas() {
			if status.IsLeader && status.Descriptor.ID == shard.newest.ID && status.Descriptor.Epoch == shard.newest.Epoch {
				return status, true
			}
		}
	}
	return replica.Status{}, false
}
