package meta

import (
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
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

// announceToSeeds sends the leader's address to the seeds of each node that has no live one. A
// decommissioned seed could not find the leader otherwise, nor could the processes that join through it.
func (l *leader) announceToSeeds() {
	isLive := func(address keyspace.Address) bool { return l.isLive(l.sessions[address]) }
	var seeds []keyspace.Address
	for _, s := range l.sessions {
		if l.isLive(s) && !slices.ContainsFunc(s.report.Seeds, isLive) {
			seeds = append(seeds, s.report.Seeds...)
		}
	}
	slices.Sort(seeds)
	network := l.server.config.Network
	for _, seed := range expandSeeds(network, slices.Compact(seeds)) {
		network.SendToSeed(seed, transport.ChannelMetaReply, encode(reply{Hint: l.server.client.locator.getHint()}))
	}
}

// expandSeeds returns entries, and the IP addresses of each name for several servers. Only a message to a name itself repeats its lookup.
func expandSeeds(network transport.Network, entries []keyspace.Address) []keyspace.Address {
	addresses := slices.Clone(entries)
	for _, entry := range entries {
		if expanded := network.ExpandSeed(entry); len(expanded) > 1 {
			addresses = append(addresses, expanded...)
		}
	}
	return addresses
}

// listOtherSeedAddresses returns the addresses of the other servers in --join. Once a name for several
// servers has been dialed, it stands for those of its IP family with more addresses, or else IPv4.
func (s *Server) listOtherSeedAddresses() (seeds []keyspace.Address) {
	for _, entry := range s.client.config.Seeds {
		if entry != s.config.Network.LocalAddress() {
			families := GroupByIPv6(s.config.Network.ExpandSeed(entry))
			seeds = append(seeds, families[len(families[true]) > len(families[false])]...)
		}
	}
	return slices.DeleteFunc(seeds, func(seed keyspace.Address) bool { return seed == s.config.Network.LocalAddress() })
}

// GroupByIPv6 returns the IPv6 addresses under true, and all others under false.
func GroupByIPv6(addresses []keyspace.Address) map[bool][]keyspace.Address {
	families := map[bool][]keyspace.Address{}
	for _, address := range addresses {
		isIPv6 := strings.HasPrefix(string(address), "[")
		families[isIPv6] = append(families[isIPv6], address)
	}
	return families
}
