package meta

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/transport"
)

const (
	seedCheckInterval = 4 * time.Second
	seedCheckTimeout  = time.Second
)

// seedCheck warns of a --join that a running process no longer needs, and its next start would.
type seedCheck struct {
	nextIndex, failureCount int
}

// checkNextSeed runs on the loop. It stays with a seed of the process's cluster that answers.
func (c *Client) checkNextSeed() {
	seeds, check := c.config.Seeds, &c.seedCheck
	if len(seeds) == 0 || c.CheckReady() != nil {
		return
	}
	c.startCall(seeds[check.nextIndex], request{Locate: &locateRequest{}}, seedCheckTimeout, func(r reply, err error) {
		if err == nil && r.Hint.ClusterID == c.locator.getHint().ClusterID {
			check.failureCount = 0
			return
		}
		check.nextIndex = (check.nextIndex + 1) % len(seeds)
		if check.failureCount++; check.failureCount == len(seeds) {
			c.config.Logger.Warn("no server in --join answers for this cluster, so this process would not find it after a restart", "join", seeds)
		}
	})
}

// contactSilentSeeds searches at the seeds of each node that has no live one. An erased seed
// then names this server in its probes, so that no second cluster is created there.
func (l *leader) contactSilentSeeds() {
	isLive := func(address keyspace.Address) bool { return l.isLive(l.sessions[address]) }
	var seeds []keyspace.Address
	for _, s := range l.sessions {
		if l.isLive(s) && !slices.ContainsFunc(s.report.Seeds, isLive) {
			seeds = append(seeds, s.report.Seeds...)
		}
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		l.server.config.Network.SendToSeed(seed, transport.ChannelMetaRequest, encode(request{Locate: &locateRequest{IsServer: true}}))
	}
}
