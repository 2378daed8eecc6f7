package recovery

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// ErrGivenUp reports the child of a split that an accepted loss has undone. No recovery continues it.
var ErrGivenUp = errors.New("an accepted loss has given up the split that created the shard")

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
	isListed := s.Directory != nil && slices.ContainsFunc(s.Directory.Shards, func(d keyspace.Descriptor) bool { return d.ID == child.Shard })
	if isListed || child.Term == 0 || child.Shard == keyspace.MetaShardID {
		return 0
	}
	for _, other := range s.listReclaimedRanges() {
		if other.Shard != child.Shard && other.Contains(child.Start) && (other.Term > child.Term || s.Directory != nil && s.HasLeader(other.Shard)) {
			return other.Shard
		}
	}
	return 0
}

// checkGivenUp returns an ErrGivenUp if another shard has taken back the keys of shard.
func (s *Survey) checkGivenUp(shard keyspace.ShardID) error {
	known := s.FindMembership(shard)
	if owner := s.findReclaimingShard(HeldRange{Range: known.Range, Shard: shard, Term: known.Entry.Term}); owner != 0 {
		return fmt.Errorf("%w, and shard %d has its keys", ErrGivenUp, owner)
	}
	return nil
}
