package recovery

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// explainSilence returns a SilenceError for addresses. It adds the failed servers that a recovery would
// await once those at addresses are declared lost, so that one command can name them all (R5).
func (g *group) explainSilence(addresses []keyspace.Address) error {
	hasFailed := func(address keyspace.Address) bool { return g.survey.Failures[address] != nil }
	if !slices.ContainsFunc(addresses, hasFailed) {
		return g.newSilenceError(addresses)
	}
	authority := g.authority
	authority.Named = slices.Clone(authority.Named)
	for _, voter := range g.silent {
		if hasFailed(voter.Address) {
			authority.Named = append(authority.Named, voter.NodeID)
		}
	}
	declared := newGroup(g.shard, g.survey, authority, g.isStoppedOnly)
	awaited := declared.listSilentWitnesses()
	if declared.mayBeObsolete() && g.shard != keyspace.MetaShardID && g.survey.Directory != nil {
		awaited = append(awaited, declared.listUnsurveyedServers()...)
	}
	for _, address := range awaited {
		if hasFailed(address) && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return g.newSilenceError(addresses)
}
