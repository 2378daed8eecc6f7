package meta

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// Each data shard's leader reports its last commit in its node's heartbeats, and the metadata group logs the newest.
// A restarted replica fetches that record, so old copies of a shard's disks cannot continue without it (S37).

// commitGatherDelay is how long the leader gathers reported commits for one log entry.
const commitGatherDelay = 100 * time.Millisecond

// commitRecordsRequest asks for the records of the shards that overlap Ranges.
type commitRecordsRequest struct {
	Ranges []keyspace.Range
}

// FetchCommitRecords implements replica.Config.FetchCommitRecords.
func (c *Client) FetchCommitRecords(ranges []keyspace.Range, done func(recovery.CommitRecords, error)) {
	c.loop.Post(func() {
		fetch := request{CommitRecords: &commitRecordsRequest{ranges}}
		c.startCall("", fetch, callTimeout, func(answer reply, err error) { done(answer.CommitRecords, err) })
	})
}

// commitReporter selects the commits for a node's heartbeats. The client's loop owns it.
type commitReporter struct {
	// delivered holds the commits that the metadata leader's present session has received.
	delivered recovery.CommitRecords
}

// listNewCommits returns the last commits of the leaders among replicas, except those that have been delivered.
func (r *commitReporter) listNewCommits(replicas []replica.Status) recovery.CommitRecords {
	commits, unchanged := recovery.CommitRecords{}, recovery.CommitRecords{}
	for _, status := range replicas {
		shard, commit := status.Descriptor.ID, recovery.EntryID{Index: status.CommitIndex, Term: status.Term}
		switch {
		case !status.HasCommittedInTerm || shard == keyspace.MetaShardID:
		case r.delivered[shard] == commit:
			unchanged[shard] = commit
		default:
			commits[shard] = commit
		}
	}
	r.delivered = unchanged
	return commits
}

// observeReply takes in the answer to a heartbeat that had commits. A challenge comes from a new session, which has none.
func (r *commitReporter) observeReply(commits recovery.CommitRecords, answer heartbeatReply) {
	if answer.Challenge != 0 {
		clear(r.delivered)
	} else {
		maps.Copy(r.delivered, commits)
	}
}

// commitRecorder holds the reported commits that a leadership of the metadata group has yet to propose.
type commitRecorder struct {
	reported    map[keyspace.ShardID]reportedCommit
	isScheduled bool
}

type reportedCommit struct {
	leader keyspace.Address
	entry  recovery.EntryID
}

// acceptCommits takes in the commits of a heartbeat from the node at address.
func (l *leader) acceptCommits(address keyspace.Address, commits recovery.CommitRecords) {
	recorder := &l.commitRecorder
	for shard, entry := range commits {
		if recovery.CompareEntries(entry, recorder.reported[shard].entry) > 0 {
			recorder.reported[shard] = reportedCommit{address, entry}
		}
	}
	if len(commits) == 0 || recorder.isScheduled {
		return
	}
	recorder.isScheduled = true
	l.group.Loop().After(commitGatherDelay, l.whileLeading(func() {
		recorder.isScheduled = false
		l.proposeCommits()
	}))
}

// proposeCommits logs the commits of the leaders that the directory lists. Any other leader gets no request, and may
// run on a copy of the cluster. Its commit waits for the next call, unless the directory has reached its term.
func (l *leader) proposeCommits() {
	commits := recovery.CommitRecords{}
	for id, reported := range l.commitRecorder.reported {
		shard := l.state.FindShard(id)
		if shard == nil || shard.Term < reported.entry.Term {
			continue
		}
		delete(l.commitRecorder.reported, id)
		isListed := shard.Term == reported.entry.Term && shard.Leader == reported.leader
		if isListed && recovery.CompareEntries(reported.entry, shard.Commit) > 0 {
			commits[id] = reported.entry
		}
	}
	if len(commits) > 0 {
		l.propose(command{Commits: commits})
	}
}

// recordCommits raises the records of the listed shards. It leaves DirectoryVersion as it is, since no route changes.
func (s *state) recordCommits(commits recovery.CommitRecords) {
	for id, commit := range commits {
		if shard := s.FindShard(id); shard != nil && recovery.CompareEntries(commit, shard.Commit) > 0 {
			shard.Commit = commit
		}
	}
}

// findCommitRecords returns the records of the shards that overlap ranges.
func (s *state) findCommitRecords(ranges []keyspace.Range) recovery.CommitRecords {
	records := recovery.CommitRecords{}
	for i := range s.Shards {
		if shard := &s.Shards[i]; shard.Commit.Index != 0 && slices.ContainsFunc(ranges, shard.Range.Overlaps) {
			records[shard.ID] = shard.Commit
		}
	}
	return records
}
