package flow

import "time"

const (
	// MaxTransferWindow is the most chunks that a receiver holds out of order.
	MaxTransferWindow = 8
	// A window grows while acknowledgements take less than transferDelayTarget, and shrinks above it.
	transferDelayTarget = 200 * time.Millisecond
	minTransferTimeout  = 200 * time.Millisecond
	// A chunk may share a link of 8 Mbit/s with those of eight other transfers.
	initialTransferTimeout = 3 * time.Second
	maxTransferTimeout     = 4 * time.Second
)

// TransferWindow paces the chunks of one bulk transfer. It keeps a slow link's queue short,
// and repeats a chunk only after several round trips, since TCP rarely loses one.
type TransferWindow struct {
	// extraCount is the window's size minus one.
	extraCount int
	timeout    time.Duration
}

// GetSize returns the number of chunks that may be unacknowledged.
func (w *TransferWindow) GetSize() int { return 1 + w.extraCount }

// GetTimeout returns the time without progress after which the unacknowledged chunks are repeated.
func (w *TransferWindow) GetTimeout() time.Duration {
	if w.timeout == 0 {
		return initialTransferTimeout
	}
	return w.timeout
}

// RecordRoundTrip takes the time to the acknowledgement of a chunk, if no chunk was repeated meanwhile.
func (w *TransferWindow) RecordRoundTrip(roundTrip time.Duration) {
	w.timeout = min(max(4*roundTrip, w.GetTimeout()/2, minTransferTimeout), maxTransferTimeout)
	if roundTrip < transferDelayTarget {
		w.extraCount = min(w.extraCount+1, MaxTransferWindow-1)
	} else {
		w.extraCount = max(w.extraCount-1, 0)
	}
}

// RecordTimeout backs off.
func (w *TransferWindow) RecordTimeout() { w.timeout = min(2*w.GetTimeout(), maxTransferTimeout) }
