package bootstrap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// Discovery is the result of probing the seeds, and every server that they name, transitively. It needs no
// metadata group. If the client has a cluster ID, a server with another one counts as silent.
type Discovery struct {
	// servers holds one answer per node, sorted by address.
	servers []meta.ProbeReply
	// answers holds the same answers by the address that was probed.
	answers map[keyspace.Address]meta.ProbeReply
	// seeds holds the addresses that the client or any server lists in --join.
	seeds map[keyspace.Address]bool
	// expansions holds the result of Network.ExpandSeed for each address that has answered.
	expansions map[keyspace.Address][]keyspace.Address
	// silent holds the sorted addresses that did not answer.
	silent []keyspace.Address
	// foreign holds the answers of those that belong to another cluster, sorted by address.
	foreign []meta.ProbeReply
}

// discover runs on the client's loop.
func discover(c *meta.Client, done func(Discovery)) {
	result := Discovery{seeds: map[keyspace.Address]bool{}, answers: map[keyspace.Address]meta.ProbeReply{}, expansions: map[keyspace.Address][]keyspace.Address{}}
	isProbed := map[keyspace.Address]bool{}
	openCount := 0
	var probeAll func(addresses []keyspace.Address, areSeeds bool)
	handleAnswer := func(address keyspace.Address, answer meta.ProbeReply, err error) {
		if ownID, id := c.GetClusterID(), answer.ClusterIdentity.GetID(); ownID != 0 && id != 0 && !answer.ClusterIdentity.IsSelectedBy(ownID) {
			result.foreign, result.silent = append(result.foreign, answer), append(result.silent, address)
		} else if err != nil {
			result.silent = append(result.silent, address)
		} else {
			result.servers, result.answers[address] = append(result.servers, answer), answer
			result.expansions[address] = c.Config().Network.ExpandSeed(address)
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
				c.Probe(address, func(answer meta.ProbeReply, err error) { handleAnswer(address, answer, err) })
			}
		}
	}
	if probeAll(c.Config().Seeds, true); openCount == 0 {
		done(result)
	}
}

// addUnansweredPeers completes d.silent with the advertised addresses for which only
// another server has answered, as happens when a name is stale.
func (d *Discovery) addUnansweredPeers() {
	isAccountedFor := map[keyspace.Address]bool{}
	for _, server := range d.servers {
		isAccountedFor[server.Node.Address] = true
	}
	for _, server := range d.servers {
		for _, peer := range server.Peers {
			if !isAccountedFor[peer] {
				isAccountedFor[peer], d.silent = true, append(d.silent, peer)
			}
		}
	}
	slices.Sort(d.silent)
	d.silent = slices.Compact(d.silent)
}

// listSeedAddresses returns the addresses of the servers that an entry of --join stands for.
func (d Discovery) listSeedAddresses(entry keyspace.Address) []keyspace.Address {
	if answer, hasAnswered := d.answers[entry]; !hasAnswered || answer.Node.Address == entry {
		return []keyspace.Address{entry}
	}
	return omitSilentFamily(d.expansions[entry], d.hasAnswered)
}

// omitSilentFamily returns a name's addresses without an IP family that is silent throughout, and has no more addresses than the other.
func omitSilentFamily(addresses []keyspace.Address, hasAnswered func(keyspace.Address) bool) []keyspace.Address {
	families := meta.GroupByIPv6(addresses)
	for _, isIPv6 := range []bool{true, false} {
		if len(families[isIPv6]) <= len(families[!isIPv6]) && !slices.ContainsFunc(families[isIPv6], hasAnswered) {
			return families[!isIPv6]
		}
	}
	return addresses
}

func (d Discovery) hasAnswered(address keyspace.Address) bool {
	_, isFound := d.answers[address]
	return isFound
}

// listSilentSeeds returns the sorted silent addresses that the client or any server joins through.
func (d Discovery) listSilentSeeds() []keyspace.Address {
	var seeds []keyspace.Address
	for entry, isSeed := range d.seeds {
		if isSeed {
			seeds = append(seeds, d.listSeedAddresses(entry)...)
		}
	}
	return slices.DeleteFunc(slices.Clone(d.silent), func(address keyspace.Address) bool { return !slices.Contains(seeds, address) })
}

