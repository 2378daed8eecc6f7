package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// Any change of the code alters what a seed does, so a fault that random seeds
// reach rarely is kept as a script.

// TestDiskLossWhileThirdVoterIsDemoted covers a loss that left every shard
// without a leader for good. The demoted server never returns, so the operator must declare it.
func TestDiskLossWhileThirdVoterIsDemoted(t *testing.T) {
	t.Parallel()
	for _, restartsSurvivor := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsSurvivor=%t", restartsSurvivor), func(t *testing.T) {
			t.Parallel()
			const seed = 1
			settings := drawScenario(seed)
			settings.serverCount, settings.meta.DeadNodeDelay = 3, 2*time.Second
			_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
				survivor, erased, demoted := f.servers[0], f.servers[1], f.servers[2]
				f.demoteServer(demoted, survivor)
				erased.Kill()
				erased.replaceDisk(simenv.NewDisk())
				if restartsSurvivor {
					survivor.LosePower()
				}
				f.startServer(survivor)
				f.startServer(erased)
				f.requireWaitFor(demoted)
				f.removeServer(demoted)
				f.waitForCommitsWithout(demoted)
				require.Positive(t, f.operator.commandCount, "declare-lost commands")
			})
			require.NoError(t, err)
		})
	}
}

// waitForCommitsWithout waits until a quorum has confirmed each shard's leader, and dead is not a voter.
func (f *injector) waitForCommitsWithout(dead *server) {
	startTime := f.Now()
	f.waitUntil("a confirmed leader of every shard", func() error {
		for _, shard := range f.replicaMonitor.refreshShards() {
			shard.confirmLeader(func() {})
			if shard.confirmTime <= startTime || slices.Contains(keyspace.ListAddresses(shard.newest.ListVoters()), dead.Address()) {
				return fmt.Errorf("shard %d has %+v, and was last confirmed at %v", shard.newest.ID, shard.newest.Replicas, shard.confirmTime)
			}
		}
		return nil
	})
}

// TestServerLossWhileDemotionIsUncommitted covers leaders that waited for a dead
// voter's copy of a demotion without naming it, so that nobody declared it lost.
func TestServerLossWhileDemotionIsUncommitted(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.meta.DeadNodeDelay = 2 * time.Second
	for delay := 2400 * time.Millisecond; delay <= 3100*time.Millisecond; delay += 100 * time.Millisecond {
		_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
			f.workload.stopTraffic()
			lost, demoted := f.servers[1], f.servers[0]
			demoted.Pause()
			f.RunFor(delay)
			lost.StallDisk(time.Minute)
			f.RunFor(400 * time.Millisecond)
			demoted.Resume()
			f.RunFor(50 * time.Millisecond)
			f.replaceServer(lost)
		})
		require.NoError(t, err, "delay=%v", delay)
	}
}

// TestRepairContinuesAfterADroppedProposal covers a metadata leader that forgot how long
// a server had been silent whenever a burst of reports exceeded its uncommitted bytes.
func TestRepairContinuesAfterADroppedProposal(t *testing.T) {
	settings := quietScenario
	settings.shardsPerNode, settings.maxUncommittedBytes, settings.meta.DeadNodeDelay = 2, 2048, 40*time.Second
	settings.timing.MaxTaskDelay = 500 * time.Microsecond
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.stopTraffic()
		f.replaceServer(f.drawServer())
	})
	require.NoError(t, err)
}

// TestServerExitsWithoutItsLogDirectory covers a server that retried its log writes forever.
// It answered every survey, so the shards that needed its vote waited without naming it.
func TestServerExitsWithoutItsLogDirectory(t *testing.T) {
	settings := quietScenario
	settings.serverCount, settings.maxBurstSize, settings.maxLineCount = 2, 10, 1
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		s := f.servers[1]
		process := s.Process()
		s.markFaulty()
		// A failed write makes the log start another file.
		for _, name := range s.Disk().ListFiles(logDirectory) {
			s.Disk().MakeUnwritable(name)
		}
		s.Disk().Delete(logDirectory)
		f.workload.startBurst()
		require.True(t, f.RunUntil(func() bool { return !process.IsAlive() }, recoveryTimeout), "the server still runs")
	})
	require.NoError(t, err)
}

// TestFailureToJoinNamesTheRemedy relies on handleFatalError, which requires one.
func TestFailureToJoinNamesTheRemedy(t *testing.T) {
	_, err := runSimulation(1, quietScenario, getLogWriter(), func(f *injector) {
		s := f.addServer()
		f.startServer(s)
		process := s.Process()
		s.markFaulty()
		s.Disk().Delete(dataDirectory)
		require.True(t, f.RunUntil(func() bool { return !process.IsAlive() }, recoveryTimeout), "the server still runs")
	})
	require.NoError(t, err)
}

// quietScenario has no traffic but a script's own, if that calls stopTraffic at once.
var quietScenario = scenario{
	serverCount: 3, gatewayCount: 2, shardsPerNode: 0.1,
	usesMemoryEngine: true, memoryBudget: 1 << 20, segmentSize: 64 << 10, idleCheckpointDelay: 200 * time.Millisecond,
	itemCount: 1, shopperCount: 1, couponCount: 1, operationCount: 1, faultDuration: time.Second,
}

