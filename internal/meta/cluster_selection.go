package meta

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/transport"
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
}

// selectCluster gives the locator the cluster that the seeds identify, or reports why they
// identify none. The next hint with a leader repeats it. It runs on the loop.
func (c *Client) selectCluster() {
	if c.isSelectingCluster || len(c.config.Seeds) == 0 {
		return
	}
	c.isSelectingCluster = true
	answers := seedAnswers{joinEntries: map[keyspace.Address]keyspace.Address{}, replies: map[keyspace.Address]reply{}}
	for _, entry := range c.config.Seeds {
		for _, seed := range transport.ExpandSeed(c.config.Network, entry) {
			answers.joinEntries[seed] = entry
		}
	}
	answers.seeds = slices.Sorted(maps.Keys(answers.joinEntries))
	openCount := len(answers.seeds)
	for _, seed := range answers.seeds {
		c.startCall(seed, request{Probe: true}, selectionTimeout, func(r reply, err error) {
			if openCount--; err == nil {
				answers.replies[seed] = r
			}
			switch {
			case c.locator.getHint().ClusterID != 0:
			case 2*len(answers.groupByCluster()[r.Probe.Membership.ClusterID]) > len(answers.seeds):
				c.finishSelection(r.Hint, nil)
			case openCount == 0:
				c.selectWithoutMajority(answers)
			}
		})
	}
}

// selectWithoutMajority accepts a cluster only if no seed has another. Only the members of
// the metadata group know all nodes, so it asks the leader about the silent seeds.
func (c *Client) selectWithoutMajority(answers seedAnswers) {
	hint, err := answers.findOnlyCluster()
	if err != nil || len(answers.groupByCluster()) == 0 {
		c.finishSelection(hint, err)
		return
	}
	if err = answers.checkSilentSeeds(hint.ClusterID, nil); err == nil || hint.Leader == "" {
		c.finishSelection(hint, err)
		return
	}
	c.startCall(hint.Leader, request{ClusterID: hint.ClusterID, Probe: true}, selectionTimeout, func(r reply, _ error) {
		c.finishSelection(hint, answers.checkSilentSeeds(hint.ClusterID, r.Probe.Peers))
	})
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

// checkSilentSeeds fails if another cluster may have more of the seeds than cluster id, or as many
// while another cluster claims one of them. A silent seed counts for id if it is one of its nodes.
func (a seedAnswers) checkSilentSeeds(id ClusterID, nodes []keyspace.Address) error {
	isClaimed := false
	for seed, r := range a.replies {
		server := r.Probe
		isClaimed = isClaimed || server.Claim.ClusterID != 0 && server.Claim.ClusterID != id
		if server.Membership.ClusterID != id {
			continue
		}
		nodes = append(nodes, server.Peers...)
		if a.joinEntries[seed] != server.Node.Address {
			// The seeds are not advertised addresses, and a server knows other names only from its own --join.
			nodes = append(nodes, server.Seeds...)
		}
	}
	answering := a.groupByCluster()[id]
	ownCount := len(answering)
	var unknown []keyspace.Address
	for _, seed := range a.seeds {
		switch _, hasAnswered := a.replies[seed]; {
		case hasAnswered:
		case slices.Contains(nodes, seed) || slices.Contains(nodes, a.joinEntries[seed]):
			ownCount++
		default:
			unknown = append(unknown, seed)
		}
	}
	if ownCount > len(unknown) || ownCount == len(unknown) && !isClaimed {
		return nil
	}
	return fmt.Errorf("--join leads to cluster %s at %v, but there is no answer from %v, which are not known as its nodes and may belong to another cluster; start them, or remove them from --join",
		id, answering, unknown)
}
