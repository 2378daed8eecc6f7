package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/simenv"
)

// Any change of the code alters what a seed does, so a fault that random seeds
// reach rarely is kept as a script.

// TestDiskLossWhileThirdVoterIsDemoted covers a loss that left every shard
// without a leader for good. A survivor that has restarted needs declare-lost.
func TestDiskLossWhileThirdVoterIsDemoted(t *testing.T) {
	for _, restartsSurvivor := range []bool{false, true} {
		t.Run(fmt.Sprintf("restartsSurvivor=%t", restartsSurvivor), func(t *testing.T) {
			const seed = 1
			settings := drawScenario(seed)
			settings.serverCount, settings.meta.DeadNodeDelay = 3, 2*time.Second
			_, err := runSimulation(seed, settings, nil, func(f *injector) {
				survivor, erased, demoted := f.servers[0], f.servers[1], f.servers[2]
				demoted.Kill()
				f.waitUntil("the demotion", func() error {
					for _, status := range survivor.getReplicas() {
						if countVoters(status.Descriptor) != 2 {
							return fmt.Errorf("shard %d has %+v", status.Descriptor.ID, status.Descriptor.Replicas)
						}
					}
					return nil
				})
				erased.Kill()
				erased.ReplaceDisk(simenv.NewDisk())
				if restartsSurvivor {
					survivor.LosePower()
				}
			})
			require.NoError(t, err)
		})
	}
}
