package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

// backedUpSale is what remains of a sale whose servers are gone.
type backedUpSale struct {
	destination *destination
	history     *history.History
	// backup is the last status, and startedAt the time of the first base.
	backup    *jorvikv1.ContinuousBackup
	startedAt time.Time
	// clusterID is that of the cluster that started the backup.
	clusterID meta.ClusterID
	// times are those of some commits and snapshots. sourceRows has the source's rows at the last recoverable one.
	times      []time.Time
	sourceRows *jorvikv1.BackupResponse
}

// TestRestoresMatchTheRecordedSale runs a sale and a continuous backup under random faults, also of the destination.
// It restores several times into other clusters, under faults too, and checks their rows against the sale's history.
func TestRestoresMatchTheRecordedSale(t *testing.T) {
	t.Parallel()
	firstSeed, seedCount := getSeedRange(min(quickSeedCount/4, 4))
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer reportFailure(t)
			sale := runBackedUpSale(t, seed)
			random := rand.New(rand.NewPCG(seed, 3))
			from, until := sale.backup.RecoverableFrom.AsTime(), sale.backup.RecoverableUntil.AsTime()
			times := []time.Time{drawElement(random, sale.times...), drawElement(random, sale.times...)}
			slices.SortFunc(times, time.Time.Compare)
			for index, restoredTime := range append(times, time.Time{}) {
				if index == 1 {
					_, err := archive.Prune(t.Context(), sale.destination.Store, restoredTime)
					require.NoError(t, err)
				}
				err := sale.restoreAndCheck(t, seed+uint64(index), restoredTime)
				isPromised := restoredTime.IsZero() || !restoredTime.Before(from) && !restoredTime.After(until)
				if isPromised || status.Code(err) != codes.OutOfRange {
					require.NoError(t, err, "restore of %v, with the status {%v}", restoredTime, sale.backup)
				}
			}
		})
	}
}

func runBackedUpSale(t *testing.T, seed uint64) *backedUpSale {
	sale, settings, random := &backedUpSale{destination: newDestination(seed)}, drawScenario(seed), rand.New(rand.NewPCG(seed, 4))
	settings.backups = sale.destination.getSettings()
	settings.getBackupDelay = sale.destination.drawDelay
	settings.backups.RoundInterval = drawElement(random, 0, time.Second)
	settings.backups.BaseInterval = drawElement(random, 0, 3*time.Second)
	settings.backups.ObjectBytes = drawElement(random, 0, 200, 2000)
	// With the short retention, a fault lets the safe point pass the backup.
	settings.meta.Retention = drawElement(random, 0, 0, 3*time.Second)
	var source *workload
	_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
		source, sale.clusterID = f.workload, f.clusterID
		sale.startedAt = f.startBackup().RecoverableFrom.AsTime()
		f.repeatWhile(func() bool { return f.isActive }, 2*time.Second, func() {
			sale.destination.failureRate = drawElement(f.Random(), 0, 0, 0, 0.2, 1)
		})
		sale.destination.injectDelays(f.simulation, func() bool { return f.isActive })
		f.injectRandomFaults()
		f.workload.stopTraffic()
		f.heal()
		sale.destination.failureRate = 0
		f.workload.waitForCalls()
		f.RunFor(maxBlockedDuration) // A call that still blocks would make the stop fail, without the last rejections.
		sale.recordEnd(f.workload)
	})
	require.NoError(t, err)
	if !settings.expiresSnapshots() && sale.clusterID == source.cluster.clusterID {
		require.Equal(t, sale.startedAt, sale.backup.RecoverableFrom.AsTime(), "the recoverable times have a gap")
	}
	return sale
}

func (s *backedUpSale) recordEnd(w *workload) {
	var lastTS keyspace.Timestamp
	for _, timestamp := range w.timestamps {
		s.times, lastTS = append(s.times, keyspace.Timestamp(timestamp).Time()), max(lastTS, keyspace.Timestamp(timestamp))
	}
	w.waitUntil("the backup of the last commit", func() error {
		backup := w.cluster.getBackupStatus()
		if strings.Contains(backup.Error, "--accept-loss") && w.cluster.clusterID != s.clusterID {
			return errors.Join(errors.New(backup.Error), w.cluster.requestBackupStart(backupURL))
		}
		return checkRecoverable(backup, lastTS.Time())
	})
	s.history, s.backup = &w.history, w.cluster.stopBackup()
	plan, err := archive.VerifySnapshot(context.Background(), s.destination.Store, time.Time{}, 0, "")
	w.checkNoError(err)
	// A short retention may have expired the snapshot.
	s.sourceRows, _ = readAllRows(w, uint64(plan.SnapshotTS))
}

// readAllRows keeps its calls out of the history.
func readAllRows(w *workload, snapshotTS uint64) (*jorvikv1.BackupResponse, error) {
	return waitForResult(w.simulation, func(done func(*jorvikv1.BackupResponse, error)) {
		concatenatePages((*order.Service).Backup)(w.cluster.gateways[0].service, &jorvikv1.BackupRequest{SnapshotTs: snapshotTS}, done)
	})
}

// startRestoreTarget returns an empty cluster whose servers read from source, and whose clocks have passed its last time.
func startRestoreTarget(t *testing.T, seed uint64, source *destination, lastTime time.Time) *workload {
	settings, random := quietScenario, rand.New(rand.NewPCG(seed, 5))
	settings.serverCount, settings.shardsPerNode = drawElement(random, 3, 4, 5), drawElement(random, 0.1, 0.5)
	settings.backups = source.getSettings()
	settings.backups.ObjectBytes = drawElement(random, 0, 100, 1000)
	s := &simulation{Simulator: simenv.New(seed, simenv.Config{Log: getLogWriter()}), scenario: settings}
	s.logger = s.NewLogger("test")
	closeExports := s.closeExports
	t.Cleanup(func() {
		closeExports()
		closeExports = nil // A finished subtest still refers to this function, which would keep every seed's simulation in memory.
	})
	s.RunFor(lastTime.Sub(s.AddHost("clock").Start().WallTime()))
	return newWorkload(startCluster(s))
}

