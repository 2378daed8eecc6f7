package rules

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func TestMalformedRecordImpliesNoKeys(t *testing.T) {
	record := schema.AppendHeldRecord(nil, ordertest.NewRequest("a", 1))
	for size := range record {
		primary := kv.Mutation{Key: schema.AppendKey(nil, schema.TableOrder, "a"), Value: record[:size]}
		_, err := FastLayout.ListSecondaryKeys(&kv.Lock{Mutation: primary})
		require.Error(t, err, "the first %d of %d bytes", size, len(record))
	}
}

func TestRecoveryBuildsTheCoordinatorsFence(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		mutations := AppendPlacementMutations(nil, new(schema.Arena), request)
		for index := range mutations {
			for status := kv.StatusOK; status <= kv.StatusReserved; status++ {
				if index == 0 || !status.IsFailedCondition() {
					continue
				}
				actual, err := FastLayout.BuildFence(mutations[0].Key, mutations[0].Value, index, status)
				require.NoError(t, err)
				require.NotEmpty(t, actual)
				require.Equal(t, BuildRejectionFence(request, index, status), actual)
			}
		}
	})
}
