package meta

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// withdrawalTimeout bounds the wait for silent servers, which need no withdrawal unless they have stored the commit.
const withdrawalTimeout = 10 * time.Second

// rollbackEvidence is what a process has seen of the cluster before a rollback.
type rollbackEvidence struct {
	// commits holds the last write to each data shard.
	commits []confirmedCommit
	// metadataCommit and metadataHistory belong to the metadata group under which those were confirmed.
	metadataCommit  confirmedCommit
	metadataHistory recovery.History
}

// StoreRollbackEvidence follows ClientConfig.OnRollback. It reports the last commit that the process has confirmed in each shard, and calls
// done once a quorum of each has that commit or has stored it. A shard without it then waits for an operator, whichever process restarts (R4).
//
// The calls go through reporter, a new client of the same cluster, because c ignores the leaders of the earlier state.
func (c *Client) StoreRollbackEvidence(reporter *Client, done func()) {
	c.loop.Post(func() {
		c.verifyAllCommits(func() {
			evidence := rollbackEvidence{
				commits: slices.Clone(c.commitVerifier.unverified), metadataHistory: c.rollbackCheck.servedHistory,
				metadataCommit: confirmedCommit{replica.ClientCommit{Shard: keyspace.MetaShardID, Entry: c.rollbackCheck.servedEntry}, c.ListMetaMembers()},
			}
			reporter.loop.Post(func() { reporter.reportEvidence(evidence, done) })
		})
	})
}

// reportEvidence first finds out whether evidence comes from a copy of this cluster.
func (c *Client) reportEvidence(evidence rollbackEvidence, done func()) {
	if len(evidence.commits) == 0 {
		done()
		return
	}
	c.startCall("", request{History: true}, callTimeout, func(r reply, _ error) {
		// Without an answer the history is empty, and the commits count as this cluster's.
		if !evidence.metadataHistory.IsCopyOf(r.History) {
			c.storeEvidence(evidence, done)
			return
		}
		c.config.Logger.Warn("this process has served a copy of the cluster; its commits there stop no shard here")
		c.withdrawCommits(evidence.commits, c.config.Runtime.Now()+withdrawalTimeout, done)
	})
}

// storeEvidence also reports the metadata group's commit once a write has proved lost. If that group has gone back too, it then stops the
// whole cluster, whose other shards may lack the writes of other gateways, and would take new ones that the newest disks lack.
func (c *Client) storeEvidence(evidence rollbackEvidence, done func()) {
	openCount, hasLostWrite := 1, false
	finish := func() {
		if openCount--; openCount == 0 {
			done()
		}
	}
	c.repeatCommitRounds(evidence.commits, replica.StoreCommit, func(verdicts []replica.CommitVerdict, _ bool) bool {
		isStored := hasSettledQuorum(verdicts)
		if isStored && !hasLostWrite && !slices.ContainsFunc(verdicts, func(verdict replica.CommitVerdict) bool { return verdict.HasCommit }) {
			openCount, hasLostWrite = openCount+1, true
			isComplete := func(verdicts []replica.CommitVerdict, _ bool) bool { return hasSettledQuorum(verdicts) }
			c.repeatCommitRounds([]confirmedCommit{evidence.metadataCommit}, replica.StoreCommit, isComplete, finish)
		}
		return isStored
	}, finish)
}

// withdrawCommits undoes the reports that the routers have sent to shards without a leader.
func (c *Client) withdrawCommits(commits []confirmedCommit, deadline time.Duration, done func()) {
	c.repeatCommitRounds(commits, replica.WithdrawCommit, func(verdicts []replica.CommitVerdict, haveAllAnswered bool) bool {
		return haveAllAnswered && hasSettledQuorum(verdicts) || c.config.Runtime.Now() > deadline
	}, done)
}

// repeatCommitRounds sends each commit with action until isComplete accepts the result of a round.
func (c *Client) repeatCommitRounds(commits []confirmedCommit, action replica.CommitAction, isComplete func([]replica.CommitVerdict, bool) bool, done func()) {
	var remaining []confirmedCommit
	runAll(commits, func(commit confirmedCommit, done func()) {
		c.sendCommit(commit, action, func(verdicts []replica.CommitVerdict, haveAllAnswered bool) {
			if !isComplete(verdicts, haveAllAnswered) {
				remaining = append(remaining, commit)
			}
			done()
		})
	}, func() {
		if len(remaining) == 0 {
			done()
			return
		}
		c.loop.After(commitRoundDelay, func() { c.repeatCommitRounds(remaining, action, isComplete, done) })
	})
}
