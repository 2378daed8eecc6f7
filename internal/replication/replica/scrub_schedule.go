package replica

import (
	"math"
	"time"
)

// A store is due half an interval after its last pass began. The rate reads all stores in a third of an
// interval, and the remaining time is spent waiting for peaks to end (journal/scrubbing.md).
const (
	scrubDueFraction      = 1.0 / 2
	scrubPassFraction     = 1.0 / 3
	scrubDeadlineFraction = 23.0 / 24

	// Rates are in bytes a second.
	minScrubRate = 1 << 20
	// peakVerifyRate limits a requested verification during a peak. Otherwise it has no limit.
	peakVerifyRate = 32 << 20
	// peakProposalRate is the rate of applied proposals from which a host has a peak.
	peakProposalRate = 1 << 20

	// A step delays the replica's checkpoints, and shares the disk with the Raft log.
	pacedStepBytes   = 1 << 20
	unpacedStepBytes = 8 << 20
)

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// scrubStep is the next read of a scrubber. Its store is nil if there is none now.
type scrubStep struct {
	store     *scrubbedStore
	byteLimit int64
	rate      float64
}

// getDuration returns the time that byteCount bytes must take at least.
func (s scrubStep) getDuration(byteCount int64) time.Duration {
	return scaleDuration(time.Second, float64(byteCount)/s.rate)
}

// planScrubStep selects a store that a verification waits for, or else the due one with the oldest pass.
func (h *Host) planScrubStep() scrubStep {
	s, interval := &h.scrubber, h.config.ScrubInterval
	now, wallTime := h.config.Runtime.Now(), h.config.Runtime.WallTime()
	var requested, oldest *scrubbedStore
	var totalBytes, dueBytes int64
	for _, r := range h.listReplicas() {
		store := s.stores[r.shard]
		if store == nil || store.replica != r || store.isDamaged {
			continue
		}
		if totalBytes += store.size; now < store.retryTime {
			continue
		}
		if store.isRequested && requested == nil {
			requested = store
		}
		if wallTime.Sub(store.VerifiedTime) >= scaleDuration(interval, scrubDueFraction) {
			if dueBytes += store.size; oldest == nil || store.VerifiedTime.Before(oldest.VerifiedTime) {
				oldest = store
			}
		}
	}
	step := scrubStep{oldest, pacedStepBytes, max(float64(totalBytes)/(interval.Seconds()*scrubPassFraction), minScrubRate)}
	switch {
	case requested != nil && s.load.isPeak:
		return scrubStep{requested, pacedStepBytes, max(step.rate, peakVerifyRate)}
	case requested != nil:
		return scrubStep{requested, unpacedStepBytes, math.Inf(1)}
	case oldest != nil && s.load.isPeak &&
		wallTime.Sub(oldest.VerifiedTime)+step.getDuration(dueBytes) < scaleDuration(interval, scrubDeadlineFraction):
		return scrubStep{}
	default:
		return step
	}
}

// loadSample measures the rate at which a host applies proposals.
type loadSample struct {
	time          time.Duration
	proposalBytes uint64
	isPeak        bool
}

func (l *loadSample) update(now time.Duration, replicas []*replica) {
	var total uint64
	for _, r := range replicas {
		total += r.getPublishedState().proposalBytes
	}
	// The total falls when a replica is removed, which says nothing of the load.
	if total >= l.proposalBytes {
		l.isPeak = float64(total-l.proposalBytes) > peakProposalRate*(now-l.time).Seconds()
	}
	l.time, l.proposalBytes = now, total
}
