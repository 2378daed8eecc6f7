package budget

import (
	"sync/atomic"
	"time"
)

// Equal shares keep a flood from getting other callers' orders refused, but those would still wait behind its
// backlog in the shards. So the gateway limits a flooding caller's open orders while that helps (journal/fairness.md).
const (
	// A caller floods if it sends floodFactor times as many orders in floodPeriodCount periods as it ever got
	// answered, and some are refused.
	floodPeriod      = 250 * time.Millisecond
	floodPeriodCount = 4
	floodFactor      = 1.25
	// A light caller sends less than 1/lightFactor of a flood's bytes. Callers that overload a cluster together protect none of themselves.
	lightFactor = 4
	// peakDecay halves the peak of a caller without a limit in about 90 s.
	peakDecay = 1 - 1.0/512

	// The limit falls in each adjustmentInterval in which more than maxLateFraction of the others' orders are late.
	adjustmentInterval           = 50 * time.Millisecond
	maxLateFraction              = 1.0 / 16
	limitDecrease, limitIncrease = 0.75, 1.03
	// minPeakFraction of its peak is left to a flooding caller, whatever else delays the others.
	minPeakFraction = 1.0 / 3
	// After maxUnrelatedLateCount late intervals at that fraction, the caller is not the cause, and the next of LateLatencies
	// applies. The limit would otherwise last for ever, because the retries of its refusals keep the caller flooding.
	maxUnrelatedLateCount = 4
	// latencyProbeInterval later, the former latency applies again.
	latencyProbeInterval = 30 * time.Second
	// protectionTimeout ends a limit after the last order of another caller.
	protectionTimeout = 2 * time.Second
)

// LateLatencies are the latencies above which an order can count as late. The first leaves a client most of 50 ms for
// the tail and for its network. The others are for clusters that are slower without any backlog.
var LateLatencies = [...]time.Duration{
	20 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond, 80 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond,
}

// AnswerCounts sums the results of one caller's orders.
type AnswerCounts struct {
	Answered, Refused int
	// Late counts the answers that took longer than each of LateLatencies.
	Late [len(LateLatencies)]int
}

// protectedOrders counts the answers to the callers of a gateway that are light beside a flood.
type protectedOrders struct {
	answeredCount atomic.Int64
	lateCounts    [len(LateLatencies)]atomic.Int64
	// floodByteRate is that of the caller that was last found flooding.
	floodByteRate atomic.Int64
}

type floodPeriodCounts struct {
	start                                             time.Time
	sentCount, sentBytes, answeredCount, refusedCount int
}

// floodLimiter limits one caller. The Caller's mutex guards it.
type floodLimiter struct {
	// openCount leaves out the excessCount orders that this limiter or a maximum rate has refused, until their results.
	openCount, excessCount int

	// periods ends with the current one.
	periods [floodPeriodCount]floodPeriodCounts
	// peakRate and recentRate are in answers a second.
	peakRate, recentRate float64
	byteRate             int64
	isFlooding           bool

	// limit is the most open orders, or zero.
	limit                   float64
	adjustedAt, protectedAt time.Time
	// adjustmentAnswerCount counts the caller's answers since adjustedAt. The others are protectedOrders' totals then.
	adjustmentAnswerCount int
	seenAnsweredCount     int64
	seenLateCounts        [len(LateLatencies)]int64
	// latencyIndex selects one of LateLatencies since latencyChosenAt. Beyond the last, no order is late.
	latencyIndex, unrelatedLateCount int
	latencyChosenAt                  time.Time
}

func (l *floodLimiter) getPeriod() *floodPeriodCounts { return &l.periods[floodPeriodCount-1] }

// admitOrders returns how many of allowedCount orders may start. orderCount and byteCount include those above a maximum rate.
func (l *floodLimiter) admitOrders(now time.Time, orderCount, allowedCount, byteCount int, others *protectedOrders) (admittedCount int) {
	if now.Sub(l.getPeriod().start) >= floodPeriod {
		l.endPeriod(now, others)
	}
	if l.isFlooding && now.Sub(l.adjustedAt) >= adjustmentInterval {
		l.adjustLimit(now, others)
	}
	if admittedCount = allowedCount; l.limit > 0 {
		admittedCount = min(allowedCount, max(int(l.limit)-l.openCount, 0))
	}
	l.getPeriod().sentCount += allowedCount
	l.getPeriod().sentBytes += byteCount
	l.openCount += admittedCount
	l.excessCount += orderCount - admittedCount
	return admittedCount
}

