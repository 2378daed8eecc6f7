package meta

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// withdrawalTimeout bounds the wait for silent servers, which need no withdrawal unless they have stored the commit.
const withdrawalTimeout = 10 * time.Second

// StoreRollbackEvidence follows ClientConfig.OnRollback. It reports the last commit that the process has confirmed in each shard, and calls
// done once a quorum of each has that commit or has stored it. A shard without it then waits for an operator, whichever process restarts (R4).
//
// The calls go through reporter, a new client of the same cluster, because c ignores the leaders of the earlier state.
func (c *Client) StoreRollbackEvidence(reporter *Client, done func()) {
	c.loop.Post(func() {
		c.verifyAllCommits(func() {
			commits, history := slices.Clone(c.commitVerifier.unverified), c.rollbackCheck.servedHistory
			reporter.loop.Post(func() { reporter.reportCommits(commits, history, done) })
		})
	})
}

// reportCommits first compares the metadata group's history with servedHistory, under which the commits were confirmed.
func (c *Client) reportCommits(commits []confirmedCommit, servedHistory recovery.History, done func()) {
	if len(commits) == 0 {
		done()
		return
	}
	c.startCall("", request{History: true}, callTimeout, func(r reply, _ error) {
		// Without an answer the history is empty, and the commits count as this cluster's.
		if !servedHistory.IsCopyOf(r.History) {
			c.storeCommits(commits, done)
			return
		}
		c.config.Logger.Warn("this process has served a copy of the cluster; its commits there stop no shard here")
		c.withdrawCommits(commits, c.config.Runtime.Now()+withdrawalTimeout, done)
	})
}

func (c *Client) storeCommits(commits []confirmedCommit, done func()) {
	c.repeatCommitRounds(commits, replica.StoreCommit, func(verdicts []replica.CommitVerdict, _ bool) bool { return hasSettledQuorum(verdicts) }, done)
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
