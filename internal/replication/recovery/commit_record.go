package recovery

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// CommitRecords holds the newest commit of each data shard that the metadata group has logged (S37).
//
// A log satisfies a record if its last entry is no older. It then contains the recorded entry, or follows an accepted
// loss, whose term exceeds the record's. So no record is ever lowered.
type CommitRecords map[keyspace.ShardID]EntryID

// findRecordedCommit returns the newest record of shard that the directory has or a replica has fetched, or zero.
func (s *Survey) findRecordedCommit(shard keyspace.ShardID) (recorded EntryID) {
	if s.Directory != nil {
		recorded = s.Directory.Commits[shard]
	}
	for i := range s.Servers {
		if report := s.Servers[i].findReplica(shard); report != nil {
			recorded = chooseNewer(recorded, report.RecordedCommit)
		}
	}
	return recorded
}

// checkRecordedCommit returns an ErrCommitsMissing if the log of source ends before the shard's record.
func (g *group) checkRecordedCommit(source Member) error {
	recorded := g.survey.findRecordedCommit(g.shard)
	if CompareEntries(source.getLastEntry(), recorded) >= 0 {
		return nil
	}
	return fmt.Errorf("%w: the metadata group has recorded a commit in term %d at index %d",
		ErrCommitsMissing, recorded.Term, recorded.Index)
}
