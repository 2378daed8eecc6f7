package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

func (c *cluster) checkStop(target admin.StopTarget) admin.StopReport {
	report, err := awaitResult(c, func(done func(admin.StopReport, error)) { admin.CheckStop(c.metadata, target, done) })
	require.NoError(c.t, err)
	return report
}

// Each zone stops as soon as CheckStop allows it, for a time that may or may not demote its voters.
func TestZonesRestartWhenCheckStopAllows(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		zones := []string{"a", "b", "c"}
		for index := range 9 {
			added := &server{Host: c.AddHost(keyspace.Address(fmt.Sprint("server-", index))), zone: zones[index%len(zones)]}
			c.servers = append(c.servers, added)
			c.start(added)
		}
		c.bootstrapRunningServers()
		for round := range 2 * len(zones) {
			var report admin.StopReport
			c.waitUntil(func() error {
				if report = c.checkStop(admin.StopTarget{Zone: zones[round%len(zones)]}); len(report.Blockers) > 0 {
					return fmt.Errorf("the blockers are %v", report.Blockers)
				}
				return nil
			})
			require.Len(t, report.Servers, 3)
			for _, address := range report.Servers {
				c.findServer(address).Kill()
			}
			c.requireRows()
			if c.DrawBool(0.5) {
				require.NotEmpty(t, c.checkStop(admin.StopTarget{Zone: zones[(round+1)%len(zones)]}).Blockers)
			}
			c.RunFor(c.DrawDuration(0, 3*time.Second))
			for _, address := range report.Servers {
				c.start(c.findServer(address))
			}
		}
		c.requireRows()
	})
}

func TestCheckStopFindsASlowLinkInAnIdleCluster(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		// The messages from senders to server-2 are delayed.
		senders   []keyspace.Address
		delay     time.Duration
		isRefused bool
	}{
		"slow link":      {[]keyspace.Address{"server-1"}, 700 * time.Millisecond, true},
		"slow server":    {[]keyspace.Address{"server-0", "server-1"}, 700 * time.Millisecond, true},
		"distant server": {[]keyspace.Address{"server-0", "server-1"}, 40 * time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, c *cluster) {
				c.bootstrap(3)
				c.Intercept(func(message simenv.Message) bool {
					isDelayed := message.To == "server-2" && slices.Contains(testCase.senders, message.From)
					if isDelayed {
						c.After(testCase.delay, func() { c.Deliver(message) })
					}
					return !isDelayed
				})
				c.RunFor(20 * time.Second)
				blockers := c.checkStop(admin.StopTarget{Address: "server-0"}).Blockers
				if testCase.isRefused {
					require.Contains(t, fmt.Sprint(blockers), "the voter at server-1 has a slow link to server-2")
				} else {
					require.Empty(t, blockers)
				}
				require.Empty(t, c.checkStop(admin.StopTarget{Address: "server-2"}).Blockers, "an end of the slow link may stop")
				c.Intercept(nil)
				c.RunFor(3 * time.Second)
				require.Empty(t, c.checkStop(admin.StopTarget{Address: "server-0"}).Blockers)
			})
		})
	}
}
