package meta

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// SurveySeeds implements replica.Config.SurveySeeds. A server without a cluster ID has answered, and has no report.
func (s *Server) SurveySeeds(done func(reports []recovery.ServerReport, silent []keyspace.Address)) {
	s.client.loop.Post(func() {
		var reports []recovery.ServerReport
		var silent []keyspace.Address
		seeds := s.listOtherSeedAddresses()
		runAll(seeds, func(seed keyspace.Address, done func()) {
			survey := request{Recovery: &recovery.Request{Survey: &recovery.SurveyRequest{IsToSeed: true}}}
			s.client.startCall(seed, survey, recoverySurveyTimeout, func(r reply, err error) {
				switch report := r.Recovery.Server; {
				case errors.Is(err, errNoCluster):
				case err != nil:
					silent = append(silent, seed)
				case report.NodeID != s.config.NodeID:
					reports = append(reports, report)
				}
				done()
			})
		}, func() {
			// The first call to a name for several servers has reached only one of them.
			added := slices.DeleteFunc(s.listOtherSeedAddresses(), func(seed keyspace.Address) bool { return slices.Contains(seeds, seed) })
			done(reports, slices.Sorted(slices.Values(slices.Concat(silent, added))))
		})
	})
}
