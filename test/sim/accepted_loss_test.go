package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestAcceptedLossOfNothingKeepsEveryAnswer changes the cluster's ID under traffic and message faults, while servers
// lose power. No disk is lost, so the answers under all IDs must fit one history.
func TestAcceptedLossOfNothingKeepsEveryAnswer(t *testing.T) {
	t.Parallel()
	const defaultSeedCount = 8
	firstSeed, seedCount := getSeedRange(defaultSeedCount)
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			settings := drawScenario(seed)
			settings.damagesManyStores = false
			_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
				f.SetNetworkConditions(settings.network)
				f.RunFor(f.DrawDuration(0, 2*time.Second))
				formerID := f.clusterID
				f.operator.isLossUnfinished = true
				for range f.Random().IntN(3) {
					f.RunFor(f.DrawDuration(0, 2*time.Second))
					s := f.drawServer()
					s.LosePower()
					f.startServer(s)
				}
				f.waitUntil("the end of the command", func() error {
					if f.operator.isLossUnfinished || f.operator.runningCount > 0 {
						return errors.New("no command has succeeded")
					}
					return nil
				})
				require.NotEqual(t, formerID, f.clusterID)
				f.RunFor(time.Second)
			})
			require.NoError(t, err)
		})
	}
}
