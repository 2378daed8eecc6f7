package shard

import (
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/mvcc"
)

// commitListed commits the locks that r lists. A listed lock that is not there has already been settled, or has
// moved in a split. For primaries the reply has the indexes of those, because their outcome needs their key.
func (l *leader) commitListed(r *request) {
	commits, arePrimaries := kv.CommitList(r.Value), r.Op == kv.OpCommitAnswered
	var missingIndexes []byte
	for index := range commits.Len() {
		if index%mvcc.GroupSize == 0 {
			l.limitEntrySize()
			l.evaluator.PrefetchListed(commits, index)
		}
		commit := commits.Get(index)
		if lock := l.evaluator.FindListed(commit, arePrimaries); lock != nil {
			l.commitListedLock(lock, commit)
		} else if arePrimaries {
			missingIndexes = wire.AppendUvarint(missingIndexes, index)
		}
	}
	l.reply(r, &kv.Reply{Status: kv.StatusOK, Value: missingIndexes})
}

func (l *leader) commitListedLock(lock *mvcc.Lock, commit kv.ListedCommit) {
	if lock.NeedsHistoryToCommit() {
		byKey := request{Command: kv.Command{Op: kv.OpCommitSecondary, CommitTS: commit.CommitTS}}
		byKey.Key, byKey.StartTS = lock.GetKey(), lock.StartTS
		l.handleRequest(&byKey)
		return
	}
	if !commit.HasWaited {
		l.addLifetime(lock)
	}
	if row := l.evaluator.CommitListed(lock, commit.CommitTS, l.now); row.WaiterCount > 0 {
		l.markSettled(row)
	}
}
