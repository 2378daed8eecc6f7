package health

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// View is one server's knowledge of the faults around it. It is immutable, and zero
// in a healthy cluster.
type View struct {
	Degraded []Degradation
	// BrokenLinks join two servers. WorkingLinks are the other servers' links to the
	// destinations of BrokenLinks.
	BrokenLinks, WorkingLinks []Link
}

// Degradation says that a server is degraded.
type Degradation struct {
	Address keyspace.Address
	Since   time.Duration
	// IsSilent reports that most of the observers that suspect the server get no reply at all.
	IsSilent bool
}

// Link is the path of one server's requests to another, and of the replies.
type Link struct{ From, To keyspace.Address }

// HasFaults reports whether any server or link is degraded.
func (v *View) HasFaults() bool { return len(v.Degraded) > 0 || len(v.BrokenLinks) > 0 }

// FindDegradation returns the degradation of the server at address, if it is degraded.
func (v *View) FindDegradation(address keyspace.Address) (degradation Degradation, isDegraded bool) {
	if index := slices.IndexFunc(v.Degraded, func(each Degradation) bool { return each.Address == address }); index >= 0 {
		return v.Degraded[index], true
	}
	return Degradation{}, false
}

// IsDegraded reports whether the server at address is degraded.
func (v *View) IsDegraded(address keyspace.Address) bool {
	_, isDegraded := v.FindDegradation(address)
	return isDegraded
}

// IsDegradedLeader reports whether the server at address is degraded, or cannot reach one of
// members that another of them reaches.
func (v *View) IsDegradedLeader(address keyspace.Address, members []keyspace.Replica) bool {
	isMember := func(address keyspace.Address) bool {
		return slices.ContainsFunc(members, func(member keyspace.Replica) bool { return member.Address == address })
	}
	return v.IsDegraded(address) || slices.ContainsFunc(v.BrokenLinks, func(broken Link) bool {
		return broken.From == address && isMember(broken.To) &&
			slices.ContainsFunc(v.WorkingLinks, func(working Link) bool { return working.To == broken.To && isMember(working.From) })
	})
}