// restoreAndCheck interrupts the restore once, and crashes servers during it.
func (s *backedUpSale) restoreAndCheck(t *testing.T, seed uint64, until time.Time) error {
	w := startRestoreTarget(t, seed, s.destination, s.backup.RecoverableUntil.AsTime())
	c := w.cluster
	s.destination.failureRate = drawElement(w.Random(), 0, 0.02)
	w.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 5 * time.Millisecond, DropRate: 0.01, DuplicateRate: 0.02})
	for range w.Random().IntN(3) {
		w.After(w.DrawDuration(0, time.Second), func() {
			drawElement(w.Random(), c.servers...).LosePower()
			w.After(w.DrawDuration(0, 3*time.Second), c.startAll)
		})
	}
	result, err := c.restoreBackup(until, func(progress *jorvikv1.RestoreContinuousBackupResponse) bool { return progress.SnapshotTs == 0 })
	if err != nil {
		return err
	}
	w.RunFor(w.DrawDuration(0, time.Second))
	require.False(t, result.IsFinished)
	if !until.IsZero() {
		_, err = c.restoreBackup(time.Time{}, nil)
		require.ErrorContains(t, err, "resume that restore with --until "+until.UTC().Format(time.RFC3339Nano))
	}
	if result, err = c.restoreBackup(until, nil); err != nil {
		return err
	}
	if !until.IsZero() {
		require.Equal(t, until.UTC(), result.SnapshotTime.AsTime())
	}
	w.RunFor(5 * time.Second)
	s.checkRows(t, w, result.SnapshotTs)
	s.checkOutcomes(t, w, result.SnapshotTs)
	return nil
}

// checkRows adds the restored cluster's lists to the sale's history, as if the source had given them.
func (s *backedUpSale) checkRows(t *testing.T, w *workload, snapshotTS uint64) {
	sendUntilFinal(w, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	sendUntilFinal(w, concatenatePages((*order.Service).ListHolds), &jorvikv1.ListHoldsRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	sendUntilFinal(w, concatenatePages((*order.Service).ListItems), &jorvikv1.ListItemsRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	sendUntilFinal(w, concatenatePages((*order.Service).ListAccounts), &jorvikv1.ListAccountsRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	sendUntilFinal(w, concatenatePages((*order.Service).ListCoupons), &jorvikv1.ListCouponsRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	sendUntilFinal(w, concatenatePages((*order.Service).ListLedgerEntries), &jorvikv1.ListLedgerEntriesRequest{SnapshotTs: snapshotTS}, ignoreAnswer)
	w.waitForCalls()
	for _, call := range w.history.Calls {
		if !history.IsRetryable(call.Err) {
			require.NoError(t, call.Err)
			s.history.EndCall(s.history.StartCall(call.Request, "restored"), call.Response, nil)
		}
	}
	require.Empty(t, s.history.Check())
	if s.sourceRows.GetSnapshotTs() == snapshotTS {
		restored := callUntilFinal(t, w, concatenatePages((*order.Service).Backup), &jorvikv1.BackupRequest{SnapshotTs: snapshotTS})
		require.Equal(t, decodeRows(t, s.sourceRows), decodeRows(t, restored))
	}
}

// decodeRows omits the counters that equal absent ones, and the gates that equal none.
func decodeRows(t *testing.T, backup *jorvikv1.BackupResponse) (rows []kv.Row) {
	snapshotTS := keyspace.Timestamp(backup.SnapshotTs)
	for _, numbered := range backup.Rows {
		encoded, hasData := restore.RemoveRowNumber(snapshotTS, numbered)
		if !hasData {
			continue
		}
		row, err := restore.DecodeBackupRow(snapshotTS, encoded)
		require.NoError(t, err)
		if row.Kind == kv.RowCounter && bytes.Equal(row.Value, new(kv.Gate).Encode()) {
			row.Value = nil
		}
		if row.Kind != kv.RowCounter || row.Counter != 0 || row.Value != nil {
			rows = append(rows, row)
		}
	}
	return rows
}

// checkOutcomes requires every rejection and abort that was answered before the oracle reached snapshotTS.
func (s *backedUpSale) checkOutcomes(t *testing.T, w *workload, snapshotTS uint64) {
	var lastInstant history.Instant
	for _, call := range s.history.Calls {
		request, isRead := call.Request.(*jorvikv1.ReadSnapshotRequest)
		if isRead && request.SnapshotTs == 0 && call.Response != nil && call.Response.(snapshotResponse).GetSnapshotTs() <= snapshotTS {
			lastInstant = max(lastInstant, call.Start)
		}
	}
	for _, call := range s.history.Calls {
		response, hasOutcome := call.Response.(interface{ GetOutcome() *jorvikv1.Outcome })
		if !hasOutcome || call.End > lastInstant {
			continue
		}
		expected := response.GetOutcome()
		if expected.GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED || expected.GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED {
			request := &jorvikv1.GetOutcomeRequest{OrderId: call.Request.(interface{ GetOrderId() string }).GetOrderId()}
			sendUntilFinal(w, (*order.Service).GetOutcome, request, func(actual *jorvikv1.GetOutcomeResponse, err error) {
				require.True(t, proto.Equal(expected, actual.GetOutcome()), "restored {%v}, %v, after %v", actual, err, call)
			})
		}
	}
	w.waitForCalls()
}
