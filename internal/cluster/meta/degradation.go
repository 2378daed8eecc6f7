package meta

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

func (s *Server) buildHealthReport() HealthReport {
	view, isInBackoff := s.config.Monitor.GetView()
	degradation, isDegraded := view.FindDegradation(s.config.Network.LocalAddress())
	report := HealthReport{
		IsDegraded: isDegraded, IsInBackoff: isInBackoff, IsSilent: degradation.IsSilent,
		CPUPercent: s.config.Monitor.GetCPUPercent(), StolenCPUPercent: s.config.Monitor.GetStolenCPUPercent(),
	}
	for _, suspect := range s.config.Monitor.ListSuspects() {
		report.Suspects = append(report.Suspects, suspect.Address)
	}
	return report
}

// isDegraded also asks this server's own view, because the node's report may be stuck on its link.
func (l *leader) isDegraded(address keyspace.Address) bool {
	view, _ := l.server.config.Monitor.GetView()
	return view.IsDegraded(address) || l.getSession(address).report.Health.IsDegraded
}

// isSilent reports that the node is degraded for lack of replies, in its own view or in this server's.
func (l *leader) isSilent(address keyspace.Address) bool {
	view, _ := l.server.config.Monitor.GetView()
	degradation, _ := view.FindDegradation(address)
	return degradation.IsSilent || l.getSession(address).report.Health.IsSilent
}

func (l *leader) isInBackoff(address keyspace.Address) bool {
	s := l.getSession(address)
	return l.isLive(s) && (s.report.Health.IsInBackoff || l.isDegraded(address))
}

// FindMajorityZone returns the zone that holds most of the shard's voters, if there is one. A
// cluster that has no other zone has none, and nor has a shard that lacks a voter for now.
func FindMajorityZone(shard keyspace.Descriptor, zones map[keyspace.Address]string) (zone string, isFound bool) {
	voters, voterCounts := shard.ListVoters(), map[string]int{}
	for _, voter := range voters {
		zone = zones[voter.Address]
		if voterCounts[zone]++; zone == "" || len(voters) < placement.ReplicationFactor || voterCounts[zone] <= len(voters)/2 {
			continue
		}
		for _, other := range zones {
			if other != zone {
				return zone, true
			}
		}
	}
	return "", false
}

func (l *leader) updateZoneMetric() {
	count, zones := 0, map[keyspace.Address]string{}
	for _, node := range l.state.Nodes {
		zones[node.Address] = node.Zone
	}
	for i := range l.state.Shards {
		if _, isFound := FindMajorityZone(l.state.Shards[i].Descriptor, zones); isFound {
			count++
		}
	}
	singleZoneShards.Set(float64(count))
}
