package admin

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/health"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// linkProbeDuration covers the ticks until a server's first probe, and the wait that shows a slow link.
const linkProbeDuration = 3*health.TickInterval + health.SlowLinkDelay

// StopTarget is the server at Address or, if that is empty, the servers of Zone.
type StopTarget struct {
	Address keyspace.Address
	Zone    string
}

func (t StopTarget) String() string {
	if t.Address != "" {
		return string(t.Address)
	}
	return fmt.Sprintf("zone %q", t.Zone)
}

// StopReport answers CheckStop. The stop is safe only if Blockers is empty.
type StopReport struct {
	Servers  []keyspace.Address
	Blockers []StopBlocker
}

// CheckStop finds out whether every shard stays available while target stops and
// restarts. It asks the servers themselves, and changes nothing.
func CheckStop(c *meta.Client, target StopTarget, done func(StopReport, error)) {
	bootstrap.DiscoverCluster(c, func(found bootstrap.Discovery, err error) {
		if err != nil {
			done(StopReport{}, err)
			return
		}
		c.GetStatusBriefly(func(status meta.Status, statusErr error) {
			stopping, err := target.resolve(status)
			var directory *recovery.Directory
			switch {
			case statusErr != nil:
				// The check fails, but the servers can still say why.
				stopping = []keyspace.Address{target.Address}
			case err != nil:
				done(StopReport{}, err)
				return
			default:
				directory = new(meta.NewDirectory(status))
			}
			run := &recovery.Run{Loop: c.Loop(), Cluster: c.RecoveryCluster(), Seeds: found.ListAssignedAddresses()}
			run.Survey(directory, func(survey *recovery.Survey) {
				probeAndInspectServers(c, survey.Servers, func(inspections map[keyspace.Address]meta.Inspection) {
					check := stopCheck{stopping: stopping, isZone: target.Address == "", survey: survey, inspections: inspections}
					done(StopReport{stopping, check.listBlockers()}, nil)
				})
			})
		})
	})
}

func (t StopTarget) resolve(status meta.Status) (addresses []keyspace.Address, err error) {
	var known []string
	for _, node := range status.Nodes {
		name, expected := string(node.Address), string(t.Address)
		if t.Address == "" {
			name, expected = node.Zone, t.Zone
		}
		if known = append(known, name); name == expected {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(known)
	switch {
	case len(addresses) > 0:
		return addresses, nil
	case t.Address != "" && status.CountMemberships(t.Address) > 0:
		// A recovery can make a server a voter before it has joined.
		return []keyspace.Address{t.Address}, nil
	case t.Address != "":
		return nil, fmt.Errorf("%w: the cluster has no node at %s; its nodes advertise %v", meta.ErrRefused, t.Address, known)
	default:
		return nil, fmt.Errorf("%w: the cluster has no node in zone %q; its zones are %q", meta.ErrRefused, t.Zone, slices.Compact(known))
	}
}

// probeAndInspectServers inspects twice, because an idle server probes its links only after an inspection.
func probeAndInspectServers(c *meta.Client, servers []recovery.ServerReport, done func(map[keyspace.Address]meta.Inspection)) {
	inspectServers(c, servers, func(map[keyspace.Address]meta.Inspection) {
		c.Loop().After(linkProbeDuration, func() { inspectServers(c, servers, done) })
	})
}

// inspectServers leaves out the servers that do not answer.
func inspectServers(c *meta.Client, servers []recovery.ServerReport, done func(map[keyspace.Address]meta.Inspection)) {
	inspections, openCount := map[keyspace.Address]meta.Inspection{}, len(servers)
	if openCount == 0 {
		done(inspections)
	}
	for _, server := range servers {
		c.Inspect(server.Address, func(inspected meta.Inspection, err error) {
			if err == nil {
				inspections[server.Address] = inspected
			}
			if openCount--; openCount == 0 {
				done(inspections)
			}
		})
	}
}
