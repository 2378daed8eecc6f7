package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// A fast attempt lasts a few milliseconds, so faults at random times rarely fall inside one.

// listFastPrewrites returns the fast prewrites in message.
func listFastPrewrites(message simenv.Message) (locks []kv.Lock) {
	if message.Channel == transport.ChannelShardRequest {
		visitCommands(message.Data, func(command *kv.Command) {
			if command.Op == kv.OpPrewriteFast {
				locks = append(locks, command.Lock)
			}
		})
	}
	return locks
}

// splitAtFastPrewrite moves a key to a new shard while a fast attempt locks it, or is about to.
func (f *injector) splitAtFastPrewrite() {
	isPrimary, isDone := f.DrawBool(0.6), false
	f.addMessageFilter(time.Second, func(message simenv.Message) bool {
		for _, lock := range listFastPrewrites(message) {
			if !isDone && isPrimary == (len(lock.Primary) == 0) {
				isDone = true
				f.runWhileActive(f.DrawDuration(0, time.Millisecond), func() { f.requestSplitAt(keyspace.GetPosition(lock.Key), ignoreDescriptor) })
			}
		}
		return true
	})
	f.workload.startBurst()
}

// lateLock lets a snapshot fall between an order's batch_ts and its locks. The stock's shard
// must keep the order above that snapshot (S18), also after an election or a split (S20).
type lateLock struct {
	isScan bool
	change stockShardChange
	// isOracleLate makes a new leader serve before it has its timestamp.
	isOracleLate bool
}

type stockShardChange string

const (
	changeNothing stockShardChange = "nothing"
	changeLeader  stockShardChange = "leader"
	changeRange   stockShardChange = "range"
)

var stockShardChanges = []stockShardChange{changeNothing, changeLeader, changeRange}

func (f *injector) injectRandomLateLock() {
	f.injectLateLock(lateLock{isScan: f.DrawBool(0.5), change: drawElement(f.Random(), stockShardChanges...), isOracleLate: f.DrawBool(0.5)})
}

func (f *injector) injectLateLock(fault lateLock) {
	// The delay is below the silence after which a coordinator aborts a fast attempt.
	delay := f.DrawDuration(30*time.Millisecond, 120*time.Millisecond)
	f.logFault("late lock", "fault", fault, "delay", delay)
	f.delayFastPrewrites(delay)
	if fault.isOracleLate {
		f.addMessageFilter(2*delay, func(message simenv.Message) bool {
			return message.Channel != transport.ChannelOracleReply || f.findServer(message.To) == nil
		})
	}
	f.workload.placeOrder(f.workload.addProbeOrder())
	f.runWhileActive(delay/3, func() {
		if fault.isScan {
			sendRead(f.workload, concatenatePages((*order.Service).ListItems), &jorvikv1.ListItemsRequest{})
		} else {
			sendRead(f.workload, (*order.Service).ReadSnapshot, &jorvikv1.ReadSnapshotRequest{ItemIds: []string{reservedID}})
		}
	})
	f.runWhileActive(2*delay/3, func() { f.changeStockShard(fault.change) })
}

// delayFastPrewrites holds every message with a fast prewrite until delay has passed.
func (f *injector) delayFastPrewrites(delay time.Duration) {
	releaseTime := f.Now() + delay
	f.addMessageFilter(delay, func(message simenv.Message) bool {
		if len(listFastPrewrites(message)) == 0 {
			return true
		}
		f.After(releaseTime-f.Now(), func() { f.Deliver(message) })
		return false
	})
}

func (f *injector) changeStockShard(change stockShardChange) {
	position := schema.GetStockPosition(reservedID)
	if change == changeRange {
		f.requestSplitAt(position, ignoreDescriptor)
	}
	for _, leader := range f.findLeaders() {
		if change == changeLeader && leader.Descriptor.Range.Contains(position) {
			replicas := leader.Descriptor.Replicas
			index := slices.Index(keyspace.ListAddresses(replicas), leader.server.Address())
			leader.requestTransfer(replicas[(index+1)%len(replicas)])
		}
	}
}

func TestLateLockCommitsAboveAnEarlierSnapshot(t *testing.T) {
	for _, change := range stockShardChanges {
		for _, fault := range []lateLock{{false, change, false}, {false, change, true}, {true, change, false}} {
			_, err := runSimulation(1, quietScenario, getLogWriter(), func(f *injector) {
				f.workload.stopTraffic()
				f.RunFor(2 * time.Second) // The gateways learn the leaders.
				f.Intercept(f.filterMessage)
				f.injectLateLock(fault)
				f.RunFor(time.Second)
			})
			require.NoError(t, err, "%+v", fault)
		}
	}
}

// containsCommand reports whether message is a shard request with a command of one of ops.
func containsCommand(message simenv.Message, ops ...kv.Op) (isFound bool) {
	if message.Channel == transport.ChannelShardRequest {
		visitCommands(message.Data, func(command *kv.Command) { isFound = isFound || slices.Contains(ops, command.Op) })
	}
	return isFound
}

// visitCommands calls visit with each command of a shard request.
func visitCommands(message []byte, visit func(*kv.Command)) {
	requireValue(message, kv.VisitBatches(message, func(_ kv.SessionID, _ keyspace.ShardID, commands []byte) {
		for reader := wire.NewReader(commands); reader.Len() > 0; {
			var command kv.Command
			visit(requireValue(&command, command.Decode(&reader)))
		}
	}))
}
