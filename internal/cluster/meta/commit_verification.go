package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

const (
	commitCallTimeout = time.Second
	// commitRoundDelay separates the rounds of calls for the commits that have no final verdict.
	commitRoundDelay = 250 * time.Millisecond
)

// confirmedCommit is a client commit, with the members that its shard had.
type confirmedCommit struct {
	replica.ClientCommit
	members []keyspace.Address
}

// commitVerifier asks the shards' leaders whether they still have the commits that this process has confirmed. The client's loop owns it.
type commitVerifier struct {
	// unverified holds at most one commit for each shard and term.
	unverified []confirmedCommit
	isRunning  bool
	sources    []func(done func())
}

// AddCommitSource implements router.CommitVerifier.
func (c *Client) AddCommitSource(verifyAll func(done func())) {
	if c.config.OnRollback != nil {
		c.loop.Post(func() { c.commitVerifier.sources = append(c.commitVerifier.sources, verifyAll) })
	}
}

// VerifyCommit implements router.CommitVerifier. It does nothing without ClientConfig.OnRollback.
func (c *Client) VerifyCommit(shard keyspace.Descriptor, entry keyspace.EntryID) {
	if c.config.OnRollback == nil {
		return
	}
	added := confirmedCommit{replica.ClientCommit{Shard: shard.ID, Start: shard.Range.Start, Entry: entry}, keyspace.ListAddresses(shard.Replicas)}
	c.loop.Post(func() {
		v := &c.commitVerifier
		index := slices.IndexFunc(v.unverified, func(other confirmedCommit) bool { return other.Shard == shard.ID && other.Entry.Term == entry.Term })
		if index < 0 {
			v.unverified = append(v.unverified, added)
		} else if v.unverified[index].Entry.Index < entry.Index {
			v.unverified[index] = added
		}
		if !v.isRunning {
			c.checkCommits()
		}
	})
}

// verifyAllCommits calls done once every router's last commits have been added to the unverified ones.
func (c *Client) verifyAllCommits(done func()) {
	runAll(c.commitVerifier.sources, func(verifyAll func(func()), done func()) { verifyAll(func() { c.loop.Post(done) }) }, done)
}

// checkCommits repeats its calls until a leader has every unverified commit, or one lacks its commit.
func (c *Client) checkCommits() {
	v := &c.commitVerifier
	if v.isRunning = len(v.unverified) > 0 && !c.rollbackCheck.isReported.Load(); !v.isRunning {
		return
	}
	runAll(slices.Clone(v.unverified), func(commit confirmedCommit, done func()) {
		c.sendCommit(commit, replica.CheckCommit, func(verdicts []replica.CommitVerdict, _ bool) {
			defer done()
			if slices.ContainsFunc(verdicts, func(verdict replica.CommitVerdict) bool { return verdict.IsLost }) {
				c.ReportRollback(fmt.Errorf("the leader of the keys of shard %d lacks entry %d/%d, which that shard has acknowledged",
					commit.Shard, commit.Entry.Term, commit.Entry.Index))
			} else if hasSettledQuorum(verdicts) {
				v.unverified = slices.DeleteFunc(v.unverified, func(other confirmedCommit) bool { return other.ClientCommit == commit.ClientCommit })
			}
		})
	}, func() { c.loop.After(commitRoundDelay, c.checkCommits) })
}

// sendCommit asks the former members of the commit's shard, and the present members of the shard that holds its keys.
func (c *Client) sendCommit(commit confirmedCommit, action replica.CommitAction, done func(verdicts []replica.CommitVerdict, haveAllAnswered bool)) {
	addresses := slices.Clone(commit.members)
	routes, _ := c.GetRoutes()
	index, isFound := slices.BinarySearchFunc(routes, commit.Start, func(route keyspace.Route, start keyspace.Position) int { return cmp.Compare(route.Range.Start, start) })
	if !isFound {
		index--
	}
	if commit.Shard == keyspace.MetaShardID {
		addresses = append(addresses, c.ListMetaMembers()...)
	} else if index >= 0 {
		addresses = append(addresses, keyspace.ListAddresses(routes[index].Replicas)...)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	var verdicts []replica.CommitVerdict
	runAll(addresses, func(address keyspace.Address, done func()) {
		call := request{ClientCommit: &replica.ClientCommitRequest{ClientCommit: commit.ClientCommit, Action: action}}
		c.startCall(address, call, commitCallTimeout, func(r reply, err error) {
			if err == nil {
				verdicts = append(verdicts, r.CommitVerdict)
			}
			done()
		})
	}, func() { done(verdicts, len(verdicts) == len(addresses)) })
}

// hasSettledQuorum reports whether the settled replicas are a quorum of a membership that one of them has.
func hasSettledQuorum(verdicts []replica.CommitVerdict) bool {
	return slices.ContainsFunc(verdicts, func(verdict replica.CommitVerdict) bool {
		return verdict.IsSettled && verdict.Descriptor.HasQuorum(func(voter keyspace.Replica) bool {
			return slices.ContainsFunc(verdicts, func(other replica.CommitVerdict) bool {
				return other.IsSettled && other.Descriptor.ID == verdict.Descriptor.ID && other.Replica == voter.ID
			})
		})
	})
}

// runAll starts a task for each element, and calls done once all have finished. Every callback must run on one loop.
func runAll[T any](elements []T, start func(element T, done func()), done func()) {
	openCount := len(elements) + 1
	finish := func() {
		if openCount--; openCount == 0 {
			done()
		}
	}
	for _, element := range elements {
		start(element, finish)
	}
	finish()
}
