package format

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

// fastLockCount is two sales of an answered and an unanswered order with six keys, and of
// a sold-out one without its stock.
const fastLockCount = 2 * (6 + 6 + 5)

func TestNewDirectoryWithFastLocks(t *testing.T) {
	directory := createFixtureDirectory(t, "-fast")
	writeFastFixture(t, directory)
	checkFastFixture(t, directory)
}

// writeFastFixture leaves orders that exist only as fast locks and batch records, in
// checkpoints and in the log.
func writeFastFixture(t *testing.T, directory string) {
	c := startCluster(t, filepath.Join(directory, dataDirectory), meta.Config{})
	c.loadCatalog()
	c.RunFor(backgroundWorkTime)
	outcomes := outcomesByID{}
	for _, s := range sales {
		c.RunFor(3 * idleCheckpointDelay)
		outcomes[s.getOrderID(roleHeld)] = c.abandonAfterAnswer(s.newOrder(roleHeld))
		c.abandonBeforeCommit(s.newOrder(roleUndecided))
		c.abandonBeforeCommit(s.newOrder(roleSoldOut))
	}
	require.Equal(t, fastLockCount, c.countLocks())
	c.server.Kill()
	writeOutcomes(t, directory, outcomes)
}

func checkFastFixture(t *testing.T, directory string) {
	c, outcomes := openFixture(t, directory)
	require.Equal(t, fastLockCount, c.countLocks())
	for _, s := range sales {
		resolve := func(role orderRole) *jorvikv1.Outcome {
			return callOK(c, c.service.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: s.getOrderID(role)}).Outcome
		}
		requireEqualMessages(c.t, outcomes[s.getOrderID(roleHeld)], resolve(roleHeld))
		require.Equal(t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, resolve(roleUndecided).Status)
		require.Equal(t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED, resolve(roleSoldOut).Status)
	}
	report := c.runAudit()
	require.Empty(t, report.Violations)
	require.Equal(t, audit.RowCounts{Orders: 4, Holds: 4, Items: 1, Accounts: 1, Coupons: couponCount}, report.Rows)
}
