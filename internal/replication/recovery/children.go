package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// isSplitFrom reports whether a split of keys has created child. Ranges never merge.
func isSplitFrom(child, keys keyspace.Range) bool {
	return keys.Start < child.Start && child.Start < keys.End
}

// hasChild reports whether a server or the directory shows that keys has been split.
// A child may commit while the split entry of a forced log is on one disk only.
func (s *Survey) hasChild(keys keyspace.Range) bool {
	return s.listsChild(keys) || slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		return slices.ContainsFunc(server.HeldRanges, func(held HeldRange) bool { return isSplitFrom(held.Range, keys) })
	})
}

// hasCompleteLeader reports whether shard has a confirmed leader whose range has no listed child. The directory was read before
// the survey, and a leader has applied every committed split, so one with such a child runs on old copies of all voters' disks.
func (s *Survey) hasCompleteLeader(shard keyspace.ShardID) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		report := server.findReplica(shard)
		return report != nil && report.IsLeading && !s.listsChild(report.Membership.Range)
	})
}

func (s *Survey) listsChild(keys keyspace.Range) bool {
	return s.Directory != nil && slices.ContainsFunc(s.Directory.Shards, func(d keyspace.Descriptor) bool { return isSplitFrom(d.Range, keys) })
}

// listChildren returns the surveyed shards that have been split from keys, in descending order.
func (s *Survey) listChildren(keys keyspace.Range) (children []keyspace.Descriptor) {
	for _, shard := range s.ListShards() {
		if child := s.findNewestDescriptor(shard); isSplitFrom(child.Range, keys) {
			children = append(children, child)
		}
	}
	slices.SortStableFunc(children, func(a, b keyspace.Descriptor) int { return cmp.Compare(b.Range.Start, a.Range.Start) })
	return children
}

// mayHaveStore reports whether a server has, or is opening, an intact store of shard.
func (s *Survey) mayHaveStore(shard keyspace.ShardID) bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		report := server.findReplica(shard)
		return report != nil && (report.Condition == ConditionUnavailable || report.HasSplitRows || report.Excluded != nil ||
			report.canSurvive() || report.getPrefix().canSurvive())
	})
}

// divideRange distributes keys, the range of a log that may have lost split entries, so that every key has
// one shard. Each known child keeps its part. The survivor's store may be the last copy of those rows, so
// lost holds the children that no nearer store covers, in descending order. The parent retains all that precedes them.
func (g *group) divideRange(keys keyspace.Range) (retained keyspace.Range, lost []keyspace.Descriptor, err error) {
	if g.known.ID == keyspace.MetaShardID {
		// A silent server may have a later directory, which would then contradict this one.
		if addresses := g.listFailedServers(); len(addresses) > 0 {
			err = g.newSilenceError(addresses)
		}
		return keys, nil, err
	}
	// Any server may have a child. The directory lags, and this command may have made it give up commits too.
	if addresses := g.listUnsurveyedServers(); len(addresses) > 0 {
		return keys, nil, g.newSilenceError(addresses)
	}
	children := g.survey.listChildren(keys)
	for i, child := range children {
		if child.Range.End, keys.End = keys.End, child.Range.Start; child.Range.End == keys.End || g.survey.mayHaveStore(child.ID) {
			continue
		}
		// That shard's own plan creates child again, from newer rows.
		if slices.ContainsFunc(children[i+1:], func(nearer keyspace.Descriptor) bool {
			return isSplitFrom(child.Range, g.findSurvivingRange(nearer.ID))
		}) {
			continue
		}
		childGroup := newGroup(child.ID, g.survey, g.authority, false)
		if silent := slices.Concat(keyspace.ListAddresses(childGroup.silent), childGroup.listSilentMembers()); len(silent) > 0 {
			slices.Sort(silent)
			return keys, nil, g.newSilenceError(slices.Compact(silent))
		}
		lost = append(lost, child)
	}
	return keys, lost, nil
}

// findSurvivingRange returns the committed range of the store from which shard would continue after a loss, or zero if it has none.
func (g *group) findSurvivingRange(shard keyspace.ShardID) keyspace.Range {
	other := newGroup(shard, g.survey, g.authority, false)
	survivor, _, isFound := other.chooseSurvivorWithLoss(slices.Concat(other.members, other.listFallbackReplicas(), other.listRetainedLogs()))
	if !isFound {
		// The authority of that shard's plan may name fewer servers (Run.NamedRunning).
		survivor, _, _ = other.chooseSurvivor(other.namedMembers)
	}
	return survivor.Report.CommittedRange
}

// restoreChildren makes the survivor split each lost child off again, with the forced members.
func (f *ForceRequest) restoreChildren(lost []keyspace.Descriptor, survivor Member, server *ServerReport) {
	for _, child := range lost {
		split := ForcedSplit{Membership: f.Membership, Child: f.Membership.Descriptor}
		split.Membership.Range.End, split.Child.ID, split.Child.Range = child.Range.Start, child.ID, child.Range
		if former := server.findReplica(child.ID); former != nil && (former.ID > survivor.ID || former.ID == survivor.ID && former.Condition != ConditionIntact) {
			// The server would not give that ID a store again, and the split would discard the rows.
			split.Child.Replicas = slices.Clone(split.Child.Replicas)
			split.Child.Replicas[slices.IndexFunc(split.Child.Replicas, func(member keyspace.Replica) bool { return member.ID == survivor.ID })].ID = split.Child.NextReplicaID
			split.Child.NextReplicaID++
		}
		f.Splits = append(f.Splits, split)
		f.Membership.Epoch++
		f.Membership.Entry.Index++
	}
}

// listFailedServers returns the addresses whose survey has failed, except those that the operator has named.
func (g *group) listFailedServers() []keyspace.Address {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.survey.Failures)), func(address keyspace.Address) bool {
		return slices.Contains(g.authority.NamedSeeds, address)
	})
}
