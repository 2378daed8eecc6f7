package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// selectionTimeout is the wait for a silent seed, unless most seeds have named one cluster.
	selectionTimeout    = time.Second
	selectionRetryDelay = 250 * time.Millisecond
)

// seedAnswers holds the replies to one probe of each seed.
type seedAnswers struct {
	// seeds has each IP address of a name for several servers, and joinEntries the entry of --join for each seed.
	seeds       []keyspace.Address
	joinEntries map[keyspace.Address]keyspace.Address
	replies     map[keyspace.Address]reply
	network     transport.Network
}

func (c *Client) newSeedAnswers(expandSeed func(keyspace.Address) []keyspace.Address) seedAnswers {
	answers := seedAnswers{joinEntries: map[keyspace.Address]keyspace.Address{}, replies: map[keyspace.Address]reply{}, network: c.config.Network}
	for _, entry := range c.config.Seeds {
		for _, seed := range expandSeed(entry) {
			answers.joinEntries[seed] = entry
		}
	}
	answers.seeds = slices.Sorted(maps.Keys(answers.joinEntries))
	return answers
}

func (c *Client) expandSeed(entry keyspace.Address) []keyspace.Address {
	return transport.ExpandSeed(c.config.Network, entry)
}

// expandSeedInOneFamily keeps the IP family with more addresses, or else IPv4, so that each server has one.
func (c *Client) expandSeedInOneFamily(entry keyspace.Address) []keyspace.Address {
	families := groupByIPv6(c.expandSeed(entry))
	return families[len(families[true]) > len(families[false])]
}

// selectCluster gives the locator the cluster that the seeds identify, or reports why they
// identify none. The next hint with a leader repeats it. It runs on the loop.
func (c *Client) selectCluster() {
	if c.isSelectingCluster || len(c.config.Seeds) == 0 {
		return
	}
	c.isSelectingCluster = true
	answers := c.newSeedAnswers(c.expandSeed)
	openCount := len(answers.seeds)
	for _, seed := range answers.seeds {
		c.startCall(seed, request{Probe: true}, selectionTimeout, func(r reply, err error) {
			if openCount--; err == nil {
				answers.replies[seed] = r
			}
			switch {
			case c.locator.getHint().ClusterID != 0:
			case !slices.Equal(answers.seeds, c.newSeedAnswers(c.expandSeed).seeds):
				// The probes have resolved a name for several servers.
				if openCount == 0 {
					c.repeatSelection()
				}
			case answers.hasMajority(r.Probe.Membership.ClusterID):
				c.finishSelection(r.Hint, nil)
			case openCount == 0:
				c.selectWithoutMajority(c.omitSilentFamilies(answers))
			}
		})
	}
}

func (c *Client) omitSilentFamilies(answers seedAnswers) seedAnswers {
	remaining := c.newSeedAnswers(func(entry keyspace.Address) []keyspace.Address {
		return omitSilentFamily(c.expandSeed(entry), func(address keyspace.Address) bool { return answers.replies[address].Probe.Node.ID != 0 })
	})
	remaining.replies = answers.replies
	return remaining
}

// selectWithoutMajority accepts a cluster only if no seed has another. Only the members of
// the metadata group know all nodes, so it asks the leader about the silent seeds.
func (c *Client) selectWithoutMajority(answers seedAnswers) {
	hint, err := answers.findOnlyCluster()
	if err != nil || len(answers.groupByCluster()) == 0 {
		c.finishSelection(hint, err)
		return
	}
	if delay := answers.getRemainingContactTime(hint.ClusterID); delay > 0 {
		c.loop.After(delay, c.repeatSelection)
		return
	}
	if err = answers.checkSeeds(hint.ClusterID, nil); err == nil || hint.Leader == "" {
		c.finishSelection(hint, err)
		return
	}
	c.startCall(hint.Leader, request{ClusterID: hint.ClusterID, Probe: true}, selectionTimeout, func(r reply, _ error) {
		nodes := r.Probe.Peers
		if err := answers.checkSeeds(hint.ClusterID, nodes); err == nil || len(answers.replies) == len(answers.seeds) {
			c.finishSelection(hint, err)
			return
		}
		// A silent seed may be another name of a node. The dials resolve the nodes' addresses.
		for _, node := range nodes {
			c.config.Network.SendToSeed(node, transport.ChannelMetaRequest, encode(request{Locate: &locateRequest{}}))
		}
		c.loop.After(selectionRetryDelay, func() { c.finishSelection(hint, answers.checkSeeds(hint.ClusterID, nodes)) })
	})
}

func (c *Client) repeatSelection() {
	c.isSelectingCluster = false
	c.selectCluster()
}

func (c *Client) finishSelection(hint leaderHint, err error) {
	if err == nil && hint.ClusterID != 0 && c.checkCluster != nil {
		err = c.checkCluster(hint.ClusterID)
	}
	if c.setObstacle(err); err == nil {
		c.locator.adoptCluster(hint)
	} else {
		c.logObstacle()
	}
	c.loop.After(selectionRetryDelay, func() { c.isSelectingCluster = false })
}

// groupByCluster returns the advertised addresses of each cluster's seeds, so that a server with two names counts once.
func (a seedAnswers) groupByCluster() map[ClusterID][]keyspace.Address {
	groups := map[ClusterID][]keyspace.Address{}
	for _, seed := range a.seeds {
		server := a.replies[seed].Probe
		if id := server.Membership.ClusterID; id != 0 && !slices.Contains(groups[id], server.Node.Address) {
			groups[id] = append(groups[id], server.Node.Address)
		}
	}
	return groups
}

