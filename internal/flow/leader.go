package flow

const (
	// MaxUnappliedBytes bounds a leader's memory while its group cannot commit.
	MaxUnappliedBytes = 64 << 20
	// MaxQueuedLoads bounds it while its disk does not read.
	MaxQueuedLoads = 1 << 18
)

// ShouldDropPrewrite reports whether a leader has no room for another prewrite. The
// router sends it again. A Window limits one loop, but a leader serves any number.
func ShouldDropPrewrite(unappliedBytes, queuedLoadCount int) bool {
	return unappliedBytes > MaxUnappliedBytes || queuedLoadCount > MaxQueuedLoads
}