func (l *floodLimiter) recordAnswers(counts AnswerCounts, others *protectedOrders) {
	excessCount := min(counts.Refused, l.excessCount)
	l.excessCount -= excessCount
	l.openCount -= counts.Answered + counts.Refused - excessCount
	l.getPeriod().refusedCount += counts.Refused - excessCount
	l.getPeriod().answeredCount += counts.Answered
	l.adjustmentAnswerCount += counts.Answered
	if !l.isFlooding && l.getPeriod().refusedCount == 0 && l.byteRate*lightFactor < others.floodByteRate.Load() {
		others.answeredCount.Add(int64(counts.Answered))
		for index := 0; index < len(counts.Late) && counts.Late[index] > 0; index++ {
			others.lateCounts[index].Add(int64(counts.Late[index]))
		}
	}
}

func (l *floodLimiter) endPeriod(now time.Time, others *protectedOrders) {
	var total floodPeriodCounts
	for _, each := range l.periods {
		total.sentCount, total.answeredCount = total.sentCount+each.sentCount, total.answeredCount+each.answeredCount
		total.sentBytes, total.refusedCount = total.sentBytes+each.sentBytes, total.refusedCount+each.refusedCount
	}
	seconds := now.Sub(l.periods[0].start).Seconds()
	if l.limit == 0 {
		l.peakRate *= peakDecay
	}
	l.peakRate = max(l.peakRate, float64(total.answeredCount)/seconds)
	wasFlooding := l.isFlooding
	l.isFlooding = float64(total.sentCount)/seconds > floodFactor*l.peakRate && (l.limit > 0 || total.refusedCount > 0)
	if l.byteRate = int64(float64(total.sentBytes) / seconds); l.isFlooding {
		others.floodByteRate.Store(l.byteRate)
	} else {
		l.limit = 0
	}
	if l.isFlooding && !wasFlooding {
		l.recentRate = l.peakRate
		l.chooseLatency(now, 0)
		l.beginAdjustmentInterval(now, others)
	}
	copy(l.periods[:], l.periods[1:])
	*l.getPeriod() = floodPeriodCounts{start: now}
}

// beginAdjustmentInterval returns the other callers' answers in the last one.
func (l *floodLimiter) beginAdjustmentInterval(now time.Time, others *protectedOrders) (answeredCount, lateCount int64) {
	answeredCount = others.answeredCount.Load() - l.seenAnsweredCount
	l.seenAnsweredCount += answeredCount
	for index := range l.seenLateCounts {
		count := others.lateCounts[index].Load() - l.seenLateCounts[index]
		if l.seenLateCounts[index] += count; index == l.latencyIndex {
			lateCount = count
		}
	}
	l.adjustedAt, l.adjustmentAnswerCount = now, 0
	return answeredCount, lateCount
}

func (l *floodLimiter) adjustLimit(now time.Time, others *protectedOrders) {
	l.recentRate += (float64(l.adjustmentAnswerCount)/now.Sub(l.adjustedAt).Seconds() - l.recentRate) / 4
	answeredCount, lateCount := l.beginAdjustmentInterval(now, others)
	if answeredCount > 0 {
		l.protectedAt = now
	}
	isLate := float64(lateCount) > maxLateFraction*float64(answeredCount)
	canDecrease := l.recentRate*limitDecrease*limitDecrease >= minPeakFraction*l.peakRate // recentRate lags by a step.
	isDraining := float64(l.openCount) > 2*l.limit
	switch {
	case now.Sub(l.protectedAt) > protectionTimeout:
		l.limit = 0
	case l.limit == 0:
		if isLate {
			l.limit = max(l.peakRate*LateLatencies[l.latencyIndex].Seconds()/2, 1)
		}
	case isDraining: // The earlier backlog still delays the others.
	case l.recentRate < minPeakFraction*l.peakRate || answeredCount > 0 && !isLate:
		l.limit = min(l.limit*limitIncrease+1, max(l.peakRate, 1))
	case isLate && canDecrease:
		l.limit = max(l.limit*limitDecrease, 1)
	}
	l.adjustLatency(now, isLate && !canDecrease && !isDraining)
}

// adjustLatency takes whether the others were late in the last interval, although the caller had its least rate.
func (l *floodLimiter) adjustLatency(now time.Time, isUnrelatedLate bool) {
	if isUnrelatedLate {
		l.unrelatedLateCount++
	}
	if l.unrelatedLateCount == maxUnrelatedLateCount {
		l.chooseLatency(now, l.latencyIndex+1)
		l.limit = 0
	} else if now.Sub(l.latencyChosenAt) >= latencyProbeInterval {
		l.chooseLatency(now, max(l.latencyIndex-1, 0))
	}
}

func (l *floodLimiter) chooseLatency(now time.Time, index int) {
	l.latencyIndex, l.latencyChosenAt, l.unrelatedLateCount = index, now, 0
}
