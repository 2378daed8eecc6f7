package recovery

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// addLaterRounds adds the failed servers that further commands would ask for, each naming those of
// the one before and accepting a loss if it must, so that one command can name them all (R5).
func (e *SilenceError) addLaterRounds(shard keyspace.ShardID, survey *Survey, authority Authority) {
	authority.IsOperator = true
	for namedCount := 0; e.Cause != nil && namedCount < len(e.Addresses); {
		for _, address := range e.Addresses[namedCount:] {
			if survey.Failures[address] != nil {
				identities, _ := listIdentities(survey, address)
				authority.Named, authority.NamedSeeds = slices.Concat(authority.Named, identities), append(slices.Clip(authority.NamedSeeds), address)
			}
		}
		namedCount = len(e.Addresses)
		plan, err := newGroup(shard, survey, authority, false).plan()
		if plan.LosesCommits && !authority.AcceptsLoss {
			authority.AcceptsLoss = true
			_, err = newGroup(shard, survey, authority, false).plan()
		}
		if later, isSilence := errors.AsType[*SilenceError](err); isSilence {
			for _, address := range later.Addresses {
				if survey.Failures[address] != nil && !slices.Contains(e.Addresses, address) {
					e.Addresses = append(e.Addresses, address)
				}
			}
		}
	}
}
