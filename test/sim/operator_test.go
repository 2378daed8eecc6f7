package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const (
	// declarationDelay is how long a shard has been unavailable before the operator declares a server lost.
	declarationDelay   = 3 * time.Second
	declarationTimeout = 5 * time.Second
	// restorationDelay is how long a shard without an intact store has had to give a wrong answer.
	restorationDelay = 6 * time.Second
)

var (
	pathDeclaration           = coverage.NewPath("sim_declare_lost")
	pathConcurrentDeclaration = coverage.NewPath("sim_declare_lost_twice_at_once")
	pathForcedEntryLost       = coverage.NewPath("sim_forced_entry_lost")
)

// operator acts only in the cases that internal/replication/README.md lists, which it tells from the
// injected faults. Every other recovery must be automatic. The only losses that it accepts are those
// of a forced entry, of a voter that was never created, and those of isRefusedWithoutLoss, so the checker still requires every commit.
type operator struct {
	*injector
	commandCount, runningCount int
	// isAcceptingLoss reports that the last commands to start have --accept-loss.
	isAcceptingLoss bool
	// silentAddresses holds the servers that a command has asked the operator to start or declare.
	silentAddresses []keyspace.Address
	// lastResults is the outcome of the last round of a command.
	lastResults []recovery.Result
	// isLossUnfinished makes the operator run --accept-loss, as after one that has failed with a new ID drawn.
	isLossUnfinished bool
	// serversToRepeat holds the servers of an --accept-loss that has switched the cluster ID, and then timed out.
	// The operator names them again without that flag, which would restart every server again.
	serversToRepeat []*server
	// confirmedAt is the last time at which eraseOldCopy had no wait to end.
	confirmedAt time.Duration
}

func (o *operator) superviseShards() {
	o.eraseOldCopy()
	if !o.isLossUnfinished && len(o.removedServers) == 0 && !o.scenario.damagesManyStores && !slices.ContainsFunc(o.replicaMonitor.refreshShards(), (*shardHistory).hasUncreatedVoter) {
		for _, shard := range o.replicaMonitor.refreshShards() {
			shard.confirmTime = o.Now()
		}
		return
	}
	o.updateDiskFaults()
	var lost []*server
	for _, shard := range o.replicaMonitor.refreshShards() {
		shard.confirmLeader(func() {})
		if downtime := o.Now() - shard.confirmTime; downtime > restorationDelay && !o.isActive && o.scenario.damagesManyStores && o.restoreData(shard) {
			for _, each := range o.replicaMonitor.refreshShards() {
				each.confirmTime = o.Now()
			}
			return
		} else if downtime <= declarationDelay {
			continue
		}
		o.recordPendingDepartures(shard)
		if o.isReportedAsIncomplete(shard.newest.ID) {
			o.recordForcedTerm(shard)
		}
		for _, s := range o.listServersToDeclare(shard) {
			if !slices.Contains(lost, s) {
				lost = append(lost, s)
			}
		}
	}
	switch {
	case o.runningCount > 0:
	case len(o.serversToRepeat) > 0:
		o.declareLost(o.serversToRepeat, func() {})
	case o.isLossUnfinished:
		o.runCommands(lost, true, func() {})
	case !o.isActive && o.scenario.damagesManyStores && o.lacksOnlyForcedEntries():
		pathForcedEntryLost.Record()
		for _, shard := range o.replicaMonitor.listShards() {
			o.replicaMonitor.forgetForcedProposals(shard)
		}
		o.runCommands(lost, true, func() {})
	case !o.isActive && o.lacksOnlyUncreatedVoters():
		pathSkippedSplitAccepted.Record()
		o.runCommands(lost, true, func() {})
	case !o.isActive && len(lost) > 0 && o.isRefusedWithoutLoss():
		o.runCommands(lost, true, func() {})
	case len(lost) > 0:
		o.declareLost(lost, func() {})
	}
}

