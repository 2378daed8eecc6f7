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
	client := l.server.client
	client.announceToSeeds(seeds)
	if len(aliasedLists) > 0 {
		client.loop.Post(func() { client.contactAliasedSeeds(aliasedLists) })
	}
}

// contactAliasedSeeds announces the leader to each of joinLists in which no server knows it. Their entries are not
// all advertised addresses, so only an answer shows a live node. An announcement to the other
// addresses of its list could claim another cluster's server at a former IP address. It runs on the loop.
func (c *Client) contactAliasedSeeds(joinLists [][]keyspace.Address) {
	var addressLists [][]keyspace.Address
	for _, entries := range joinLists {
		addressLists = append(addressLists, c.listSeedAddresses(entries))
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(addressLists...))))
	own, knowsLeader, openCount := c.locator.getHint(), map[keyspace.Address]bool{}, len(addresses)
	for _, address := range addresses {
		c.startCall(address, request{Locate: &locateRequest{}}, probeTimeout, func(r reply, err error) {
			knowsLeader[address] = err == nil && r.Hint.ClusterID == own.ClusterID && r.Hint.Term >= own.Term
			if openCount--; openCount > 0 {
				return
			}
			var seeds []keyspace.Address
			for i, asked := range addressLists {
				// A name whose lookup has changed may have a live node that was not asked.
				if slices.Equal(asked, c.listSeedAddresses(joinLists[i])) && !slices.ContainsFunc(asked, func(seed keyspace.Address) bool { return knowsLeader[seed] }) {
					seeds = append(seeds, asked...)
				}
			}
			c.announceToSeeds(seeds)
		})
	}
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
