package health

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// minDegradationTime keeps a server degraded through a tie, and through reports that two paths deliver out of order.
const minDegradationTime = 500 * time.Millisecond

// Suspicion names a suspect of an observer.
type Suspicion struct {
	Address keyspace.Address
	// Incarnation is the last process that answered there, or zero.
	Incarnation uint64
	IsSilent    bool
}

// Report is an observer's opinion of the servers that it watches.
type Report struct {
	// IsFromGateway marks an observer that watches every server, and so omits Timely.
	IsFromGateway bool
	// Lifetime is how long the report counts after its arrival.
	Lifetime   time.Duration
	Suspicions []Suspicion
	Timely     []keyspace.Address
}

// Classifier combines the reports that reach one server. One goroutine calls Update, which takes
// milliseconds in a wide cluster. The other methods may run beside it, and do not wait for it.
type Classifier struct {
	address     keyspace.Address
	incarnation uint64

	// mutex guards the next two fields.
	mutex         sync.Mutex
	reports       map[keyspace.Address]heldReport
	hasSuspicions bool

	view View
	// heldUntil has the end of each degradation in view.
	heldUntil map[keyspace.Address]time.Duration
}

type heldReport struct {
	Report
	expiresAt time.Duration
}

// NewClassifier returns the Classifier of the process with this address and incarnation.
func NewClassifier(address keyspace.Address, incarnation uint64) *Classifier {
	return &Classifier{address: address, incarnation: incarnation, reports: map[keyspace.Address]heldReport{}, heldUntil: map[keyspace.Address]time.Duration{}}
}

// RecordReport replaces the report of observer. It returns true if its suspicions have changed.
func (c *Classifier) RecordReport(now time.Duration, observer keyspace.Address, report Report) (hasChanged bool) {
	report.Suspicions = slices.DeleteFunc(slices.Clone(report.Suspicions), func(s Suspicion) bool {
		return s.Address == c.address && s.Incarnation != c.incarnation
	})
	slices.SortFunc(report.Suspicions, func(a, b Suspicion) int { return cmp.Compare(a.Address, b.Address) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	former, isKnown := c.reports[observer]
	if !isKnown {
		c.dropExpiredReports(now)
	}
	c.hasSuspicions = c.hasSuspicions || len(report.Suspicions) > 0
	c.reports[observer] = heldReport{report, now + report.Lifetime}
	return !slices.Equal(former.Suspicions, report.Suspicions)
}

// IsIdle reports that the view stays empty until RecordReport returns true.
func (c *Classifier) IsIdle() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasSuspicions
}

// copyReports returns the unexpired reports, or nil if Update has nothing to classify.
func (c *Classifier) copyReports(now time.Duration) map[keyspace.Address]heldReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dropExpiredReports(now)
	c.hasSuspicions = len(c.heldUntil) > 0
	for _, report := range c.reports {
		c.hasSuspicions = c.hasSuspicions || len(report.Suspicions) > 0
	}
	if !c.hasSuspicions {
		return nil
	}
	return maps.Clone(c.reports)
}

func (c *Classifier) dropExpiredReports(now time.Duration) {
	maps.DeleteFunc(c.reports, func(_ keyspace.Address, report heldReport) bool { return now >= report.expiresAt })
}

// Update drops the expired reports, and returns the view and whether it has changed.
func (c *Classifier) Update(now time.Duration) (view View, hasChanged bool) {
	maps.DeleteFunc(c.heldUntil, func(_ keyspace.Address, end time.Duration) bool { return now >= end })
	reports, suspects := c.copyReports(now), slices.Collect(maps.Keys(c.heldUntil))
	for _, report := range reports {
		for _, suspicion := range report.Suspicions {
			suspects = append(suspects, suspicion.Address)
		}
	}
	slices.Sort(suspects)
	for _, address := range slices.Compact(suspects) {
		c.classifyServer(now, address, reports, &view)
	}
	slices.SortFunc(view.BrokenLinks, compareLinks)
	slices.SortFunc(view.WorkingLinks, compareLinks)
	hasChanged = !slices.Equal(view.Degraded, c.view.Degraded) || !slices.Equal(view.BrokenLinks, c.view.BrokenLinks) ||
		!slices.Equal(view.WorkingLinks, c.view.WorkingLinks)
	c.view = view
	return view, hasChanged
}

func compareLinks(a, b Link) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// classifyServer finds a server degraded if most gateways suspect it, or at least two
// servers and most of those that watch it. One server's suspicion may be its own fault.
func (c *Classifier) classifyServer(now time.Duration, address keyspace.Address, reports map[keyspace.Address]heldReport, view *View) {
	var gatewayMargin, peerSuspicionCount, silenceMargin int
	var broken, working []Link
	for observer, report := range reports {
		index, isFound := slices.BinarySearchFunc(report.Suspicions, address, func(s Suspicion, a keyspace.Address) int { return cmp.Compare(s.Address, a) })
		if !isFound {
			index = -1
		}
		if index >= 0 && report.Suspicions[index].IsSilent {
			silenceMargin++
		} else if index >= 0 {
			silenceMargin--
		}
		switch {
		case report.IsFromGateway && index >= 0:
			gatewayMargin++
		case report.IsFromGateway:
			gatewayMargin--
		case index >= 0:
			if peerSuspicionCount++; report.Suspicions[index].IsSilent {
				broken = append(broken, Link{observer, address})
			}
		case slices.Contains(report.Timely, address):
			working = append(working, Link{observer, address})
		}
	}
	if len(broken) > 0 {
		view.BrokenLinks, view.WorkingLinks = append(view.BrokenLinks, broken...), append(view.WorkingLinks, working...)
	}
	if gatewayMargin > 0 || peerSuspicionCount > max(len(working), 1) {
		c.heldUntil[address] = now + minDegradationTime
	}
	if _, isHeld := c.heldUntil[address]; isHeld {
		degradation := Degradation{Address: address, Since: now}
		if index, isKnown := slices.BinarySearchFunc(c.view.Degraded, address, func(d Degradation, a keyspace.Address) int { return cmp.Compare(d.Address, a) }); isKnown {
			degradation = c.view.Degraded[index]
		}
		degradation.IsSilent = silenceMargin > 0
		view.Degraded = append(view.Degraded, degradation)
	}
}
