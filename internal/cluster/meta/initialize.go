package meta

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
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

// Initialize makes a cluster of the running servers that the seeds lead to (S31). A client without a cluster ID
// draws one, if every server in any --join list answers and none has an ID. A client with an ID
// only completes or reports that cluster, so the call may be repeated.
//
// It has two commit points. The first voter durably accepts one Membership, which
// the other voters then receive; concurrent calls choose the same first voter, so one succeeds. The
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
	id, assigned := i.client.GetClusterID(), i.survey.listAssigned()
	joined := slices.DeleteFunc(slices.Clone(assigned), func(server probeReply) bool { return server.Membership.ClusterID == 0 })
	switch {
	case id == 0 && len(assigned) > 0:
		i.done(InitResult{}, fmt.Errorf("%w: %s; to complete or check that cluster, pass its ID as --cluster-id; "+
			"to create another, first stop those servers or start them on empty directories without an ID", ErrRefused, describeClusters(assigned)))
	case id == 0:
		i.createCluster()
	case slices.ContainsFunc(assigned, func(server probeReply) bool { return server.Membership.isSuspended() }):
		i.done(InitResult{}, fmt.Errorf("%w: `jorvik node declare-lost --accept-loss` has suspended servers of cluster %s; repeat that command", ErrRefused, id))
	case len(joined) > 0:
		i.resumeCluster(joined)
	case id == i.client.created.ClusterID && len(i.survey.foreign) == 0:
		i.membership = i.client.created
		i.bootstrapVoter(0)
	default:
		i.done(InitResult{}, i.survey.newAbsenceError(id))
	}
}

func (i *initializer) createCluster() {
	if err := i.checkSeedsAnswer(); err != nil {
		i.done(InitResult{}, err)
		return
	}
	group := placement.NewMetaDescriptor(i.getNodesWithSeedsFirst())
	i.membership = Membership{ClusterID: i.client.drawClusterID(), InitialGroup: &group}
	i.client.created = i.membership
	i.client.locator.setCluster(i.membership.ClusterID)
	i.client.config.OnNewClusterID(i.membership.ClusterID)
	i.bootstrapVoter(0)
}

// resumeCluster proposes a layout only if the cluster may lack one. The only voter of a
// group cannot show that, because its disk may be an old copy from a cluster that has grown.
func (i *initializer) resumeCluster(joined []probeReply) {
	i.membership = joined[0].Membership
	hasJoinedLater := func(server probeReply) bool { return server.Membership.InitialGroup == nil }
	switch silenceErr := i.checkSeedsAnswer(); {
	case slices.ContainsFunc(joined, hasJoinedLater):
		i.callLeader(request{Status: true}, nil)
	case len(i.membership.InitialGroup.Replicas) == 1 && silenceErr != nil:
		i.callLeader(request{Status: true}, silenceErr)
	default:
		i.bootstrapVotersFrom(0)
	}
}

func (i *initializer) checkSeedsAnswer() error {
	missing := i.survey.listSilentSeeds()
	if len(missing) > 0 || len(i.survey.servers) == 0 {
		return fmt.Errorf("%w: no answer from %v; every server in a --join list must be running", ErrUnavailable, missing)
	}
	return nil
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

// bootstrapVotersFrom sends the membership to the voters from index on, one at a time.
// It skips those that have it, and those that are gone or have a new identity.
func (i *initializer) bootstrapVotersFrom(index int) {
	for voters := i.membership.InitialGroup.Replicas; index < len(voters); index++ {
		if slices.ContainsFunc(i.survey.servers, func(server probeReply) bool {
			return server.Node.ID == voters[index].NodeID && server.Membership.ClusterID == 0
		}) {
			i.bootstrapVoter(index)
			return
		}
	}
	i.proposeLayout()
}

// bootstrapVoter sends the membership to the voter at index, and continues with the later ones.
func (i *initializer) bootstrapVoter(index int) {
	address, offered := i.membership.InitialGroup.Replicas[index].Address, i.membership
	i.client.startCall(address, request{Bootstrap: &offered}, callTimeout, func(r reply, err error) {
		switch acceptedID := r.Probe.Membership.GetID(); {
		case err != nil:
			i.done(InitResult{}, err)
		case acceptedID != offered.ClusterID:
			i.done(InitResult{}, fmt.Errorf("%w: %s joined cluster %s during the creation of cluster %s",
				ErrWrongCluster, address, acceptedID, offered.ClusterID))
		default:
			i.bootstrapVotersFrom(index + 1)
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
	i.callLeader(request{Initialize: proposal}, nil)
}

// callLeader ends the run with the leader's answer to an Initialize or a Status request.
// If the call fails, explanation replaces its error unless it is nil.
func (i *initializer) callLeader(sent request, explanation error) {
	if group := i.membership.InitialGroup; group != nil {
		// The seeds may learn of the cluster only from its initialization.
		i.client.locator.observe(leaderHint{ClusterID: i.membership.ClusterID, Members: keyspace.ListAddresses(group.Replicas), Epoch: group.Epoch})
	}
	i.client.startCall("", sent, callTimeout, func(r reply, err error) {
		if err != nil {
			err = cmp.Or(explanation, err)
		}
		i.done(InitResult{
			AlreadyInitialized: r.AlreadyInitialized || sent.Status, ClusterID: i.membership.ClusterID,
			NodeCount: len(r.Status.Nodes), ShardCount: len(r.Status.Shards), IsForRestore: r.Status.IsForRestore,
		}, err)
	})
}
