package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The further row is the account's counter of adjustments, with the value 0. A cluster that is restored
// from it takes the account for one with unindexed entries, and scans the whole ledger for its filter.
func TestKnownBugBackupHasTheCounterOfALaterFirstAdjustment(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 100)
	before := f.readBackup(&jorvikv1.BackupRequest{})
	callOK(f, f.AdjustBalance, &jorvikv1.AdjustBalanceRequest{RequestId: "deposit", ShopperId: "alice", Delta: 1})
	f.requireCatalog(1, 101)
	waitUntil(t, func() bool {
		return len(f.readBackup(&jorvikv1.BackupRequest{SnapshotTs: before.SnapshotTs}).Rows) > len(before.Rows)
	})
	require.Len(t, f.readBackup(&jorvikv1.BackupRequest{SnapshotTs: before.SnapshotTs}).Rows, len(before.Rows)+1)
}
