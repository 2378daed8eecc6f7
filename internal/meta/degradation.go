package meta

import "github.com/jorvik-market/jorvik/internal/keyspace"

func (s *Server) buildHealthReport() healthReport {
	view, isOnProbation := s.config.Monitor.GetView()
	report := healthReport{IsDegraded: view.IsDegraded(s.config.Network.LocalAddress()), IsOnProbation: isOnProbation}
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