// findOnlyCluster returns the seeds' newest hint. If none has a cluster, the
// hint has only the ID of the cluster that claims most of them, or zero.
func (a seedAnswers) findOnlyCluster() (newest leaderHint, err error) {
	if groups := a.groupByCluster(); len(groups) > 1 {
		var descriptions []string
		for _, id := range slices.Sorted(maps.Keys(groups)) {
			descriptions = append(descriptions, fmt.Sprintf("cluster %s at %v", id, groups[id]))
		}
		return leaderHint{}, fmt.Errorf("%w: no cluster has most of the servers in --join, which lead to %s; correct --join, or the --join and --data-dir of those servers",
			ErrWrongCluster, strings.Join(descriptions, " and "))
	}
	var servers []probeReply
	for _, seed := range a.seeds {
		if r := a.replies[seed]; r.Probe.Membership.ClusterID != 0 && r.Hint.Term >= newest.Term {
			newest = r.Hint
		}
		servers = append(servers, a.replies[seed].Probe)
	}
	claim, _ := findMajorityClaim(servers)
	newest.ClusterID = cmp.Or(newest.ClusterID, claim.ClusterID)
	return newest, nil
}

// hasMajority reports whether most seeds belong to cluster id, with no claim of another cluster, made or pending.
func (a seedAnswers) hasMajority(id ClusterID) bool {
	return 2*len(a.listUnclaimedServers(id)) > len(a.seeds) && a.getRemainingContactTime(id) == 0
}

// getRemainingContactTime is positive if only one seed belongs to cluster id, and another cluster may have yet to claim it.
func (a seedAnswers) getRemainingContactTime(id ClusterID) (remaining time.Duration) {
	if len(a.groupByCluster()[id]) == 1 {
		for _, r := range a.replies {
			if r.Probe.Membership.ClusterID == id {
				remaining = max(remaining, r.Probe.RemainingContactTime)
			}
		}
	}
	return remaining
}

// listClaimedServers returns the advertised addresses of the seeds that a cluster other than id claims, and one such claim.
func (a seedAnswers) listClaimedServers(id ClusterID) (addresses []keyspace.Address, claim addressClaim) {
	for _, seed := range a.seeds {
		if server := a.replies[seed].Probe; server.Claim.ClusterID != 0 && server.Claim.ClusterID != id && !slices.Contains(addresses, server.Node.Address) {
			addresses, claim = append(addresses, server.Node.Address), server.Claim
		}
	}
	return addresses, claim
}

func (a seedAnswers) listUnclaimedServers(id ClusterID) []keyspace.Address {
	claimed, _ := a.listClaimedServers(id)
	return slices.DeleteFunc(a.groupByCluster()[id], func(address keyspace.Address) bool { return slices.Contains(claimed, address) })
}

// checkSeeds fails if another cluster may have more of the seeds than cluster id, or as many while one
// of those is silent. A claimed seed counts for the other cluster, and so does a silent one that is no node of id.
func (a seedAnswers) checkSeeds(id ClusterID, nodes []keyspace.Address) error {
	claimed, claim := a.listClaimedServers(id)
	unknown := a.listUnknownSeeds(id, nodes)
	ownCount := len(a.listUnclaimedServers(id)) + len(a.seeds) - len(a.replies) - len(unknown)
	if otherCount := len(claimed) + len(unknown); ownCount > otherCount || ownCount == otherCount && len(unknown) == 0 {
		return nil
	}
	var reasons []string
	if len(claimed) > 0 {
		reasons = append(reasons, fmt.Sprintf("%s claims %v for cluster %s; correct --join, or the --join and --data-dir of those servers, or decommission them in that cluster if it still runs, %s",
			claim.Sender, claimed, claim.ClusterID, endClaimRemedy))
	}
	if len(unknown) > 0 {
		reasons = append(reasons, fmt.Sprintf("there is no answer from %v, which are not known as its nodes and may belong to another cluster; start them, or remove them from --join", unknown))
	}
	return fmt.Errorf("--join leads to cluster %s at %v, but %s", id, a.groupByCluster()[id], strings.Join(reasons, "; and "))
}

// listUnknownSeeds returns the silent seeds that neither nodes nor the answers show to be nodes of cluster id.
func (a seedAnswers) listUnknownSeeds(id ClusterID, nodes []keyspace.Address) (unknown []keyspace.Address) {
	var otherNames []keyspace.Address
	nodes = slices.Clone(nodes)
	for seed, r := range a.replies {
		if server := r.Probe; server.Membership.ClusterID == id {
			nodes = append(nodes, server.Peers...)
			if a.joinEntries[seed] != server.Node.Address {
				// No lookup shows the server behind a forwarded port, or behind a name that has been deleted.
				otherNames = append(otherNames, server.Seeds...)
			}
		}
	}
	slices.Sort(nodes)
	answering := a.groupByCluster()[id]
	nodes = slices.Compact(nodes)
	unmatchedNodeCount := len(slices.DeleteFunc(slices.Clone(nodes), func(node keyspace.Address) bool { return slices.Contains(answering, node) }))
	for _, seed := range a.seeds {
		isNode := func(node keyspace.Address) bool {
			return node == a.joinEntries[seed] || transport.SharesIPAddress(a.network, node, seed)
		}
		switch _, hasAnswered := a.replies[seed]; {
		case hasAnswered:
		case slices.ContainsFunc(nodes, isNode) || unmatchedNodeCount > 0 && slices.Contains(otherNames, a.joinEntries[seed]):
			unmatchedNodeCount--
		default:
			unknown = append(unknown, seed)
		}
	}
	return unknown
}