// sortAnswers sorts by address, and keeps one answer of a server that two spellings of its address have reached.
func sortAnswers(answers []meta.ProbeReply) []meta.ProbeReply {
	slices.SortFunc(answers, func(a, b meta.ProbeReply) int { return cmp.Compare(a.Node.Address, b.Node.Address) })
	return slices.CompactFunc(answers, func(a, b meta.ProbeReply) bool { return a.Node == b.Node })
}

// ListAssigned returns the servers that have a cluster ID.
func (d Discovery) ListAssigned() []meta.ProbeReply {
	return slices.DeleteFunc(slices.Clone(d.servers), func(server meta.ProbeReply) bool { return server.ClusterIdentity.GetID() == 0 })
}

// ListAssignedAddresses returns the addresses of ListAssigned.
func (d Discovery) ListAssignedAddresses() (addresses []keyspace.Address) {
	for _, server := range d.ListAssigned() {
		addresses = append(addresses, server.Node.Address)
	}
	return addresses
}

// describeClusters names each cluster of servers, with the addresses of its servers.
func describeClusters(servers []meta.ProbeReply) string {
	addresses := map[meta.ClusterID][]keyspace.Address{}
	for _, server := range servers {
		addresses[server.ClusterIdentity.GetID()] = append(addresses[server.ClusterIdentity.GetID()], server.Node.Address)
	}
	var descriptions []string
	for _, id := range slices.Sorted(maps.Keys(addresses)) {
		descriptions = append(descriptions, fmt.Sprintf("the servers %v have cluster ID %s", addresses[id], id))
	}
	return strings.Join(descriptions, ", and ")
}

// CheckNotReplaced fails if a server outside ignored has left cluster id through an accepted loss.
func (d Discovery) CheckNotReplaced(id meta.ClusterID, ignored []keyspace.Address) error {
	for _, server := range d.foreign {
		if identity := server.ClusterIdentity; identity.HasHad(id) && !slices.Contains(ignored, server.Node.Address) {
			replaced := &meta.ReplacedClusterError{Address: server.Node.Address, FormerID: id, NewID: cmp.Or(identity.FormerClusterID, identity.GetID())}
			return fmt.Errorf("nothing was changed: %w; repeat the command with --cluster-id %s", replaced, replaced.NewID)
		}
	}
	return nil
}

// newAbsenceError explains why the discovery has found no server that has joined cluster id.
// It is an ErrUnavailable only if a later one may find one.
func (d Discovery) newAbsenceError(id meta.ClusterID) error {
	switch err := d.CheckNotReplaced(id, nil); {
	case err != nil:
		return err
	case len(d.foreign) > 0:
		return fmt.Errorf("%w: no server of cluster %s answers; %s", meta.ErrWrongCluster, id, describeClusters(d.foreign))
	case len(d.silent) > 0:
		return fmt.Errorf("%w: no server of cluster %s answers; there is no answer from %v", meta.ErrUnavailable, id, d.silent)
	case len(d.ListAssigned()) > 0:
		return fmt.Errorf("%w: the servers that answer are empty, and wait for cluster %s; for a new cluster, "+
			"restart them without --cluster-id and JORVIK_CLUSTER_ID", meta.ErrUnavailable, id)
	default:
		return fmt.Errorf("%w: no server has cluster ID %s; only `jorvik init` without --cluster-id and JORVIK_CLUSTER_ID creates a cluster", meta.ErrRefused, id)
	}
}

// CountServers returns the number of running servers that the seeds lead to.
func CountServers(c *meta.Client, done func(count int)) {
	c.Loop().Post(func() { discover(c, func(result Discovery) { done(len(result.servers)) }) })
}

// DiscoverCluster fails unless some server of the client's cluster answers.
func DiscoverCluster(c *meta.Client, done func(Discovery, error)) {
	c.Loop().Post(func() {
		discover(c, func(result Discovery) {
			if len(result.ListAssigned()) == 0 {
				done(result, result.newAbsenceError(c.GetClusterID()))
				return
			}
			done(result, nil)
		})
	})
}
