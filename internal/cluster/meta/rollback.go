package meta

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const (
	rollbackCheckInterval = time.Second
	// leaderSilenceTimeout outlasts a failover. Until then an older leader elsewhere
	// may be one server on an old disk copy, beside a cluster that works.
	leaderSilenceTimeout = 5 * time.Second
)

// rollbackCheck finds that the cluster has lost state which the process has seen, as when all
// disks are restored from copies. The client's loop owns it, except for isReported.
type rollbackCheck struct {
	// leaderHeardAt is when the known leader last answered in the known term.
	leaderHeardAt, nextCheckAt time.Duration
	// servedTerm is directoryRequest.ServedTerm.
	servedTerm uint64
	// servedHistory is the metadata group's history at the first reply in servedTerm, or in the last term before a rollback.
	servedHistory recovery.History
	// servedEntry is the newest commit of the metadata group that a reply has named before a rollback.
	servedEntry recovery.EntryID
	isReported  atomic.Bool
}

// ReportRollback implements router.RollbackReporter.
func (c *Client) ReportRollback(evidence error) {
	if c.rollbackCheck.isReported.Swap(true) {
		return
	}
	err := fmt.Errorf("the cluster has returned to an earlier state, as after a rollback of its disks, and confirmed orders may be lost: %w", evidence)
	c.config.Logger.Error("this process cannot follow the cluster", "error", err)
	if c.config.OnRollback != nil {
		c.config.OnRollback(err)
	}
}

// checkRollback asks a leader that the locator takes for deposed to confirm its leadership. A deposed
// one cannot, since a majority had entered the known term before the request. It runs on the loop.
func (c *Client) checkRollback(hint leaderHint) {
	check, known, now := &c.rollbackCheck, c.locator.getHint(), c.config.Runtime.Now()
	isKnownLeaderLive := hint.Leader != known.Leader && now-check.leaderHeardAt < leaderSilenceTimeout
	if c.config.OnRollback == nil || !hint.isSupersededBy(known) || isKnownLeaderLive || now < check.nextCheckAt {
		return
	}
	check.nextCheckAt = now + rollbackCheckInterval
	c.startCall(hint.Leader, request{Status: true}, callTimeout, func(r reply, err error) {
		if err == nil && r.Hint.isSupersededBy(known) {
			c.ReportRollback(fmt.Errorf("%s leads the metadata group in term %d, but %s has led it in term %d", r.Hint.Leader, r.Hint.Term, known.Leader, known.Term))
		}
	})
}

// checkServedTerm finds a rollback after which the first election has skipped past the known term (S28).
func (c *Client) checkServedTerm(r reply) {
	check := &c.rollbackCheck
	if r.Directory.HasLostTerm {
		c.ReportRollback(fmt.Errorf("%s leads the metadata group in term %d, but lacks the commits of term %d", r.Hint.Leader, r.Directory.Term, check.servedTerm))
	}
	if r.Directory.Term > check.servedTerm && !check.isReported.Load() {
		check.servedHistory = r.History
	}
	if entry := (recovery.EntryID{Index: r.Directory.Index, Term: r.Directory.Term}); recovery.CompareEntries(entry, check.servedEntry) > 0 && !check.isReported.Load() {
		check.servedEntry = entry
	}
	check.servedTerm = max(check.servedTerm, r.Directory.Term)
}

// isSupersededBy reports whether h names a leadership that cannot be known's, or follow it.
func (h leaderHint) isSupersededBy(known leaderHint) bool {
	return h.ClusterID == known.ClusterID && h.Leader != "" && (h.Term < known.Term || h.Term == known.Term && h.Leader != known.Leader)
}
