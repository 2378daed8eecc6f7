package health

import (
	"slices"
	"time"
)

// A late interval adds lateGatewayScore and a timely one subtracts 1. A gateway is slow
// from slowGatewayScore until its score is zero again.
const (
	lateGatewayScore = 2
	slowGatewayScore = 4 * lateGatewayScore
)

// GatewaySample is what a client has seen of one gateway in an interval.
type GatewaySample struct {
	// Latency is the mean of the outcomes. Without any it is the wait of the oldest order, or zero.
	Latency     time.Duration
	HasOutcomes bool
}

// GatewayScore is a client's opinion of one gateway.
type GatewayScore struct {
	score  int
	IsSlow bool
}

// CompareGateways updates each score with the sample at its index. The baseline is the lower
// median of the gateways with outcomes, so a slow cluster makes no gateway slow.
func CompareGateways(scores []GatewayScore, samples []GatewaySample) {
	var latencies []time.Duration
	for _, sample := range samples {
		if sample.HasOutcomes {
			latencies = append(latencies, sample.Latency)
		}
	}
	if len(latencies) == 0 {
		return
	}
	slices.Sort(latencies)
	limit := latencies[(len(latencies)-1)/2]*3/2 + lateMargin
	for i, sample := range samples {
		switch s := &scores[i]; {
		case sample.Latency > limit:
			s.score = min(s.score+lateGatewayScore, slowGatewayScore)
			s.IsSlow = s.IsSlow || s.score == slowGatewayScore
		case sample.HasOutcomes:
			s.score = max(s.score-1, 0)
			s.IsSlow = s.IsSlow && s.score > 0
		}
	}
}
