package format

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/tools/audit"
)

// fastLockCount is two sales of an answered, an unanswered and a sold-out order with five keys.
const fastLockCount = 2 * 3 * 5

func TestNewDirectoryWithFastLocks(t *testing.T) {
	directory := createFixtureDirectory(t, "-fast")
	writeFastFixture(t, directory)
	checkFastLocks(t, directory, fastLockCount, jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED)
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

// checkFastFixture is for formats 2 and 3, which have a lock on each hold, and log no failure of the sold-out order's stock.
func checkFastFixture(t *testing.T, directory string) {
	checkFastLocks(t, directory, fastLockCount+(3-1)*len(sales), jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED)
}

func checkFastLocks(t *testing.T, directory string, expectedLockCount int, soldOutStatus jorvikv1.OutcomeStatus) {
	c, outcomes := openFixture(t, directory)
	require.Equal(t, expectedLockCount, c.countLocks())
	for _, s := range sales {
		resolve := func(role orderRole) *jorvikv1.Outcome {
			return callOK(c, c.service.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: s.getOrderID(role)}).Outcome
		}
		requireEqualMessages(c.t, outcomes[s.getOrderID(roleHeld)], resolve(roleHeld))
		require.Equal(t, jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, resolve(roleUndecided).Status)
		require.Equal(t, soldOutStatus, resolve(roleSoldOut).Status)
	}
	report := c.runAudit()
	require.Empty(t, report.Violations)
	require.Equal(t, audit.RowCounts{Orders: 4, Holds: 4, Items: 1, Accounts: 1, Coupons: couponCount}, report.Rows)
}
