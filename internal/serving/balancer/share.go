package balancer

import (
	"math"
	"slices"
	"time"
)

// Each gateway has a share of the requests, relative to that of the fastest. A gateway whose orders are late
// much more often than the others' loses half of it in every such interval, and regains a tenth in every other one.
// The steps are small enough for the latencies to follow, so many clients settle instead of moving as a herd.

const (
	comparisonInterval = 50 * time.Millisecond
	// An order is late above 1.5 times the median gateway's mean latency, plus lateMargin.
	lateMargin = 10 * time.Millisecond
	// An interval is late above twice the other gateways' fraction of late orders, plus lateFractionMargin.
	lateFractionMargin = 0.02
	// maxLateCredit keeps one late order among a few from making an interval late, which would hold a small share down.
	maxLateCredit = 3
	// A late interval adds lateScore and a timely one subtracts 1. A full share shrinks only
	// from slowScore, so one late interval moves nothing.
	lateScore = 2
	slowScore = 2 * lateScore

	shareDecrease, shareIncrease = 0.5, 1.1
	// minShare shows a slow gateway's recovery, and spares p99.
	minShare = 1.0 / 500
	// A slow gateway without outcomes for stallTimeout has no share for StallPause, which outlasts
	// the 5 s after which a gateway that cannot reach the cluster fails its health check.
	stallTimeout = 375 * time.Millisecond
	StallPause   = 7 * time.Second
)

// Sample sums results of one gateway.
type Sample struct {
	totalLatency                        time.Duration
	outcomeCount, lateCount, errorCount int
	// silence is the time since the first order that was sent after the last result.
	silence time.Duration
}

// RecordError counts an order that ended without an outcome.
func (s *Sample) RecordError() { s.errorCount++ }

// RecordOutcome counts an answer. lateLimit is the result of Balancer.GetLateLimit.
func (s *Sample) RecordOutcome(latency, lateLimit time.Duration) {
	s.totalLatency, s.outcomeCount = s.totalLatency+latency, s.outcomeCount+1
	if latency > lateLimit {
		s.lateCount++
	}
}

func (s *Sample) countResults() int { return s.outcomeCount + s.errorCount }

// countMisses treats an error as late, because an overloaded gateway stays fast by refusing.
func (s *Sample) countMisses() int { return s.lateCount + s.errorCount }

// shareState is a client's opinion of one gateway.
type shareState struct {
	// share is in [minShare, 1].
	share float64
	score int
	// lateCredit is the number of late orders that earlier intervals were allowed and did not have.
	lateCredit  float64
	pausedUntil time.Time
	// isSilent means that the gateway has sent no result for longer than the late limit, while others have.
	isSilent bool
}

// getShare returns the probability with which the gateway is a candidate for a request.
func (g *shareState) getShare(now time.Time) float64 {
	if g.isSilent || now.Before(g.pausedUntil) {
		return 0
	}
	return g.share
}

// updateShares ends an interval, and returns the next one's limit for a late order. samples[i] belongs to shares[i].
// Every comparison is with other gateways, so a slow cluster changes no share.
func updateShares(now time.Time, shares []*shareState, samples []Sample, lateLimit time.Duration) time.Duration {
	var means []time.Duration
	var total Sample
	for _, sample := range samples {
		if sample.outcomeCount > 0 {
			means = append(means, sample.totalLatency/time.Duration(sample.outcomeCount))
		}
		total.outcomeCount, total.lateCount = total.outcomeCount+sample.outcomeCount, total.lateCount+sample.lateCount
		total.errorCount += sample.errorCount
	}
	if len(means) == 0 {
		return lateLimit
	}
	slices.Sort(means)
	nextLateLimit := means[(len(means)-1)/2]*3/2 + lateMargin
	if lateLimit == 0 { // The first interval had no limit.
		return nextLateLimit
	}
	for index, sample := range samples {
		// The half order in the numerator keeps a few lucky orders of the others from counting as proof.
		othersCount := float64(total.countResults() - sample.countResults() + 1)
		othersFraction := (float64(total.countMisses()-sample.countMisses()) + 0.5) / othersCount
		shares[index].update(now, sample, lateLimit, 2*othersFraction+lateFractionMargin)
		// The others may be refusing the load that this one would serve.
		if float64(total.errorCount-sample.errorCount) > lateFractionMargin*othersCount {
			shares[index].pausedUntil = time.Time{}
		}
	}
	maxShare := minShare
	for _, each := range shares {
		maxShare = max(maxShare, each.share)
	}
	for _, each := range shares {
		each.share /= maxShare
	}
	return nextLateLimit
}

func (g *shareState) update(now time.Time, sample Sample, lateLimit time.Duration, maxLateFraction float64) {
	g.lateCredit += maxLateFraction*float64(sample.countResults()) - float64(sample.countMisses())
	isLate := g.lateCredit < 0
	g.lateCredit = min(max(g.lateCredit, 0), maxLateCredit)
	g.isSilent = sample.silence > lateLimit
	wait := sample.silence
	if sample.outcomeCount > 0 {
		wait = 0
	} else if sample.errorCount > 0 {
		wait = math.MaxInt64
	}
	switch {
	case isLate || wait > lateLimit:
		if g.score = min(g.score+lateScore, slowScore); g.score < slowScore && g.share == 1 {
			return
		}
		if g.share = max(g.share*shareDecrease, minShare); wait >= stallTimeout {
			g.share, g.pausedUntil = minShare, now.Add(StallPause)
		}
	case sample.outcomeCount > 0:
		g.score, g.share = max(g.score-1, 0), min(g.share*shareIncrease, 1)
	}
}
