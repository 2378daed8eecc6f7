package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func TestVoterLagsOnlyBehindASlowLink(t *testing.T) {
	for delay, isCaughtUp := range map[time.Duration]bool{150 * time.Millisecond: true, 450 * time.Millisecond: true, 800 * time.Millisecond: false} {
		for _, writeInterval := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
			c := newCluster(t, clusterOptions{})
			c.write(0)
			c.waitForConvergence()
			distant := c.nodes[2]
			c.Intercept(func(message simenv.Message) bool {
				if message.To == distant.Address() {
					c.After(delay, func() { c.Deliver(message) })
				}
				return message.To != distant.Address()
			})
			stopLoad := c.startLoad(writeInterval, 10)
			c.RunFor(3 * time.Second)
			hasLagged := c.RunUntil(func() bool { return !c.findFollowerStatus(0, distant).IsCaughtUp }, 3*time.Second)
			require.Equal(t, isCaughtUp, !hasLagged, "delay %v, writeInterval %v", delay, writeInterval)
			stopLoad()
		}
	}
}