// lacksOnlyForcedEntries reports whether some shards ask for --accept-loss, and each of them
// because its survivor's disk has failed before the forced entry had a second copy.
func (o *operator) lacksOnlyForcedEntries() bool {
	incomplete := slices.DeleteFunc(o.replicaMonitor.listShards(), func(shard *shardHistory) bool {
		return o.Now()-shard.confirmTime <= declarationDelay || !o.isReportedAsIncomplete(shard.newest.ID)
	})
	return len(incomplete) > 0 && !slices.ContainsFunc(incomplete, func(shard *shardHistory) bool {
		return o.Now()-shard.confirmTime <= 2*restorationDelay || shard.forcedTerm <= shard.leaderTerm
	})
}

// isRefusedWithoutLoss reports whether the last command has left some shards without a leader, and each only because
// a declared server could still commit (S33), or may have removed a replica whose store was corrupt.
func (o *operator) isRefusedWithoutLoss() bool {
	results := slices.DeleteFunc(slices.Clone(o.lastResults), func(result recovery.Result) bool {
		// Such a shard may wait for the metadata group, for its child, or for a replica that its parent's split has yet to create.
		silence, isSilence := errors.AsType[*recovery.SilenceError](result.Err)
		return errors.Is(result.Err, recovery.ErrNeedsDirectory) || errors.Is(result.Err, recovery.ErrNotNeeded) || isSilence && silence.Cause == nil
	})
	return len(results) > 0 && !slices.ContainsFunc(results, func(result recovery.Result) bool {
		if errors.Is(result.Err, recovery.ErrSurvivorMayBeRemoved) {
			// Plan.Survivor is the one for --accept-loss, which may be a learner with a longer log than the repaired voter's.
			return !slices.ContainsFunc(result.Plan.Members, func(member recovery.Member) bool {
				return o.findServer(member.Address).hasCorruptReplica(o.replicaMonitor.shards[result.Shard])
			})
		}
		return !errors.Is(result.Err, recovery.ErrHalfDeclared) && !errors.Is(result.Err, recovery.ErrDeclaredMember)
	})
}

// listServersToDeclare returns the servers that an unavailable shard may wait for, and says that it does.
func (o *operator) listServersToDeclare(shard *shardHistory) (servers []*server) {
	for _, s := range o.removedServers {
		if o.mayWaitFor(shard, s) && (o.isReportedAsAwaited(shard.newest.ID, s) || slices.Contains(o.silentAddresses, s.Address())) {
			servers = append(servers, s)
		}
	}
	// The declaration of a voter may in turn need that of a learner, committed or pending, which the command then names.
	for _, s := range o.removedServers {
		isMember := shard.addresses[s.Address()] || shard.pendingEpochs[s.Address()] > shard.newest.Epoch
		if len(servers) > 0 && !slices.Contains(servers, s) && isMember && slices.Contains(o.silentAddresses, s.Address()) {
			servers = append(servers, s)
		}
	}
	return servers
}

// recordPendingDepartures notes a server that is gone while another voter's demotion or removal is uncommitted.
// It also updates shard.pendingEpochs.
func (o *operator) recordPendingDepartures(shard *shardHistory) {
	recordDeparture := func(pending keyspace.Descriptor) {
		for _, gone := range o.removedServers {
			isLeaving := func(voter keyspace.Replica) bool {
				return voter.Address != gone.Address() && !pending.HasVoter(voter.ID)
			}
			if pending.Epoch > shard.newest.Epoch && slices.ContainsFunc(shard.newest.ListVoters(), isLeaving) {
				gone.hasSecondFailure[shard] = true
			}
		}
	}
	for _, s := range o.servers {
		s.surveyReplica(shard.newest.ID, func(report recovery.ReplicaReport) {
			for _, pending := range report.Pending {
				recordDeparture(pending)
				for _, member := range pending.Replicas {
					shard.pendingEpochs[member.Address] = max(shard.pendingEpochs[member.Address], pending.Epoch)
				}
			}
		})
	}
}

// recordForcedTerm notes a membership from a term in which no leader has served.
func (o *operator) recordForcedTerm(shard *shardHistory) {
	for _, s := range o.servers {
		s.surveyReplica(shard.newest.ID, func(report recovery.ReplicaReport) {
			if term := report.Membership.Entry.Term; report.Membership.Epoch > 1 && term > shard.leaderTerm {
				shard.forcedTerm = max(shard.forcedTerm, term)
			}
		})
	}
}

