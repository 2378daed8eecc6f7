package balancer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A client uses minActiveCount gateways, or one for every requestsPerGateway open requests. Each further
	// one costs both ends packets, and with three the median gateway is a healthy one if one is slow.
	minActiveCount     = 3
	requestsPerGateway = 512
	// shrinkInterval is the least time between a change of the number of active gateways and its next decrease.
	shrinkInterval = time.Second
	// In every rotationInterval a standby that is as good replaces one active gateway, so that a new or
	// recovered one gets traffic.
	rotationInterval = 10 * time.Second
	// Each standby gets minShare of the requests as probes, and all of them at most maxProbeFraction.
	maxProbeFraction = 1.0 / 64
	// A gateway below minUnmeasuredShare gets only the kind of request that shows its recovery. A few stale reads
	// would wait for its cold cache, and make it refresh thousands of items.
	minUnmeasuredShare = 1.0 / 8
	// Unary calls are measured only after orderTimeout without orders, because their latency depends on their kind.
	orderTimeout = time.Second
)

// Gateway is what a Balancer chooses among.
type Gateway interface {
	comparable
	GetMeter() *Meter
	// IsSelectable reports whether the gateway is believed to accept requests.
	IsSelectable() bool
}

// RequestKind distinguishes the requests that serve as probes.
type RequestKind uint8

// The kinds of request.
const (
	KindOrder RequestKind = iota
	KindCall
	// KindStream is a long call, which is never a probe.
	KindStream
)

// Balancer is one client's choice among gateways. It is safe for concurrent use.
type Balancer[G Gateway] struct {
	origin time.Time
	random *rand.Rand // Its source is safe for concurrent use.
	// nextComparison is the time.Duration from origin to the end of the interval.
	nextComparison atomic.Int64
	lateLimit      atomic.Int64 // A time.Duration.
	view           atomic.Pointer[view[G]]

	// mutex guards the fields below it, and serializes the replacements of view.
	mutex                             sync.Mutex
	activeCount                       int
	resizedAt, rotatedAt, lastOrderAt time.Time
}

// view is immutable. A gateway that was not selectable at the last comparison is only in all.
type view[G Gateway] struct {
	all, active, standby []G
	measuredKind         RequestKind
}

// globalSource is the source of the functions of package rand.
type globalSource struct{}

func (globalSource) Uint64() uint64 { return rand.Uint64() }

// New returns a Balancer without gateways.
func New[G Gateway](now time.Time) *Balancer[G] {
	b := &Balancer[G]{origin: now, random: rand.New(globalSource{}), activeCount: minActiveCount, rotatedAt: now}
	b.view.Store(&view[G]{})
	return b
}

// List returns an immutable slice of all gateways.
func (b *Balancer[G]) List() []G { return b.view.Load().all }

// Add adds a gateway with a full share.
func (b *Balancer[G]) Add(gateway G) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	gateway.GetMeter().state.share = 1
	b.replaceGateways(append(slices.Clone(b.List()), gateway))
}

// Remove removes a gateway. A concurrent Select may still return it.
func (b *Balancer[G]) Remove(gateway G) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replaceGateways(slices.DeleteFunc(slices.Clone(b.List()), func(other G) bool { return other == gateway }))
}

// replaceGateways leaves the choice of the active ones to the next Select, so the order of Add favors none.
func (b *Balancer[G]) replaceGateways(all []G) {
	b.view.Store(&view[G]{all: all, measuredKind: b.view.Load().measuredKind})
	b.nextComparison.Store(0)
}

// GetLateLimit returns the latency above which a request is late.
func (b *Balancer[G]) GetLateLimit() time.Duration { return time.Duration(b.lateLimit.Load()) }

