package meta

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const probeTimeout = 3 * time.Second

// survey is the result of probing the seeds, and every server that they name,
// transitively. It needs no metadata group. Where a cluster's server names an address
// that another cluster has reused, that address counts as silent.
type survey struct {
	// servers holds one answer per node, sorted by address.
	servers []probeReply
	// answers holds the same answers by the address that was probed.
	answers map[keyspace.Address]probeReply
	// seeds holds the addresses that the client or any server lists in --join.
	seeds map[keyspace.Address]bool
	// expansions holds the result of transport.ExpandSeed for each address that has answered.
	expansions map[keyspace.Address][]keyspace.Address
	// silent holds the sorted addresses that did not answer.
	silent []keyspace.Address
}

func (c *Client) runSurvey(done func(survey)) {
	result := survey{seeds: map[keyspace.Address]bool{}, answers: map[keyspace.Address]probeReply{}, expansions: map[keyspace.Address][]keyspace.Address{}}
	isProbed := map[keyspace.Address]bool{}
	openCount := 0
	var probeAll func(addresses []keyspace.Address, areSeeds bool, expected ClusterID)
	handleAnswer := func(address keyspace.Address, expected ClusterID, answer probeReply, err error) {
		if err != nil {
			result.silent = append(result.silent, address)
		} else {
			result.servers, result.answers[address] = append(result.servers, answer), answer
			result.expansions[address] = transport.ExpandSeed(c.config.Network, address)
			probeAll(result.expansions[address], false, expected)
			expected = cmp.Or(expected, answer.Membership.ClusterID)
			probeAll(answer.Seeds, true, expected)
			probeAll(answer.Peers, false, expected)
		}
		if openCount--; openCount == 0 {
			result.addUnansweredPeers()
			slices.SortFunc(result.servers, func(a, b probeReply) int { return cmp.Compare(a.Node.Address, b.Node.Address) })
			// Two spellings of an address may reach the same server.
			result.servers = slices.CompactFunc(result.servers, func(a, b probeReply) bool { return a.Node == b.Node })
			done(result)
		}
	}
	probeAll = func(addresses []keyspace.Address, areSeeds bool, expected ClusterID) {
		for _, address := range addresses {
			result.seeds[address] = result.seeds[address] || areSeeds
			if !isProbed[address] {
				isProbed[address] = true
				openCount++
				c.startCall(address, request{ClusterID: expected, Probe: true}, probeTimeout, func(r reply, err error) { handleAnswer(address, expected, r.Probe, err) })
			}
		}
	}
	if probeAll(c.config.Seeds, true, 0); openCount == 0 {
		done(result)
	}
}

// addUnansweredPeers completes s.silent with the advertised addresses for which only
// another server has answered, as happens when a name is stale.
func (s *survey) addUnansweredPeers() {
	isAccountedFor := map[keyspace.Address]bool{}
	for _, server := range s.servers {
		isAccountedFor[server.Node.Address] = true
	}
	for _, server := range s.servers {
		for _, peer := range server.Peers {
			if !isAccountedFor[peer] {
				isAccountedFor[peer], s.silent = true, append(s.silent, peer)
			}
		}
	}
	slices.Sort(s.silent)
	s.silent = slices.Compact(s.silent)
}

// listSeedAddresses returns the addresses of the servers that an entry of --join stands for.
func (s survey) listSeedAddresses(entry keyspace.Address) []keyspace.Address {
	if answer, hasAnswered := s.answers[entry]; !hasAnswered || answer.Node.Address == entry {
		return []keyspace.Address{entry}
	}
	return omitSilentFamily(s.expansions[entry], s.hasAnswered)
}

// omitSilentFamily returns a name's addresses without an IP family that is silent throughout, and has no more addresses than the other.
func omitSilentFamily(addresses []keyspace.Address, hasAnswered func(keyspace.Address) bool) []keyspace.Address {
	families := groupByIPv6(addresses)
	for _, isIPv6 := range []bool{true, false} {
		if len(families[isIPv6]) <= len(families[!isIPv6]) && !slices.ContainsFunc(families[isIPv6], hasAnswered) {
			return families[!isIPv6]
		}
	}
	return addresses
}

// groupByIPv6 returns the IPv6 addresses under true, and all others under false.
func groupByIPv6(addresses []keyspace.Address) map[bool][]keyspace.Address {
	families := map[bool][]keyspace.Address{}
	for _, address := range addresses {
		isIPv6 := strings.HasPrefix(string(address), "[")
		families[isIPv6] = append(families[isIPv6], address)
	}
	return families
}

func (s survey) hasAnswered(address keyspace.Address) bool {
	_, isFound := s.answers[address]
	return isFound
}

// listSilentSeeds returns the sorted silent addresses that the client or any server joins through.
func (s survey) listSilentSeeds() []keyspace.Address {
	var seeds []keyspace.Address
	for entry, isSeed := range s.seeds {
		if isSeed {
			seeds = append(seeds, s.listSeedAddresses(entry)...)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.silent), func(address keyspace.Address) bool { return !slices.Contains(seeds, address) })
}

// selectSurveyedCluster is survey.getMembership, but fails if the client's seeds may stand for another cluster.
func (c *Client) selectSurveyedCluster(s survey) (Membership, error) {
	membership, err := s.getMembership()
	if err != nil || membership.ClusterID == 0 {
		return membership, err
	}
	answers := c.newSeedAnswers(s.listSeedAddresses)
	for _, seed := range answers.seeds {
		if s.hasAnswered(seed) {
			answers.replies[seed] = reply{Probe: s.answers[seed]}
		}
	}
	var nodes []keyspace.Address
	for _, server := range s.servers {
		if server.Membership.ClusterID != 0 {
			nodes = append(nodes, server.Peers...)
		}
	}
	if err := answers.checkSeeds(membership.ClusterID, nodes); err != nil {
		return Membership{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return membership, nil
}

// getMembership returns the cluster that the servers belong to, zero if none.
func (s survey) getMembership() (Membership, error) {
	var membership Membership
	var firstAddress keyspace.Address
	for _, server := range s.servers {
		switch id := server.Membership.ClusterID; {
		case id == 0:
		case membership.ClusterID == 0:
			membership, firstAddress = server.Membership, server.Node.Address
		case id != membership.ClusterID:
			return Membership{}, fmt.Errorf("%w: %s belongs to cluster %s, but %s to cluster %s",
				ErrWrongCluster, firstAddress, membership.ClusterID, server.Node.Address, id)
		case membership.InitialGroup == nil:
			membership = server.Membership
		}
	}
	return membership, nil
}

// CountServers returns the number of running servers that the seeds lead to.
func (c *Client) CountServers(done func(count int)) {
	c.loop.Post(func() { c.runSurvey(func(result survey) { done(len(result.servers)) }) })
}
