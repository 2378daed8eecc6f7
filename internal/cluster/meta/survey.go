package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const probeTimeout = 3 * time.Second

// survey is the result of probing the seeds, and every server that they name, transitively. It needs no
// metadata group. If the client has a cluster ID, a server with another one counts as silent.
type survey struct {
	// servers holds one answer per node, sorted by address.
	servers []probeReply
	// answers holds the same answers by the address that was probed.
	answers map[keyspace.Address]probeReply
	// seeds holds the addresses that the client or any server lists in --join.
	seeds map[keyspace.Address]bool
	// expansions holds the result of Network.ExpandSeed for each address that has answered.
	expansions map[keyspace.Address][]keyspace.Address
	// silent holds the sorted addresses that did not answer.
	silent []keyspace.Address
	// foreign holds the answers of those that belong to another cluster, sorted by address.
	foreign []probeReply
}

func (c *Client) runSurvey(done func(survey)) {
	result := survey{seeds: map[keyspace.Address]bool{}, answers: map[keyspace.Address]probeReply{}, expansions: map[keyspace.Address][]keyspace.Address{}}
	isProbed := map[keyspace.Address]bool{}
	openCount := 0
	var probeAll func(addresses []keyspace.Address, areSeeds bool)
	handleAnswer := func(address keyspace.Address, answer probeReply, err error) {
		if ownID, id := c.GetClusterID(), answer.Membership.GetID(); ownID != 0 && id != 0 && !answer.Membership.isSelectedBy(ownID) {
			result.foreign, result.silent = append(result.foreign, answer), append(result.silent, address)
		} else if err != nil {
			result.silent = append(result.silent, address)
		} else {
			result.servers, result.answers[address] = append(result.servers, answer), answer
			result.expansions[address] = c.config.Network.ExpandSeed(address)
			probeAll(result.expansions[address], false)
			probeAll(answer.Seeds, true)
			probeAll(answer.Peers, false)
		}
		if openCount--; openCount == 0 {
			result.addUnansweredPeers()
			result.servers, result.foreign = sortAnswers(result.servers), sortAnswers(result.foreign)
			done(result)
		}
	}
	probeAll = func(addresses []keyspace.Address, areSeeds bool) {
		for _, address := range addresses {
			result.seeds[address] = result.seeds[address] || areSeeds
			if !isProbed[address] {
				isProbed[address] = true
				openCount++
				c.startCall(address, request{Probe: true}, probeTimeout, func(r reply, err error) { handleAnswer(address, r.Probe, err) })
			}
		}
	}
	if probeAll(c.config.Seeds, true); openCount == 0 {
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

// sortAnswers sorts by address, and keeps one answer of a server that two spellings of its address have reached.
func sortAnswers(answers []probeReply) []probeReply {
	slices.SortFunc(answers, func(a, b probeReply) int { return cmp.Compare(a.Node.Address, b.Node.Address) })
	return slices.CompactFunc(answers, func(a, b probeReply) bool { return a.Node == b.Node })
}

// listAssigned returns the servers that have a cluster ID.
func (s survey) listAssigned() []probeReply {
	return slices.DeleteFunc(slices.Clone(s.servers), func(server probeReply) bool { return server.Membership.GetID() == 0 })
}

func (s survey) listAssignedAddresses() (addresses []keyspace.Address) {
	for _, server := range s.listAssigned() {
		addresses = append(addresses, server.Node.Address)
	}
	return addresses
}

// describeClusters names each cluster of servers, with the addresses of its servers.
func describeClusters(servers []probeReply) string {
	addresses := map[ClusterID][]keyspace.Address{}
	for _, server := range servers {
		addresses[server.Membership.GetID()] = append(addresses[server.Membership.GetID()], server.Node.Address)
	}
	var descriptions []string
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		descriptions = append(descriptions, fmt.Sprintf("the servers %v have cluster ID %s", addresses[id], id))
	}
	return strings.Join(descriptions, ", and ")
}

// checkNotReplaced fails if a server outside ignored has left cluster id through an accepted loss.
func (s survey) checkNotReplaced(id ClusterID, ignored []keyspace.Address) error {
	for _, server := range s.foreign {
		if membership := server.Membership; membership.hasHad(id) && !slices.Contains(ignored, server.Node.Address) {
			replaced := &ReplacedClusterError{Address: server.Node.Address, FormerID: id, NewID: cmp.Or(membership.FormerClusterID, membership.GetID())}
			return fmt.Errorf("nothing was changed: %w; repeat the command with --cluster-id %s", replaced, replaced.NewID)
		}
	}
	return nil
}

// newAbsenceError explains why the survey has found no server that has joined cluster id.
// It is an ErrUnavailable only if a later survey may find one.
func (s survey) newAbsenceError(id ClusterID) error {
	switch err := s.checkNotReplaced(id, nil); {
	case err != nil:
		return err
	case len(s.foreign) > 0:
		return fmt.Errorf("%w: no server of cluster %s answers; %s", ErrWrongCluster, id, describeClusters(s.foreign))
	case len(s.silent) > 0:
		return fmt.Errorf("%w: no server of cluster %s answers; there is no answer from %v", ErrUnavailable, id, s.silent)
	case len(s.listAssigned()) > 0:
		return fmt.Errorf("%w: the servers that answer are empty, and wait for cluster %s; for a new cluster, "+
			"restart them without --cluster-id and JORVIK_CLUSTER_ID", ErrUnavailable, id)
	default:
		return fmt.Errorf("%w: no server has cluster ID %s; only `jorvik init` without --cluster-id and JORVIK_CLUSTER_ID creates a cluster", ErrRefused, id)
	}
}

// CountServers returns the number of running servers that the seeds lead to.
func (c *Client) CountServers(done func(count int)) {
	c.loop.Post(func() { c.runSurvey(func(result survey) { done(len(result.servers)) }) })
}
