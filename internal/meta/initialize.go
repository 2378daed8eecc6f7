package meta

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/meta/placement"
)

// TableSpec says how finely a table is split.
type TableSpec = placement.TableSpec

// InitResult describes the cluster after Client.Initialize.
type InitResult struct {
	// AlreadyInitialized reports that another call created the shards.
	AlreadyInitialized bool
	ClusterID          ClusterID
	NodeCount          int
	ShardCount         int
	// IsForRestore reports that Client.InitializeForRestore created the cluster.
	IsForRestore bool
}

// Initialize makes a cluster of the running servers that the seeds lead to. Unless
// the cluster exists, every server in any --join list must answer. Repeating it is
// safe, and completes an interrupted call.
//
// It has two commit points. The first voter durably accepts one Membership, which
// the other voters then receive; concurrent calls choose the same first voter. The
// metadata group then applies one initialization.
func (c *Client) Initialize(tables []TableSpec, done func(InitResult, error)) {
	c.startInitializer(&initializer{client: c, tables: tables, done: done})
}

// InitializeForRestore is Initialize for a cluster whose data will come from a backup.
// That property is part of the initialization, so no gateway sees the cluster without it.
func (c *Client) InitializeForRestore(tables []TableSpec, done func(InitResult, error)) {
	c.startInitializer(&initializer{client: c, tables: tables, isForRestore: true, done: done})
}

func (c *Client) startInitializer(run *initializer) {
	c.loop.Post(func() {
		c.runSurvey(func(result survey) {
			run.survey = result
			run.start()
		})
	})
}

type initializer struct {
	client       *Client
	tables       []TableSpec
	isForRestore bool
	survey       survey
	membership   Membership
	done         func(InitResult, error)
}

func (i *initializer) start() {
	var err error
	if i.membership, err = i.survey.getMembership(); err != nil {
		i.done(InitResult{}, err)
		return
	}
	if i.membership.ClusterID != 0 {
		i.bootstrapVoters(0)
		return
	}
	missing := slices.DeleteFunc(slices.Clone(i.survey.silent), func(address keyspace.Address) bool { return !i.survey.seeds[address] })
	if len(missing) > 0 || len(i.survey.servers) == 0 {
		i.done(InitResult{}, fmt.Errorf("%w: no answer from %v; every server in a --join list must be running", ErrUnavailable, missing))
		return
	}
	group := placement.NewMetaDescriptor(i.getNodesWithSeedsFirst())
	i.membership = Membership{ClusterID: ClusterID(i.client.config.Runtime.Uint64() | 1), InitialGroup: &group}
	i.bootstrapVoters(0)
}

// getNodesWithSeedsFirst ignores the client's own seeds, so that the first node
// does not depend on who asks or on which other servers have started.
func (i *initializer) getNodesWithSeedsFirst() []placement.Node {
	isSeed := map[keyspace.Address]bool{}
	for _, server := range i.survey.servers {
		for _, seed := range server.Seeds {
			isSeed[seed] = true
		}
	}
	var seeds, others []placement.Node
	for _, server := range i.survey.servers {
		if isSeed[server.Node.Address] {
			seeds = append(seeds, server.Node.toPlacement())
		} else {
			others = append(others, server.Node.toPlacement())
		}
	}
	return append(seeds, others...)
}

// bootstrapVoters sends the membership to the voters from index on, one at a time.
// It skips those that have it, and those that are gone or have a new identity.
func (i *initializer) bootstrapVoters(index int) {
	group := i.membership.InitialGroup
	if group == nil || index == len(group.Replicas) {
		i.proposeLayout()
		return
	}
	voter := group.Replicas[index]
	if !slices.ContainsFunc(i.survey.servers, func(server probeReply) bool {
		return server.Node.ID == voter.NodeID && server.Membership.ClusterID == 0
	}) {
		i.bootstrapVoters(index + 1)
		return
	}
	offered := i.membership
	i.client.startCall(voter.Address, request{Bootstrap: &offered}, callTimeout, func(r reply, err error) {
		switch accepted := r.Probe.Membership; {
		case err != nil:
			i.done(InitResult{}, err)
		case accepted.ClusterID == offered.ClusterID:
			i.bootstrapVoters(index + 1)
		case index == 0:
			// A concurrent call came first. Continue with its cluster.
			i.membership = accepted
			i.bootstrapVoters(1)
		default:
			i.done(InitResult{}, fmt.Errorf("%w: %s joined cluster %s during the creation of cluster %s",
				ErrWrongCluster, voter.Address, accepted.ClusterID, offered.ClusterID))
		}
	})
}

func (i *initializer) proposeLayout() {
	proposal := &initialization{ClusterID: i.membership.ClusterID, CallID: i.client.config.Runtime.Uint64(), Tables: i.tables, IsForRestore: i.isForRestore}
	var nodes []placement.Node
	for _, server := range i.survey.servers {
		proposal.Nodes = append(proposal.Nodes, server.Node)
		nodes = append(nodes, server.Node.toPlacement())
	}
	proposal.Shards = placement.NewLayout(nodes, i.tables)
	i.client.locator.setCluster(proposal.ClusterID)
	i.client.startCall("", request{Initialize: proposal}, callTimeout, func(r reply, err error) {
		if members := i.listEarlierMembers(); err != nil && len(members) > 0 {
			err = fmt.Errorf("%w; the servers %v already belong to cluster %s: to create a new cluster, stop them or erase their disks", err, members, proposal.ClusterID)
		}
		i.done(InitResult{
			AlreadyInitialized: r.AlreadyInitialized, ClusterID: proposal.ClusterID,
			NodeCount: len(r.Status.Nodes), ShardCount: len(r.Status.Shards), IsForRestore: r.Status.IsForRestore,
		}, err)
	})
}

// listEarlierMembers returns the servers that had a cluster before this call.
func (i *initializer) listEarlierMembers() (members []keyspace.Address) {
	for _, server := range i.survey.servers {
		if server.Membership.ClusterID != 0 {
			members = append(members, server.Node.Address)
		}
	}
	return members
}
