package replica

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
)

// A replica checkpoints when the node's log has grown by a quarter of its budget, or by
// maxLogGrowth, since the replica's last checkpoint. That bounds the replay after a restart,
// and keeps the log in a few files, which are cheaper to overwrite than to extend.
// The rest of the budget is for followers that lag.
const maxLogGrowth = 256 << 20

func (c *Config) getReplaySize() int64 { return min(c.Log.SizeBudget/4, maxLogGrowth) }

// GetLoggedBytes returns the size of all writes to the node's log. It may be called on any goroutine.
func (h *Host) GetLoggedBytes() int64 { return h.log.WrittenSize() }

// Checkpoints run one at a time, which spreads their cost evenly, until one has reached overdueUrgency.
const overdueUrgency = 1.5

// The store paces a scheduled checkpoint less from overdueUrgency on, and not at all from unpacedUrgency. The same
// holds between these shares of the write buffers' budget, so pacing ends before applying would pause.
const (
	unpacedUrgency                       = 2.0
	pacedBufferShare, unpacedBufferShare = 0.6, 0.9
)

// checkpointSchedule is the host loop's state for one replica.
type checkpointSchedule struct {
	isRunning, isRefreshing bool
	// threshold is drawn anew for every checkpoint, so that replicas that fill at
	// the same rate do not stay in step.
	threshold int
	// logOffset is the size of all log writes where the entries for the next checkpoint begin.
	logOffset int64
	// appliedIndex was reached at idleTick. The metadata group keeps it until a checkpoint covers it.
	appliedIndex uint64
	// activeCount is appliedIndex without the periodic entries, which are treated as the metadata group's are.
	activeCount uint64
	idleTick    int64
}

type checkpointCandidate struct {
	replica       *replica
	bufferedBytes int
	// urgency is at least 1 if the checkpoint is due.
	urgency float64
}

// scheduleCheckpoints starts the checkpoints that are due, and
// the truncations that have become possible.
func (h *Host) scheduleCheckpoints() {
	pinnedIndexes := map[raftlog.GroupID]uint64{}
	for _, pin := range h.log.ListPins() {
		pinnedIndexes[pin.Group] = pin.Index
	}
	var candidates []checkpointCandidate
	runningCount, waitingBytes := 0, 0
	for _, r := range h.listReplicas() {
		state, pinnedIndex := r.getPublishedState(), pinnedIndexes[raftlog.GroupID{Shard: r.shard, Replica: r.id}]
		if state.isRunning && min(max(r.retainedIndex.Load(), pinnedIndex), state.checkpointIndex) > r.log.GetTruncatedIndex() {
			r.loop.Post(func() { r.truncateLog(pinnedIndex) })
		}
		r.log.SetNeededAfter(min(state.appliedIndex, r.retainedIndex.Load()))
		if state.isApplyPaused {
			r.loop.Post(r.scheduleFlush)
		}
		if state.store != nil && !r.schedule.isRefreshing && state.store.GetReplacedSize() > 0 {
			h.startViewRefresh(r)
		}
		if r.schedule.isRunning {
			runningCount++
		} else if state.isRunning && state.appliedIndex > state.checkpointIndex {
			candidates = append(candidates, checkpointCandidate{r, state.bufferedBytes, h.computeUrgency(r, state, pinnedIndex)})
			waitingBytes += state.bufferedBytes
		} else {
			// Entries that the replica has yet to apply, as after a restart, count toward its next checkpoint.
			r.schedule.logOffset = r.log.GetWrittenSizeAt(state.checkpointIndex)
		}
	}
	writeBufferBytes.Set(float64(h.bufferedBytes.Load()))
	if h.diskSpaceWait.isWaiting {
		return
	}
	// The other half of the budget absorbs the checkpoints in progress.
	isOverBudget := func() bool { return waitingBytes > h.config.WriteBufferBytes/2 }
	if isOverBudget() {
		slices.SortStableFunc(candidates, func(a, b checkpointCandidate) int { return cmp.Compare(b.bufferedBytes, a.bufferedBytes) })
	} else {
		slices.SortStableFunc(candidates, func(a, b checkpointCandidate) int { return cmp.Compare(b.urgency, a.urgency) })
	}
	highestUrgency := 0.0
	for _, candidate := range candidates {
		highestUrgency = max(highestUrgency, candidate.urgency)
		mayRunBesideOthers := candidate.urgency >= overdueUrgency || isOverBudget()
		if runningCount == 0 && candidate.urgency >= 1 || runningCount < h.config.CheckpointConcurrency && mayRunBesideOthers {
			runningCount++
			waitingBytes -= candidate.bufferedBytes
			h.startCheckpoint(candidate.replica)
		}
	}
	h.urgencyPercent.Store(int64(100 * highestUrgency))
}

// getCheckpointBacklog is storage.Checkpoint.GetBacklog for a scheduled checkpoint.
func (r *replica) getCheckpointBacklog() float64 {
	if r.operations.hasWaiting.Load() {
		return 1
	}
	bufferShare := float64(r.host.bufferedBytes.Load()) / float64(r.config.WriteBufferBytes)
	urgency := float64(r.host.urgencyPercent.Load()) / 100
	return max((bufferShare-pacedBufferShare)/(unpacedBufferShare-pacedBufferShare), (urgency-overdueUrgency)/(unpacedUrgency-overdueUrgency))
}

// computeUrgency returns the progress toward the nearest trigger of a checkpoint, as a multiple of that trigger.
func (h *Host) computeUrgency(r *replica, state publishedState, pinnedIndex uint64) float64 {
	schedule := &r.schedule
	// The metadata group logs the oracle's bound even when idle. Without checkpoints, a bad bit
	// anywhere in two logs could stop the cluster.
	activeCount := state.appliedIndex - state.periodicEntryCount
	isActive := r.shard != keyspace.MetaShardID && activeCount != schedule.activeCount
	if schedule.appliedIndex != state.appliedIndex && (isActive || schedule.appliedIndex <= state.checkpointIndex) {
		schedule.appliedIndex, schedule.activeCount, schedule.idleTick = state.appliedIndex, activeCount, h.clock.GetTick()
	}
	if schedule.threshold == 0 {
		schedule.threshold = h.config.CheckpointBytes - int(h.config.Runtime.Uint64()%uint64(h.config.CheckpointBytes/3+1))
	}
	urgency := max(float64(state.bufferedBytes)/float64(schedule.threshold),
		float64(h.log.WrittenSize()-schedule.logOffset)/float64(h.config.getReplaySize()))
	switch {
	case state.isApplyPaused || pinnedIndex > state.checkpointIndex:
		return max(urgency, overdueUrgency)
	case h.clock.GetTick()-schedule.idleTick > h.clock.CountTicks(h.config.IdleCheckpointDelay):
		return max(urgency, 1)
	}
	return urgency
}

func (h *Host) startViewRefresh(r *replica) {
	r.schedule.isRefreshing = true
	r.loop.Post(func() {
		r.operations.enqueue(func(finish func()) {
			r.refreshView(func() {
				h.loop.Post(func() { r.schedule.isRefreshing = false })
				finish()
			})
		})
	})
}

func (h *Host) startCheckpoint(r *replica) {
	r.schedule.isRunning, r.schedule.threshold, r.schedule.logOffset = true, 0, h.log.WrittenSize()
	r.loop.Post(func() {
		r.enqueueCheckpoint(r.getCheckpointBacklog, func() {
			h.loop.Post(func() {
				r.schedule.isRunning = false
				h.scheduleCheckpoints()
			})
		})
	})
}
