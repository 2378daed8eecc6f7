package health

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// verdictHold keeps a verdict through a tie, and through reports that two paths deliver out of order.
const verdictHold = 500 * time.Millisecond

// Complaint names a suspect of an observer.
type Complaint struct {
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
	Complaints []Complaint
	Timely     []keyspace.Address
}

// Judge combines the reports that reach one server.
type Judge struct {
	address       keyspace.Address
	incarnation   uint64
	reports       map[keyspace.Address]heldReport
	view          View
	hasComplaints bool
	// heldUntil has the end of each verdict in view.
	heldUntil map[keyspace.Address]time.Duration
}

type heldReport struct {
	Report
	expiresAt time.Duration
}

// NewJudge returns the Judge of the process with this address and incarnation.
func NewJudge(address keyspace.Address, incarnation uint64) *Judge {
	return &Judge{address: address, incarnation: incarnation, reports: map[keyspace.Address]heldReport{}, heldUntil: map[keyspace.Address]time.Duration{}}
}

// RecordReport replaces the report of observer. It returns true if its complaints have changed.
func (j *Judge) RecordReport(now time.Duration, observer keyspace.Address, report Report) (hasChanged bool) {
	report.Complaints = slices.DeleteFunc(slices.Clone(report.Complaints), func(c Complaint) bool {
		return c.Address == j.address && c.Incarnation != j.incarnation
	})
	former, isKnown := j.reports[observer]
	if !isKnown {
		j.dropExpiredReports(now)
	}
	j.hasComplaints = j.hasComplaints || len(report.Complaints) > 0
	j.reports[observer] = heldReport{report, now + report.Lifetime}
	return !slices.Equal(former.Complaints, report.Complaints)
}

// IsIdle reports that the view stays empty until RecordReport returns true.
func (j *Judge) IsIdle() bool { return !j.hasComplaints }

func (j *Judge) dropExpiredReports(now time.Duration) {
	maps.DeleteFunc(j.reports, func(_ keyspace.Address, report heldReport) bool { return now >= report.expiresAt })
}

// Update drops the expired reports, and returns the view and whether it has changed.
func (j *Judge) Update(now time.Duration) (view View, hasChanged bool) {
	j.dropExpiredReports(now)
	maps.DeleteFunc(j.heldUntil, func(_ keyspace.Address, end time.Duration) bool { return now >= end })
	accused := slices.Collect(maps.Keys(j.heldUntil))
	for _, report := range j.reports {
		for _, complaint := range report.Complaints {
			accused = append(accused, complaint.Address)
		}
	}
	j.hasComplaints = len(accused) > 0
	slices.Sort(accused)
	for _, address := range slices.Compact(accused) {
		j.judgeServer(now, address, &view)
	}
	slices.SortFunc(view.BrokenLinks, compareLinks)
	slices.SortFunc(view.WorkingLinks, compareLinks)
	hasChanged = !slices.Equal(view.Degraded, j.view.Degraded) || !slices.Equal(view.BrokenLinks, j.view.BrokenLinks) ||
		!slices.Equal(view.WorkingLinks, j.view.WorkingLinks)
	j.view = view
	return view, hasChanged
}

func compareLinks(a, b Link) int {
	return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// judgeServer finds a server degraded if most gateways complain, or at least two
// servers and most of those that watch it. One server's complaint may be its own fault.
func (j *Judge) judgeServer(now time.Duration, address keyspace.Address, view *View) {
	var gatewayMargin, peerComplaintCount int
	var broken, working []Link
	for observer, report := range j.reports {
		index := slices.IndexFunc(report.Complaints, func(c Complaint) bool { return c.Address == address })
		switch {
		case report.IsFromGateway && index >= 0:
			gatewayMargin++
		case report.IsFromGateway:
			gatewayMargin--
		case index >= 0:
			if peerComplaintCount++; report.Complaints[index].IsSilent {
				broken = append(broken, Link{observer, address})
			}
		case slices.Contains(report.Timely, address):
			working = append(working, Link{observer, address})
		}
	}
	if len(broken) > 0 {
		view.BrokenLinks, view.WorkingLinks = append(view.BrokenLinks, broken...), append(view.WorkingLinks, working...)
	}
	if gatewayMargin > 0 || peerComplaintCount > max(len(working), 1) {
		j.heldUntil[address] = now + verdictHold
	}
	if _, isHeld := j.heldUntil[address]; isHeld {
		verdict, isKnown := j.view.FindVerdict(address)
		if !isKnown {
			verdict = Verdict{Address: address, Since: now}
		}
		view.Degraded = append(view.Degraded, verdict)
	}
}
