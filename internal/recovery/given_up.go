package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// ErrGivenUp reports the child of a split that a recovery of its parent has undone. No recovery continues it.
var ErrGivenUp = errors.New("an earlier recovery has given up the split that created the shard")

// listRanges returns the range and the term of each committed membership that the server reports.
func (s *ServerReport) listRanges() []HeldRange {
	ranges := slices.Clone(s.HeldRanges)
	for _, report := range s.Replicas {
		ranges = append(ranges, HeldRange{Range: report.Membership.Range, Shard: report.Membership.ID, Term: report.Membership.Entry.Term})
	}
	return ranges
}

// listReclaimedRanges returns the newest range of each shard whose term is high enough to follow an accepted loss.
func (s *Survey) listReclaimedRanges() (newest []HeldRange) {
	for i := range s.Servers {
		for _, held := range s.Servers[i].listRanges() {
			if held.Term < UnseenTermCount {
				continue
			}
			switch index := slices.IndexFunc(newest, func(other HeldRange) bool { return other.Shard == held.Shard }); {
			case index < 0:
				newest = append(newest, held)
			case held.Term > newest[index].Term || held.Term == newest[index].Term && held.End < newest[index].End:
				newest[index] = held
			}
		}
	}
	return newest
}

// findReclaimingShard returns the shard that has taken back the keys of child, which the directory does not list, or zero.
// A split follows the parent's memberships in its log, so no descendant has an older term than a membership that has its keys.
// An accepted loss of the child may have raised its term, but a confirmed leader has applied every split of its own history.
func (s *Survey) findReclaimingShard(child HeldRange) keyspace.ShardID {
	if s.isListed(child.Shard) || child.Term == 0 || child.Shard == keyspace.MetaShardID {
		return 0
	}
	for _, other := range s.listReclaimedRanges() {
		if other.Shard != child.Shard && other.Contains(child.Start) && (other.Term > child.Term || s.Directory != nil && s.HasLeader(other.Shard)) {
			return other.Shard
		}
	}
	return 0
}

func (s *Survey) isListed(shard keyspace.ShardID) bool {
	return s.Directory != nil && slices.ContainsFunc(s.Directory.Shards, func(d keyspace.Descriptor) bool { return d.ID == shard })
}

// findDivergedOwner returns the listed shard that has the keys of the unlisted child and a commit that the child's history lacks, or zero.
// A declaration that saw no loss skips no terms, so findReclaimingShard misses it. A child's history begins with its ancestors'.
func (s *Survey) findDivergedOwner(child Membership) keyspace.ShardID {
	// The directory is about to list a child that has a leader.
	if s.Directory == nil || child.Epoch == 0 || child.ID == keyspace.MetaShardID || s.isListed(child.ID) || s.HasLeader(child.ID) {
		return 0
	}
	for _, listed := range s.Directory.Shards {
		if !listed.Range.Contains(child.Range.Start) {
			continue
		}
		// Only the listed membership is known to have had a leader. A returned disk may report a higher epoch.
		for i := range s.Servers {
			owner := s.Servers[i].findReplica(listed.ID)
			if owner == nil || owner.Membership.Epoch != listed.Epoch || owner.Membership.Range != listed.Range || !slices.Equal(owner.Membership.Replicas, listed.Replicas) {
				continue
			}
			// Two forced entries can have the same index and term, but the next election skips a random number of terms.
			precedesSplit := owner.Condition == ConditionIntact && owner.CommittedRange.Contains(child.Range.Start)
			if s.lacksEntry(child, owner.Membership.Entry) || precedesSplit && s.lacksEntry(child, owner.Commit) {
				return listed.ID
			}
		}
	}
	return 0
}

// lacksEntry reports whether a server has the history that has committed known, and no such history has entry.
func (s *Survey) lacksEntry(known Membership, entry EntryID) (hasHistory bool) {
	for i := range s.Servers {
		if report := s.Servers[i].findReplica(known.ID); report != nil && report.History.Contains(known.Entry) {
			if report.History.Contains(entry) {
				return false
			}
			hasHistory = true
		}
	}
	return hasHistory
}

// checkGivenUp returns an ErrGivenUp if another shard has taken back the keys of shard.
func (s *Survey) checkGivenUp(shard keyspace.ShardID) error {
	known := s.FindMembership(shard)
	if owner := cmp.Or(s.findReclaimingShard(HeldRange{Range: known.Range, Shard: shard, Term: known.Entry.Term}), s.findDivergedOwner(known)); owner != 0 {
		return fmt.Errorf("%w, and shard %d has its keys", ErrGivenUp, owner)
	}
	return nil
}
