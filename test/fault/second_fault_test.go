package fault

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// A group that has demoted one server has two voters (S26), so it waits if one of those fails before the promotion.
func TestSecondFaultWhileADemotedServerReturns(t *testing.T) {
	runScenario(t, localcluster.Config{NodeCount: 3}, 2, func(s *scenario) {
		first := s.findHotLeader()
		s.pause(first)
		s.waitUntilAvailable()
		s.waitForStatus("the paused server is demoted", "", func(status *jorvikv1.GetStatusResponse) bool {
			return len(status.MetaVoters) == 2 && !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return len(shard.Voters) != 2 })
		})
		second := s.findOracle()
		s.kill(second)
		s.resume(first)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.Error(t, s.recording.WaitUntilAvailable(ctx), "one voter and a learner have committed")
		s.restartAndWait(second)
		s.waitUntilReplicated()
	})
}
