package flow

const (
	// MaxUnappliedBytes bounds a leader's memory while its group cannot commit.
	MaxUnappliedBytes = 64 << 20
	// MaxQueuedLoads bounds it while its disk does not read.
	MaxQueuedLoads = 1 << 18
	// MaxReplyBytes bounds a message of replies, apart from values of up to MaxSmallValueSize.
	MaxReplyBytes     = 8 << 20
	MaxSmallValueSize = 512
)

// ShouldDropPrewrite reports whether a leader has no room for another prewrite. The
// router sends it again. A Window limits one loop, but a leader serves any number.
func ShouldDropPrewrite(unappliedBytes, queuedLoadCount int) bool {
	return unappliedBytes > MaxUnappliedBytes || queuedLoadCount > MaxQueuedLoads
}

// ShouldDropReply reports whether a message has no room for a reply's value. The router
// sends the command again. The transport would drop an oversized message every time.
func ShouldDropReply(messageSize, valueSize int) bool {
	return valueSize > MaxSmallValueSize && messageSize > MaxReplyBytes
}