// Select returns a selectable gateway other than excluded, which may be the zero value, or false if there is none.
func (b *Balancer[G]) Select(now time.Time, kind RequestKind, excluded G) (selected G, exists bool) {
	if elapsed := int64(now.Sub(b.origin)); elapsed >= b.nextComparison.Load() && b.mutex.TryLock() {
		if elapsed >= b.nextComparison.Load() {
			b.nextComparison.Store(elapsed + int64(comparisonInterval))
			b.compareGateways(now)
		}
		b.mutex.Unlock()
	}
	current := b.view.Load()
	isUsable := func(gateway G) bool { return gateway != excluded && gateway.IsSelectable() }
	if count := len(current.standby); count > 0 && kind == current.measuredKind &&
		b.random.Float64() < min(float64(count)*minShare, maxProbeFraction) {
		probed := current.standby[b.random.IntN(count)]
		if meter := probed.GetMeter(); meter.RequestCount.Load() == 0 && !meter.IsPaused() && isUsable(probed) {
			return probed, true
		}
	}
	for offset, start := 0, b.random.Int32(); offset < len(current.active); offset++ {
		candidate := current.active[(int(start)+offset)%len(current.active)]
		meter := candidate.GetMeter()
		if kind != current.measuredKind && meter.getShare() < minUnmeasuredShare || !meter.drawCandidacy(b.random) || !isUsable(candidate) {
			continue
		}
		if !exists {
			selected, exists = candidate, true
		} else if meter.RequestCount.Load() < selected.GetMeter().RequestCount.Load() {
			return candidate, true
		} else {
			break
		}
	}
	if exists {
		return selected, true
	}
	for offset, start := 0, b.random.Int32(); offset < len(current.all); offset++ {
		candidate := current.all[(int(start)+offset)%len(current.all)]
		if isUsable(candidate) && (!exists || compareShares(candidate, selected) < 0) {
			selected, exists = candidate, true
		}
	}
	return selected, exists
}

// compareShares orders gateways by descending share.
func compareShares[G Gateway](a, b G) int {
	return cmp.Compare(b.GetMeter().getShare(), a.GetMeter().getShare())
}

// compareGateways ends an interval.
func (b *Balancer[G]) compareGateways(now time.Time) {
	all := b.List()
	states, orders, calls := make([]*shareState, len(all)), make([]Sample, len(all)), make([]Sample, len(all))
	var requestCount int64
	for index, gateway := range all {
		meter := gateway.GetMeter()
		states[index] = &meter.state
		orders[index], calls[index] = meter.takeSamples(now)
		if orders[index].outcomeCount+orders[index].errorCount > 0 {
			b.lastOrderAt = now
		}
		requestCount += meter.RequestCount.Load()
	}
	next, samples := &view[G]{all: all, measuredKind: KindOrder}, orders
	if now.Sub(b.lastOrderAt) > orderTimeout {
		next.measuredKind, samples = KindCall, calls
	}
	if next.measuredKind == b.view.Load().measuredKind {
		b.lateLimit.Store(int64(updateShares(now, states, samples, b.GetLateLimit())))
	} else {
		b.lateLimit.Store(0)
	}
	for _, gateway := range all {
		meter := gateway.GetMeter()
		meter.lostShare.Store(math.Float64bits(1 - meter.state.getShare(now)))
	}
	neededCount := max(min(int(requestCount/requestsPerGateway), len(all)), minActiveCount)
	if neededCount >= b.activeCount || now.Sub(b.resizedAt) >= shrinkInterval {
		b.activeCount, b.resizedAt = max(neededCount, b.activeCount-1), now
	}
	next.active, next.standby = b.chooseActive(now, all)
	b.view.Store(next)
}

// chooseActive divides the selectable gateways. Equal shares are ordered at random, so clients choose differently.
func (b *Balancer[G]) chooseActive(now time.Time, all []G) (active, standby []G) {
	ranked := slices.DeleteFunc(slices.Clone(all), func(gateway G) bool { return !gateway.IsSelectable() })
	b.random.Shuffle(len(ranked), func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
	// An active gateway keeps its rank against a standby with less than twice its share.
	getPriority := func(gateway G) float64 {
		if meter := gateway.GetMeter(); meter.isActive {
			return meter.getShare() * 1.99
		}
		return gateway.GetMeter().getShare()
	}
	slices.SortStableFunc(ranked, func(a, b G) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	count := min(b.activeCount, len(ranked))
	if now.Sub(b.rotatedAt) >= rotationInterval {
		if b.rotatedAt = now; count < len(ranked) && compareShares(ranked[count], ranked[count-1]) <= 0 {
			ranked[count-1], ranked[count] = ranked[count], ranked[count-1]
		}
	}
	for _, gateway := range all {
		gateway.GetMeter().isActive = slices.Contains(ranked[:count], gateway)
	}
	return ranked[:count], ranked[count:]
}
