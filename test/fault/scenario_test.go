package fault

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
	"github.com/jorvik-market/jorvik/internal/tools/verify"
)

// scenario is a cluster under recorded traffic.
type scenario struct {
	*testCluster
	recording *verify.Recording
	rate      int
}

// runScenario records traffic while injectFaults runs, and checks the history. injectFaults must
// leave the cluster able to recover. With -long it is called longRoundCount times.
func runScenario(t *testing.T, config localcluster.Config, longRoundCount int, injectFaults func(*scenario)) {
	s := &scenario{testCluster: startCluster(t, config), rate: getSessionRate()}
	var err error
	s.recording, err = verify.Start(t.Context(), verify.Config{Connection: s.getConnection(), Rate: s.rate, Seed: *seed, ExpectedDuration: time.Minute})
	require.NoError(t, err)
	defer s.recording.Close()
	stopLoad := s.startLoad()
	defer stopLoad()

	s.runTraffic()
	for range selectBySize(1, longRoundCount) {
		injectFaults(s)
	}
	s.waitUntilAvailable()
	s.checkAudit() // During the traffic.
	stopLoad()
	s.checkHistory()
	s.waitUntilUnlocked()
	s.checkAudit()
}

// startLoad repeats a checked workload until the returned function is called, if -long is set.
func (s *scenario) startLoad() (stop func()) {
	spec, err := bench.LoadSpec("zipf")
	require.NoError(s.t, err)
	spec.Accounts, spec.Phases = 20_000, []bench.Phase{{Seconds: 8, Rate: *loadRate, HotFraction: 0.3}}
	config := bench.Config{Spec: spec, Interface: bench.InterfaceStream, Connection: s.getConnection(), WorkerCount: 1, Logf: func(string, ...any) {}}
	running, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for *isLong && *loadRate > 0 && gatewaypool.Sleep(running, 10*time.Millisecond) {
			config.Prefix = bench.NewPrefix()
			report, err := bench.Run(s.t.Context(), config, nil)
			if err == nil {
				assert.Empty(s.t, report.Violations, "the unrecorded load")
				s.logf("load: %d of %d committed, %v", report.Summary.Counts.Committed, report.Summary.Counts.Scheduled, report.Summary.Orders)
			} else if !gatewaypool.IsTransient(status.Code(err)) { // A run cannot start during an outage.
				assert.NoError(s.t, err, "the unrecorded load")
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// runTraffic returns once a number of sessions have finished, with or without errors.
func (s *scenario) runTraffic() {
	target := s.recording.GetSessionCount() + int64(selectBySize(s.rate/2, s.rate))
	require.Eventually(s.t, func() bool { return s.recording.GetSessionCount() >= target }, recoveryTimeout, 10*time.Millisecond, "the traffic stalled")
}

// waitUntilAvailable requires that orders get outcomes in the present state, and lets some run.
func (s *scenario) waitUntilAvailable() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), recoveryTimeout)
	defer cancel()
	start := time.Now()
	require.NoError(s.t, s.recording.WaitUntilAvailable(ctx))
	s.logf("available after %v", time.Since(start).Round(time.Millisecond))
	s.runTraffic()
}

// restartAndWait restarts the named processes, and waits until the cluster is ready and serves.
func (s *scenario) restartAndWait(names ...string) {
	s.t.Helper()
	s.restart(names...)
	s.waitUntilReady()
	s.waitUntilAvailable()
}

func (s *scenario) findHotVoters() []string { return s.findVoters(s.recording.GetHotItemID()) }

func (s *scenario) findHotLeader() string { return s.findHotVoters()[0] }

// forEachLeader calls inject with the leader of the hot item's shard, and then with the oracle's.
// A fault lasts until the server is ready again, because its replicas may have been demoted (S26).
func (s *scenario) forEachLeader(inject func(name string)) {
	inject(s.findHotLeader())
	s.waitUntilReady()
	inject(s.findOracle())
	s.waitUntilReady()
}

func (s *scenario) checkHistory() *verify.History {
	recorded, err := s.recording.Finish(s.t.Context())
	if assert.NoError(s.t, err) {
		report := verify.Check(recorded)
		var text strings.Builder
		require.NoError(s.t, report.WriteText(&text))
		s.t.Log("\n" + text.String())
		assert.True(s.t, report.Passed, "the history of %d calls failed the check", len(recorded.Calls))
	}
	if s.t.Failed() {
		file, err := os.Create(filepath.Join(s.directory, "history.jsonl"))
		require.NoError(s.t, err)
		require.NoError(s.t, errors.Join(recorded.WriteJSONLines(file), file.Close()))
		s.t.FailNow()
	}
	return recorded
}
