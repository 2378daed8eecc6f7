package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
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

// StopReport answers CheckStop. The stop is safe only if Obstacles is empty.
type StopReport struct {
	Servers   []keyspace.Address
	Obstacles []StopObstacle
}

// CheckStop finds out whether every shard stays available while target stops and
// restarts. It asks the servers themselves, and changes nothing.
func (c *Client) CheckStop(target StopTarget, done func(StopReport, error)) {
	c.discoverServers(func(probes survey, err error) {
		if err != nil {
			done(StopReport{}, err)
			return
		}
		c.startCall("", request{Status: true}, recoverySurveyTimeout, func(answer reply, statusErr error) {
			stopping, err := target.resolve(answer.Status)
			var directory *recovery.Directory
			switch {
			case statusErr != nil:
				// The check fails, but the servers can still say why.
				stopping = []keyspace.Address{target.Address}
			case err != nil:
				done(StopReport{}, err)
				return
			default:
				directory = new(newDirectory(answer.Status))
			}
			run := &recovery.Run{Loop: c.loop, Cluster: recoveryCluster{c}, Seeds: probes.listAssignedAddresses()}
			run.Survey(directory, func(survey *recovery.Survey) {
				c.probeAndInspectServers(survey.Servers, func(inspections map[keyspace.Address]inspection) {
					check := stopCheck{stopping: stopping, isZone: target.Address == "", survey: survey, inspections: inspections}
					done(StopReport{stopping, check.listObstacles()}, nil)
				})
			})
		})
	})
}

func (t StopTarget) resolve(status Status) (addresses []keyspace.Address, err error) {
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
		return nil, fmt.Errorf("%w: the cluster has no node at %s; its nodes advertise %v", ErrRefused, t.Address, known)
	default:
		return nil, fmt.Errorf("%w: the cluster has no node in zone %q; its zones are %q", ErrRefused, t.Zone, slices.Compact(known))
	}
}

// probeAndInspectServers inspects twice, because an idle server probes its links only after an inspection.
func (c *Client) probeAndInspectServers(servers []recovery.ServerReport, done func(map[keyspace.Address]inspection)) {
	c.inspectServers(servers, func(map[keyspace.Address]inspection) {
		c.loop.After(linkProbeDuration, func() { c.inspectServers(servers, done) })
	})
}

// inspectServers leaves out the servers that do not answer.
func (c *Client) inspectServers(servers []recovery.ServerReport, done func(map[keyspace.Address]inspection)) {
	inspections, openCount := map[keyspace.Address]inspection{}, len(servers)
	if openCount == 0 {
		done(inspections)
	}
	for _, server := range servers {
		c.startCall(server.Address, request{Inspect: true}, recoverySurveyTimeout, func(answer reply, err error) {
			if err == nil {
				inspections[server.Address] = answer.Inspection
			}
			if openCount--; openCount == 0 {
				done(inspections)
			}
		})
	}
}

func (s *Server) inspect() inspection {
	for _, hosted := range s.host.GetReplicas() {
		s.config.Monitor.Watch(keyspace.ListAddresses(hosted.Descriptor.Replicas))
	}
	inspected := inspection{NodeID: s.config.NodeID, Report: s.agent.buildReport(), SlowPeers: s.config.Monitor.ListSlowPeers()}
	if err := s.CheckReady(); err != nil {
		inspected.UnreadyReason = err.Error()
	}
	return inspected
}
