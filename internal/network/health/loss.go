package health

import "time"

const (
	// lossCost turns a loss rate into a delay: 4% count as 20 ms. Probes alone find loss slowly,
	// since most are timely, and a few stalls of 200 ms a second are enough to set p99.
	lossCost = 500 * time.Millisecond
	// priorSegmentCount keeps one retransmission on a quiet connection from counting as a high rate.
	priorSegmentCount = 20
)

// Segments counts what one end of a connection has sent since it was opened.
type Segments struct{ Sent, Retransmitted uint32 }

// lossRate averages one direction of a link over about four probes.
type lossRate struct {
	last                Segments
	sent, retransmitted float64
}

func (r *lossRate) update(counts Segments) {
	r.sent, r.retransmitted = r.sent*3/4, r.retransmitted*3/4
	// Lower counts are those of a new connection.
	if r.last.Sent > 0 && counts.Sent >= r.last.Sent && counts.Retransmitted >= r.last.Retransmitted {
		r.sent += float64(counts.Sent - r.last.Sent)
		r.retransmitted += float64(counts.Retransmitted - r.last.Retransmitted)
	}
	r.last = counts
}

func (r *lossRate) getDelay() time.Duration {
	return time.Duration(float64(lossCost) * r.retransmitted / (r.sent + priorSegmentCount))
}
