package health

const (
	// A shard's voters have capacity for firstLeaderPercent of CPU if one of them leads, and for
	// furtherLeaderPercent more with each further one. The first is lower because the sum includes
	// the followers' work and omits the kernel's (journal/leader-capacity.md).
	firstLeaderPercent, furtherLeaderPercent = 55, 90
	// overloadFactor separates the load that stops handovers from the load that reverses them.
	overloadFactor = 1.25
)

// CPUPercent is a part of a server's cores, such as what its process has used in the last three seconds.
type CPUPercent uint8

// IsBusy reports whether the process has no CPU for another leadership.
func (p CPUPercent) IsBusy() bool { return p >= 100*fullCPUShare }

// LeaderLoad compares the work of a shard's live voters with the capacity of those that are fit to lead.
// A move of leaderships among the voters hardly changes their sum, so a decision does not reverse itself.
type LeaderLoad struct{ percentSum, fitCount int }

// AddVoter counts a live voter. It is fit if it can lead, and is neither degraded nor in backoff.
func (l *LeaderLoad) AddVoter(cpuPercent CPUPercent, isFit bool) {
	if l.percentSum += int(cpuPercent); isFit {
		l.fitCount++
	}
}

// HasCapacity reports whether the fit voters can take the leaderships of the slow ones.
func (l LeaderLoad) HasCapacity() bool { return l.percentSum < l.getCapacityPercent() }

// IsOverloaded reports whether the slow voters must lead again. It excludes HasCapacity by a margin.
func (l LeaderLoad) IsOverloaded() bool {
	return float64(l.percentSum) >= overloadFactor*float64(l.getCapacityPercent())
}

func (l LeaderLoad) getCapacityPercent() int {
	return firstLeaderPercent + furtherLeaderPercent*max(l.fitCount-1, 0)
}