// TestTransitionSettlesTheLocksOfItsOrder covers captures and cancellations that
// retried without pause until the sweep removed those locks after 3 s.
func TestTransitionSettlesTheLocksOfItsOrder(t *testing.T) {
	for _, isCapture := range []bool{false, true} {
		_, err := runSimulation(1, quietScenario, getLogWriter(), func(f *injector) {
			f.workload.stopTraffic()
			orderID := f.commitOnlyPrimary()
			startTime := f.Now()
			if isCapture {
				sendUntilFinal(f.workload, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: orderID}, ignoreAnswer)
			} else {
				sendUntilFinal(f.workload, (*order.Service).CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: orderID}, ignoreAnswer)
			}
			f.workload.waitForCalls()
			require.Less(t, f.Now()-startTime, 500*time.Millisecond, "simulated time, isCapture=%t", isCapture)
		})
		require.NoError(t, err)
	}
}

// TestCollectionSettlesALockThatASplitMoves leaves the stock of a committed order
// locked, and captures the order. The version that proves the commit is now garbage,
// so collection must roll the lock forward first, in whichever shard it is (S13).
// The outcome must also outlive that version.
func TestCollectionSettlesALockThatASplitMoves(t *testing.T) {
	t.Parallel()
	for splitDelay := time.Duration(0); splitDelay < 1400*time.Millisecond; splitDelay += 200 * time.Millisecond {
		t.Run(fmt.Sprint("splitDelay=", splitDelay), func(t *testing.T) {
			t.Parallel()
			settings := quietScenario
			settings.meta = meta.Config{GCInterval: 700 * time.Millisecond, Retention: 300 * time.Millisecond}
			_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
				f.workload.stopTraffic()
				f.RunFor(2 * time.Second) // The collector caches the directory.
				orderID := f.commitOnlyPrimary()
				sendUntilFinal(f.workload, (*order.Service).CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: orderID}, ignoreAnswer)
				f.RunFor(splitDelay)
				f.splitAt(schema.GetStockPosition(reservedID))
			})
			require.NoError(t, err)
		})
	}
}

// commitOnlyPrimary places an order, and kills its gateway before its secondaries commit.
func (f *injector) commitOnlyPrimary() (orderID string) {
	request, g := f.workload.addProbeOrder(), f.gateways[0]
	request.Lines[0].PerShopperLimit = 1000 // Its counter does not exist until the lock commits.
	call := f.workload.history.StartCall(request, string(g.Address()))
	response, err := waitForResult(f.simulation, func(done func(*jorvikv1.PlaceOrderResponse, error)) {
		g.service.PlaceOrder(request, func(response *jorvikv1.PlaceOrderResponse, err error) {
			g.Kill()
			done(response, err)
		})
	})
	f.workload.history.EndCall(call, requireValue(response, err), nil)
	f.startGateway(g)
	return request.OrderId
}

func (f *injector) splitAt(position keyspace.Position) {
	isSplit := false
	f.requestSplitAt(position, func(keyspace.Descriptor) { isSplit = true })
	if !f.RunUntil(func() bool { return isSplit }, recoveryTimeout) {
		f.failf("no shard split at position %010x", position)
	}
}

// TestChildReachesAVoterThatItsParentHasDemoted covers a cycle of waits: the parent's commit needed
// a snapshot, that needed the child's commit, and that needed a learner which gets no entry before the first.
func TestChildReachesAVoterThatItsParentHasDemoted(t *testing.T) {
	settings := quietScenario
	settings.idleCheckpointDelay = 2 * time.Second
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		f.workload.stopTraffic()
		demoted, restored := f.servers[0], f.servers[2]
		oldDisk := restored.Disk().Clone()
		f.commitOnlyPrimary()
		f.RunFor(8 * time.Second) // The log is truncated beyond oldDisk.
		demoted.Kill()
		f.RunFor(2800 * time.Millisecond)
		f.splitAt(schema.GetStockPosition(reservedID))
		f.RunFor(500 * time.Millisecond)
		f.servers[1].LosePower()
		restored.Kill()
		restored.replaceDisk(oldDisk)
		f.startAll()
	})
	require.NoError(t, err)
}

// TestSurvivorsDiskFailsBeforeItsForcedEntryIsCopied covers the one wait in which the operator
// accepts a loss. The third voter has heard of the forced entry, and lacks nothing else.
func TestSurvivorsDiskFailsBeforeItsForcedEntryIsCopied(t *testing.T) {
	t.Parallel()
	settings := quietScenario
	settings.damagesManyStores, settings.usesMemoryEngine = true, false
	settings.operationCount, settings.maxBurstSize, settings.maxLineCount, settings.maxStock, settings.maxBalance = 100, 10, 1, 100, 5000
	var operatorOfRun *operator
	_, err := runSimulation(1, settings, getLogWriter(), func(f *injector) {
		operatorOfRun = f.operator
		f.RunFor(time.Second)
		shard, damaged := f.replicaMonitor.refreshShards()[1], f.servers[0]
		for _, s := range f.servers {
			s.Kill()
		}
		for _, store := range listStores(damaged.Disk()) {
			if store.shard == shard.newest.ID {
				damaged.Disk().Overwrite(store.getPath()+"/MANIFEST", make([]byte, 64), 0)
			}
		}
		f.startAll()
		var survivor *server
		for deadline := f.Now() + 10*time.Second; survivor == nil && f.Now() < deadline; f.RunFor(10 * time.Microsecond) {
			for _, s := range f.servers[1:] {
				s.surveyReplica(shard.newest.ID, func(report recovery.ReplicaReport) {
					if report.Condition == recovery.ConditionIntact && !report.Log.Contains(report.Membership.Entry) {
						survivor = f.servers[3-slices.Index(f.servers, s)]
					}
				})
			}
		}
		require.NotNil(t, survivor, "no voter has heard of an entry that it lacks")
		survivor.Kill()
		survivor.replaceDisk(simenv.NewDisk())
		survivor.replacedDisks = nil
		f.startAll()
	})
	require.NoError(t, err)
	require.Positive(t, operatorOfRun.commandCount, "declare-lost commands")
}
