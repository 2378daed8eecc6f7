package replica

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// A replica checkpoints before the node's log has grown by 1/logTargetDivisor of its
// budget since the replica's last checkpoint. That bounds the replay after a restart,
// and keeps the log in a few files, which are cheaper to overwrite than to extend.
// The rest of the budget is for followers that lag.
const logTargetDivisor = 4

// checkpointSchedule is the host loop's state for one replica.
type checkpointSchedule struct {
	isRunning bool
	// threshold is drawn anew for every checkpoint, so that replicas that fill at
	// the same rate do not stay in step.
	threshold int
	// logOffset is the size of all log writes when the replica last had nothing to checkpoint.
	logOffset int64
	// appliedIndex has been unchanged since idleTick.
	appliedIndex uint64
	idleTick     int64
}

type checkpointCandidate struct {
	replica       *replica
	bufferedBytes int
	isDue         bool
}

// scheduleCheckpoints starts the checkpoints that are due, largest first, and
// the truncations that have become possible.
func (h *Host) scheduleCheckpoints() {
	pinnedIndexes := map[keyspace.ShardID]uint64{}
	for _, pin := range h.log.ListPins() {
		pinnedIndexes[pin.Group.Shard] = pin.Index
	}
	var candidates []checkpointCandidate
	runningCount, waitingBytes := 0, 0
	for _, r := range h.listReplicas() {
		state, pinnedIndex := r.getPublishedState(), pinnedIndexes[r.shard]
		if state.isRunning && min(max(r.retainedIndex.Load(), pinnedIndex), state.checkpointIndex) > r.log.getTruncatedIndex() {
			r.loop.Post(func() { r.truncateLog(pinnedIndex) })
		}
		if state.isApplyPaused {
			r.loop.Post(r.scheduleFlush)
		}
		if r.schedule.isRunning {
			runningCount++
		} else if state.isRunning && state.appliedIndex > state.checkpointIndex {
			isDue := h.isCheckpointDue(&r.schedule, state) || pinnedIndex > state.checkpointIndex
			candidates = append(candidates, checkpointCandidate{r, state.bufferedBytes, isDue})
			waitingBytes += state.bufferedBytes
		} else {
			r.schedule.logOffset = h.log.WrittenSize()
		}
	}
	writeBufferBytes.Set(float64(h.bufferedBytes.Load()))
	slices.SortStableFunc(candidates, func(a, b checkpointCandidate) int { return cmp.Compare(b.bufferedBytes, a.bufferedBytes) })
	for _, candidate := range candidates {
		// The other half of the budget absorbs the checkpoints in progress.
		if runningCount < h.config.CheckpointConcurrency && (candidate.isDue || waitingBytes > h.config.WriteBufferBytes/2) {
			runningCount++
			waitingBytes -= candidate.bufferedBytes
			h.startCheckpoint(candidate.replica)
		}
	}
}

func (h *Host) isCheckpointDue(schedule *checkpointSchedule, state publishedState) bool {
	if schedule.appliedIndex != state.appliedIndex {
		schedule.appliedIndex, schedule.idleTick = state.appliedIndex, h.tickCount.Load()
	}
	if schedule.threshold == 0 {
		schedule.threshold = h.config.CheckpointBytes - int(h.config.Runtime.Uint64()%uint64(h.config.CheckpointBytes/3+1))
	}
	return state.bufferedBytes >= schedule.threshold || h.log.WrittenSize()-schedule.logOffset >= h.config.Log.SizeBudget/logTargetDivisor ||
		state.isApplyPaused || h.tickCount.Load()-schedule.idleTick > h.countTicks(h.config.IdleCheckpointDelay)
}

func (h *Host) startCheckpoint(r *replica) {
	r.schedule.isRunning, r.schedule.threshold, r.schedule.logOffset = true, 0, h.log.WrittenSize()
	r.loop.Post(func() {
		r.requestCheckpoint(func() {
			h.loop.Post(func() {
				r.schedule.isRunning = false
				h.scheduleCheckpoints()
			})
		})
	})
}
