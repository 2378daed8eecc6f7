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

// contactSilentSeeds announces the leader to the seeds of each node that has no live one. A
// decommissioned seed could not find it otherwise, and an erased one would allow a second cluster.
func (l *leader) contactSilentSeeds() {
	isLive := func(address keyspace.Address) bool { return l.isLive(l.sessions[address]) }
	var seeds []keyspace.Address
	for _, s := range l.sessions {
		if l.isLive(s) && !slices.ContainsFunc(s.report.Seeds, isLive) {
			seeds = append(seeds, s.report.Seeds...)
		}
	}
	slices.Sort(seeds)
	for _, entry := range slices.Compact(seeds) {
		// Only a message to the name itself repeats its lookup.
		for _, seed := range slices.DeleteFunc(slices.Compact(append(l.server.client.expandSeed(entry), entry)), isLive) {
			l.server.config.Network.SendToSeed(seed, transport.ChannelMetaReply, encode(reply{Hint: l.server.client.locator.getHint(), AnnouncedTo: announcedToSeed}))
		}
	}
}
