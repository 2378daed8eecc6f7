package meta

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	seedCheckInterval = 4 * time.Second
	seedCheckTimeout  = time.Second
)

// These bound the delay of contactAliasedSeeds, in heartbeat intervals.
const (
	// seedProbeHeartbeats is the time from the probes to the announcements.
	seedProbeHeartbeats = 0.5
	// seedSilenceHeartbeats is how long a node's heartbeat substitutes for its answer to a probe.
	seedSilenceHeartbeats = 1.25
	// maxSeedClaimHeartbeats is the longest time from the stop of a list's last node to an announcement, with one tick per interval.
	maxSeedClaimHeartbeats = 1 + max(seedProbeHeartbeats, seedSilenceHeartbeats)
	// This does not compile unless the announcement precedes the end of an initialization's wait by a quarter of an interval.
	_ = uint(4*(contactHeartbeats-maxSeedClaimHeartbeats) - 1)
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
// dueAt is when this call was scheduled to run.
func (l *leader) contactSilentSeeds(dueAt time.Duration) {
	isLive := func(address keyspace.Address) bool { return l.isLive(l.sessions[address]) }
	var joinLists [][]keyspace.Address
	for _, s := range l.sessions {
		if l.isLive(s) && !slices.ContainsFunc(s.report.Seeds, isLive) {
			joinLists = append(joinLists, s.report.Seeds)
		}
	}
	slices.SortFunc(joinLists, slices.Compare)
	var seeds []keyspace.Address
	var aliasedLists [][]keyspace.Address
	for _, entries := range slices.CompactFunc(joinLists, slices.Equal) {
		if slices.ContainsFunc(entries, func(entry keyspace.Address) bool { return l.state.findNode(entry) == nil }) {
			aliasedLists = append(aliasedLists, entries)
		} else {
			seeds = append(seeds, entries...)
		}
	}
	l.server.client.announceToSeeds(seeds)
	if len(aliasedLists) > 0 {
		l.contactAliasedSeeds(aliasedLists, dueAt)
	}
}

// contactAliasedSeeds announces the leader to each of joinLists in which no node runs. Their entries are not
// all advertised addresses, so it probes them first. An announcement beside a live
// node could claim another cluster's server at a former IP address.
func (l *leader) contactAliasedSeeds(joinLists [][]keyspace.Address, dueAt time.Duration) {
	c := l.server.client
	var addressLists [][]keyspace.Address
	for _, entries := range joinLists {
		addressLists = append(addressLists, c.listSeedAddresses(entries))
	}
	own, answers := c.locator.getHint(), map[keyspace.Address]leaderHint{}
	c.loop.Post(func() {
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(addressLists...)))) {
			c.startCall(address, request{Locate: &locateRequest{}}, l.config.convertHeartbeats(seedProbeHeartbeats), func(r reply, err error) {
				if err == nil {
					l.group.Loop().Post(func() { answers[address] = r.Hint })
				}
			})
		}
	})
	hasLiveNode := func(seed keyspace.Address) bool {
		if hint, hasAnswer := answers[seed]; hasAnswer && (hint.ClusterID != own.ClusterID || hint.Term >= own.Term) {
			return hint.ClusterID == own.ClusterID
		}
		// A slow lookup delays the answer of a live node, but not its heartbeats.
		s := l.sessions[transport.GetAliasTarget(c.config.Network, seed)]
		observedAt := l.runtime.Now()
		if l.isStopped {
			observedAt = dueAt // Later heartbeats may have gone to the successor.
		}
		return l.isLive(s) && observedAt-s.heardAt <= l.config.convertHeartbeats(seedSilenceHeartbeats)
	}
	// A first lookup extends the calls' timeouts, so the announcements have their own timer. It outlasts
	// the leadership, because a successor's first announcement could be too late.
	l.group.Loop().After(l.config.convertHeartbeats(seedProbeHeartbeats), func() {
		if l.runtime.Now()-dueAt > l.config.convertHeartbeats(seedProbeHeartbeats+seedSilenceHeartbeats-1) {
			return // After a pause of this process, live nodes look silent. The next tick probes again.
		}
		var seeds []keyspace.Address
		for i, asked := range addressLists {
			// A name whose lookup has changed may have a live node that was not asked.
			if slices.Equal(asked, c.listSeedAddresses(joinLists[i])) && !slices.ContainsFunc(asked, hasLiveNode) {
				seeds = append(seeds, asked...)
			}
		}
		c.announceToSeeds(seeds)
	})
}

// listSeedAddresses returns entries and their IP addresses, sorted. Only a message to a name itself repeats its lookup.
func (c *Client) listSeedAddresses(entries []keyspace.Address) []keyspace.Address {
	addresses := slices.Clone(entries)
	for _, entry := range entries {
		addresses = append(addresses, c.expandSeed(entry)...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// announceToSeeds is safe for concurrent use.
func (c *Client) announceToSeeds(seeds []keyspace.Address) {
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(seeds))) {
		c.config.Network.SendToSeed(seed, transport.ChannelMetaReply, encode(reply{Hint: c.locator.getHint(), AnnouncedTo: announcedToSeed}))
	}
}

func (c *Config) convertHeartbeats(intervalCount float64) time.Duration {
	return time.Duration(intervalCount * float64(c.HeartbeatInterval))
}