// mayWaitFor reports whether a shard may need the declaration of a server that is gone: if a
// second server failed before the shard had committed without it, or if a replica is lost or damaged.
func (o *operator) mayWaitFor(shard *shardHistory, gone *server) bool {
	if shard != nil && shard.parent == nil && shard.leaderTerm == 0 && gone.hasSecondFailure[o.replicaMonitor.shards[keyspace.MetaShardID]] {
		return true // The failure interrupted init, before this shard existed.
	}
	return shard != nil && (gone.hasSecondFailure[shard] || o.mayWaitFor(shard.parent, gone) || o.hasAbsentVoter(shard) ||
		slices.ContainsFunc(o.servers, func(s *server) bool {
			return s.isFaultyFor(shard) || s.hasDamagedStore(shard) || s.hasCorruptReplica(shard)
		}))
}

// hasCorruptReplica includes one whose files have been repaired, which still counts as damaged.
func (s *server) hasCorruptReplica(shard *shardHistory) bool {
	return slices.ContainsFunc(s.getReplicas(), func(status replica.Status) bool { return status.Descriptor.ID == shard.newest.ID && status.IsCorrupt })
}

// hasAbsentVoter reports a replica that is lost without a disk fault: its running server has skipped
// the split, or restarted before it created the replica that a recovery gave it.
func (o *operator) hasAbsentVoter(shard *shardHistory) bool {
	voters := shard.newest.ListVoters()
	for _, s := range o.servers {
		for _, status := range s.getReplicas() {
			if status.Descriptor.ID == shard.newest.ID {
				voters = append(voters, status.AwaitedVoters...)
			}
		}
	}
	return slices.ContainsFunc(voters, func(voter keyspace.Replica) bool {
		s := o.findServer(voter.Address)
		_, exists := s.findReplica(shard.newest.ID, voter.ID)
		return !exists && s != nil && s.Process() != nil
	})
}

// recordSecondFailures notes the shards in which a voter fails or restarts while they depend on a server that is gone.
func (c *cluster) recordSecondFailures() {
	for _, gone := range c.removedServers {
		for _, shard := range c.replicaMonitor.refreshShards() {
			if gone.isFaultyFor(shard) && !gone.hasSecondFailure[shard] && c.hasFailingVoter(shard, gone) {
				gone.hasSecondFailure[shard] = true
			}
		}
	}
}

func (c *cluster) hasFailingVoter(shard *shardHistory, gone *server) bool {
	leader, _ := c.findLeaderStatus(shard)
	others := slices.DeleteFunc(shard.newest.ListVoters(), func(voter keyspace.Replica) bool { return voter.Address == gone.Address() })
	return len(others) < replicationFactor-1 || slices.ContainsFunc(others, func(voter keyspace.Replica) bool {
		status, exists := c.findServer(voter.Address).findReplica(shard.newest.ID, voter.ID)
		isRejoining := status.Term == 0 || status.IsRejoining || slices.Contains(keyspace.ListAddresses(status.AwaitedVoters), gone.Address())
		return !exists || isRejoining || slices.ContainsFunc(leader.Followers, func(follower replica.FollowerStatus) bool {
			return follower.ID == voter.ID && !follower.IsLive
		})
	})
}

// isReportedAsAwaited reports whether a replica says that it waits for the server, as R5 requires.
func (o *operator) isReportedAsAwaited(shard keyspace.ShardID, awaited *server) bool {
	for _, s := range o.servers {
		for _, status := range s.getReplicas() {
			addresses := keyspace.ListAddresses(status.AwaitedVoters)
			if silence, isSilence := errors.AsType[*recovery.SilenceError](status.BlockingError); isSilence {
				addresses = append(addresses, silence.Addresses...)
			}
			if s != awaited && status.Descriptor.ID == shard && slices.Contains(addresses, awaited.Address()) {
				return true
			}
		}
	}
	return false
}

func (o *operator) declareLost(servers []*server, done func()) { o.runCommands(servers, false, done) }

