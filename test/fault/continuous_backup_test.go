package fault

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/s3test"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
	"github.com/jorvik-market/jorvik/internal/tools/verify"
)

const (
	bucketURL = "s3://" + s3test.Bucket + "/shop"
	// maxOracleLead is how far a timestamp may be ahead of the clocks.
	maxOracleLead = 250 * time.Millisecond
)

// lostSale is what remains of a sale whose servers are gone.
type lostSale struct {
	environment  []string
	identityPath string
	history      *verify.History
	// The history's times count from at most startTime.
	startTime time.Time
}

// The sale runs through a failover and an outage of the bucket, and then loses every server. They return only to complete
// the clients' record. Clusters of other sizes then restore the last time from before that loss, and one within the outage.
func TestContinuousBackupSurvivesTheLossOfEveryServer(t *testing.T) {
	acquireClusterSlot(t)
	bucket := s3test.Start(t)
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	sale := &lostSale{environment: bucket.GetEnvironment(), identityPath: filepath.Join(t.TempDir(), "key.txt")}
	require.NoError(t, os.WriteFile(sale.identityPath, []byte(identity.String()+"\n"), 0o600))
	s := &scenario{testCluster: startAnotherCluster(t, localcluster.Config{NodeCount: 4, Environment: sale.environment}), rate: getSessionRate()}
	s.recording, err = verify.Start(t.Context(), verify.Config{Connection: s.getConnection(), Rate: s.rate, Seed: *seed, ExpectedDuration: time.Minute})
	require.NoError(t, err)
	defer s.recording.Close()
	sale.startTime = time.Now()

	s.runTraffic()
	s.runClientCommand("backup", "start", bucketURL, "--recipient", identity.Recipient().String())
	s.waitUntilRecoverable(time.Time{})
	oracle := s.findOracle()
	s.kill(oracle)
	s.waitUntilAvailable()
	bucket.Pause()
	s.restartAndWait(oracle)
	outageTime := time.Now()
	s.waitUntilAvailable()
	bucket.Resume()
	promisedTime := s.waitUntilRecoverable(time.Now())

	servers := s.listServers()
	s.kill(servers...)
	lossTime := time.Now()
	var latest struct {
		SnapshotTime time.Time `json:"snapshot_time"`
	}
	output, exitStatus := s.runCommand("restore", bucketURL, "--dry-run", "--json", "--identity", sale.identityPath)
	require.Zero(t, exitStatus, output)
	require.NoError(t, json.Unmarshal([]byte(output), &latest), output)
	require.False(t, latest.SnapshotTime.Before(promisedTime))
	s.logf("the backup lacks the last %v", lossTime.Sub(latest.SnapshotTime))
	s.restartAndWait(servers...)
	sale.history = s.checkHistory()
	s.kill(s.listProcesses()...)
	for _, name := range servers {
		require.NoError(t, s.EraseDisk(name))
	}
	s.requireNoneLogged(s3test.SecretKey)

	sale.restoreAndCheck(t, 3, latest.SnapshotTime).requireNoneLogged(s3test.SecretKey, identity.String())
	sale.restoreAndCheck(t, 5, outageTime)
}

func (c *testCluster) runClientCommand(args ...string) string {
	output, exitStatus := c.runCommand(append(args, "--address", c.GatewayAddresses()[0], "--timeout", recoveryTimeout.String())...)
	require.Zero(c.t, exitStatus, output)
	return output
}

// waitUntilRecoverable returns the first recoverable_until that has reached target.
func (c *testCluster) waitUntilRecoverable(target time.Time) time.Time {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(100 * time.Millisecond) {
		backup, err := c.store.GetContinuousBackup(c.t.Context())
		if until := backup.GetRecoverableUntil(); until != nil && !until.AsTime().Before(target) {
			c.logf("the backup is {%v}", &jorvikv1.ContinuousBackup{RecoverableUntil: until, LagMs: backup.LagMs})
			return until.AsTime()
		}
		require.True(c.t, time.Now().Before(deadline), "timeout waiting for the backup of %v: error %v, status {%v}", target, err, backup)
	}
}

func (c *testCluster) requireNoneLogged(secrets ...string) {
	for _, name := range c.listProcesses() {
		log, err := os.ReadFile(c.LogPath(name))
		require.NoError(c.t, err)
		for _, secret := range secrets {
			require.False(c.t, strings.Contains(string(log), secret), "the log of %s has a secret", name)
		}
	}
}

func (s *lostSale) restoreAndCheck(t *testing.T, nodeCount int, until time.Time) *testCluster {
	c := startAnotherCluster(t, localcluster.Config{NodeCount: nodeCount, IsForRestore: true, Environment: s.environment})
	output := c.runClientCommand("restore", bucketURL, "--json", "--identity", s.identityPath, "--until", until.Format(time.RFC3339Nano))
	var result struct {
		SnapshotTS uint64 `json:"snapshot_ts,string"`
	}
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&result), output)
	s.checkRows(c, result.SnapshotTS)
	s.checkOutcomes(c, until.Truncate(time.Millisecond).Sub(s.startTime)-maxOracleLead)
	c.checkAudit()
	c.kill(c.listProcesses()...)
	return c
}

// checkRows repeats the reads of every key at snapshotTS, and checks them as if the source had answered.
func (s *lostSale) checkRows(c *testCluster, snapshotTS uint64) {
	extended, end := *s.history, s.history.Calls[len(s.history.Calls)-1].End
	extended.Calls = slices.Clone(extended.Calls)
	orderCount := 0
	for _, call := range s.history.Calls {
		if !call.IsFinal || call.Response == nil {
			continue
		}
		request := proto.CloneOf(call.Request.(*jorvikv1.ReadSnapshotRequest))
		request.SnapshotTs = snapshotTS
		response, err := c.store.ReadSnapshot(c.t.Context(), request)
		require.NoError(c.t, err)
		orderCount += len(response.Orders)
		extended.Calls = append(extended.Calls, &verify.Call{Request: request, Response: response, Start: end + 1, End: end + 2})
	}
	require.Positive(c.t, orderCount)
	for _, result := range verify.Check(&extended).Promises {
		require.Empty(c.t, result.Examples, result.Promise)
	}
	c.logf("%d restored orders match the record", orderCount)
}

// checkOutcomes requires every outcome that a client had by the given time of the history.
func (s *lostSale) checkOutcomes(c *testCluster, end time.Duration) {
	counts := map[jorvikv1.OutcomeStatus]int{}
	var group errgroup.Group
	group.SetLimit(64)
	for _, call := range s.history.Calls {
		response, hasOutcome := call.Response.(interface{ GetOutcome() *jorvikv1.Outcome })
		if !hasOutcome || call.End > end || response.GetOutcome() == nil {
			continue
		}
		expected := response.GetOutcome()
		counts[expected.Status]++
		group.Go(func() error {
			actual, err := c.store.GetOutcome(c.t.Context(), call.Request.(interface{ GetOrderId() string }).GetOrderId())
			if err != nil || !proto.Equal(expected, actual) {
				return fmt.Errorf("the restored outcome is {%v}, with the error %w, after %v", actual, err, call)
			}
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
	require.Positive(c.t, counts[jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED])
	c.logf("the outcomes match: %v", counts)
}
