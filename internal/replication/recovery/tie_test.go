package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestDeclarationOfHalfTheVotersNeedsTheMetadataLeader(t *testing.T) {
	type replicas = []keyspace.Replica
	for name, test := range map[string]struct {
		shard                           keyspace.ShardID
		intact, erased, silent, running replicas
		expected                        error
	}{
		"one of two":           {shard: dataShardID, intact: replicas{replicaA}, silent: replicas{replicaB}, expected: ErrNeedsDirectory},
		"two of four":          {shard: dataShardID, intact: replicas{replicaA, replicaB}, silent: replicas{replicaC, replicaD}, expected: ErrNeedsDirectory},
		"one of three":         {shard: dataShardID, intact: replicas{replicaA, replicaB}, silent: replicas{replicaC}},
		"a replaced address":   {shard: dataShardID, intact: replicas{replicaA}, erased: replicas{replicaB}, expected: ErrNeedsDirectory},
		"a voter that answers": {shard: dataShardID, intact: replicas{replicaA}, running: replicas{replicaB}, expected: ErrNeedsDirectory},
		"the metadata group":   {shard: keyspace.MetaShardID, intact: replicas{replicaA}, silent: replicas{replicaB}},
	} {
		t.Run(name, func(t *testing.T) {
			named := slices.Concat(test.erased, test.silent, test.running)
			state, survey := newState(test.shard, slices.Concat(test.intact, named)...), &Survey{}
			for _, member := range slices.Concat(test.intact, test.running) {
				survey.Servers = append(survey.Servers, newServerReport(member, ConditionIntact, state))
			}
			for _, member := range append(test.erased, replicaE) {
				survey.Servers = append(survey.Servers, newErasedReport(member))
			}
			_, err := NewPlan(test.shard, survey, newOperator(named...))
			require.ErrorIs(t, err, test.expected)

			survey.Directory = &Directory{}
			_, err = NewPlan(test.shard, survey, newOperator(named...))
			require.NoError(t, err)
		})
	}
}