// runCommands sometimes runs two commands at once. It calls done after the last has ended.
func (o *operator) runCommands(servers []*server, acceptsLoss bool, done func()) {
	declaration := admin.Declaration{Timeout: declarationTimeout, AcceptsLoss: acceptsLoss}
	if acceptsLoss {
		// The command asks for each server that the cluster still lists, and refuses any other.
		servers = slices.DeleteFunc(slices.Clone(o.removedServers), func(s *server) bool {
			return !slices.Contains(servers, s) && !slices.Contains(o.silentAddresses, s.Address())
		})
	}
	for _, s := range servers {
		declaration.Addresses = append(declaration.Addresses, s.Address())
	}
	pathDeclaration.Record()
	o.isAcceptingLoss = acceptsLoss
	remainingCount := drawElement(o.Random(), 1, 1, 2)
	if remainingCount > 1 {
		pathConcurrentDeclaration.Record()
	}
	for range remainingCount {
		o.runningCount++
		o.After(drawElement(o.Random(), o.drawShortDelay(), o.DrawDuration(0, time.Second)), func() {
			o.runCommand(declaration, servers, func() {
				o.runningCount--
				if remainingCount--; remainingCount == 0 {
					done()
				}
			})
		})
	}
}

// runCommand is one process of `jorvik node declare-lost`. servers are those at declaration.Addresses.
func (o *operator) runCommand(declaration admin.Declaration, servers []*server, done func()) {
	o.commandCount++
	host := o.AddHost(keyspace.Address(formatID("operator", o.commandCount)))
	process := host.Start()
	o.logger.Info("declare lost", "host", host.Address(), "addresses", declaration.Addresses)
	declaration.OnRound = func(progress recovery.Progress) {
		o.lastResults = progress.Results
		for _, result := range progress.Results {
			o.logger.Debug("declaration round", "host", host.Address(), "shard", result.Shard, "error", result.Err)
			if silence, isSilence := errors.AsType[*recovery.SilenceError](result.Err); isSilence {
				o.silentAddresses = append(o.silentAddresses, silence.Addresses...)
			}
		}
	}
	formerID, hasDrawnID := o.clusterID, false
	declaration.OnNewClusterID = func(meta.ClusterID) { hasDrawnID = true }
	client := meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: process, ClusterID: o.clusterID, Seeds: o.getSeeds(), Logger: process.Logger(), IsDirectoryLazy: true,
	})
	admin.DeclareLost(client, declaration, func(progress recovery.Progress, err error) {
		o.logger.Info("declaration ended", "host", host.Address(), "error", err)
		if errors.Is(err, recovery.ErrInvalidDeclaration) && !errors.Is(err, recovery.ErrSilentServers) {
			// A server that an earlier command asked for may have left the cluster since. The next command asks again if it has not.
			o.silentAddresses = nil
		}
		newID := client.GetClusterID()
		if replaced, isReplaced := errors.AsType[*meta.ReplacedClusterError](err); isReplaced {
			newID = replaced.NewID
		}
		if silence, isSilence := errors.AsType[*recovery.SilenceError](err); isSilence {
			o.silentAddresses = append(o.silentAddresses, silence.Addresses...)
		}
		o.After(0, func() {
			if newID != formerID && (err == nil || o.clusterID == formerID) {
				o.switchClusterID(newID)
			}
			isRepetition := !declaration.AcceptsLoss && len(o.serversToRepeat) > 0
			if hasDrawnID && (err == nil || o.clusterID == newID) || isRepetition {
				o.isLossUnfinished, o.serversToRepeat = err != nil, nil
				if hasOnlyTimedOut(progress, err) {
					o.serversToRepeat = servers
				}
			}
			host.Kill()
			done()
		})
	})
}

// hasOnlyTimedOut reports whether a command has left shards without a leader, and has named no remedy for any of them.
func hasOnlyTimedOut(progress recovery.Progress, err error) bool {
	hasRemedy := func(result recovery.Result) bool { return recovery.GetRemedy(result.Err) != "" }
	return errors.Is(err, recovery.ErrIncomplete) && len(progress.Results) > 0 && !slices.ContainsFunc(progress.Results, hasRemedy)
}
