package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestDeclarationNeedsAMajorityOfUnnamedVoters(t *testing.T) {
	type replicas = []keyspace.Replica
	a, b, c, d, e := replicaA, replicaB, replicaC, replicaD, replicaE
	for name, test := range map[string]struct {
		// The command names silent, erased and running.
		intact, damaged, silent, erased, running replicas
		expected                                 error
	}{
		"one of three":                {intact: replicas{a, b}, silent: replicas{c}},
		"two of five":                 {intact: replicas{a, b, c}, silent: replicas{d, e}},
		"one of two":                  {intact: replicas{a}, silent: replicas{b}, expected: ErrHalfDeclared},
		"two of four":                 {intact: replicas{a, b}, silent: replicas{c, d}, expected: ErrHalfDeclared},
		"a replaced address":          {intact: replicas{a}, erased: replicas{b}, expected: ErrHalfDeclared},
		"a voter that answers":        {intact: replicas{a}, running: replicas{b}, expected: ErrHalfDeclared},
		"one of two beside a learner": {intact: replicas{a, learnerC}, silent: replicas{b}},
		"a named learner":             {intact: replicas{a}, silent: replicas{b, learnerC}, expected: ErrHalfDeclared},
		"a damaged learner": {
			intact: replicas{a}, damaged: replicas{learnerC}, silent: replicas{b}, expected: ErrHalfDeclared,
		},
		"two of four beside a learner": {
			intact: replicas{a, b, learnerC}, silent: replicas{d, e}, expected: ErrHalfDeclared,
		},
	} {
		for _, shard := range []keyspace.ShardID{keyspace.MetaShardID, dataShardID} {
			named := slices.Concat(test.erased, test.silent, test.running)
			state := newState(shard, slices.Concat(test.intact, test.damaged, named)...)
			survey := &Survey{Directory: &Directory{}, Servers: []ServerReport{{Address: "spare", NodeID: 9}}}
			for _, member := range slices.Concat(test.intact, test.running) {
				survey.Servers = append(survey.Servers, newServerReport(member, ConditionIntact, state))
			}
			for _, member := range test.damaged {
				survey.Servers = append(survey.Servers, newServerReport(member, ConditionDamaged, state))
			}
			for _, member := range test.erased {
				survey.Servers = append(survey.Servers, newErasedReport(member))
			}
			authority := newOperator(named...)
			_, err := NewPlan(shard, survey, authority)
			require.ErrorIs(t, err, test.expected, "%s in shard %d", name, shard)
			require.Equal(t, test.expected != nil, NeedsAcceptedLoss(err), "%s in shard %d", name, shard)

			authority.AcceptsLoss = true
			_, err = NewPlan(shard, survey, authority)
			require.NoError(t, err, "%s in shard %d", name, shard)
		}
	}
}
