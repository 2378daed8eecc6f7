package meta

import (
	"cmp"
	"fmt"
	"slices"
	"time"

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

// Initialize makes a cluster of the running servers that the seeds lead to. Unless
// the cluster exists, every server in any --join list must answer, and the seeds must have run
// for contactHeartbeats without a contact from another cluster. Repeating it is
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
	i.membership, err = i.client.selectSurveyedCluster(i.survey)
	switch {
	case err != nil:
		i.done(InitResult{}, err)
	case i.membership.ClusterID != 0:
		i.resumeCluster()
	default:
		i.createCluster()
	}
}

// createCluster runs if no server has a cluster. One may still exist, and have yet to contact the seeds.
func (i *initializer) createCluster() {
	seeds := i.listSeedServers()
	if err := cmp.Or(i.checkSeedsAnswer(), checkUnclaimed(seeds)); err != nil {
		i.done(InitResult{}, err)
		return
	}
	var delay time.Duration
	for _, seed := range seeds {
		delay = max(delay, seed.RemainingContactTime)
	}
	if delay > 0 {
		i.client.loop.After(delay, func() { i.client.startInitializer(i) })
		return
	}
	group := placement.NewMetaDescriptor(i.getNodesWithSeedsFirst())
	i.membership = Membership{ClusterID: ClusterID(i.client.config.Runtime.Uint64() | 1), InitialGroup: &group}
	i.bootstrapVoters(0)
}

// resumeCluster proposes a layout only if the cluster may lack one. The only voter of a
// group cannot show that, because its disk may be an old copy from a cluster that has grown.
func (i *initializer) resumeCluster() {
	group := i.membership.InitialGroup
	isMember := func(server probeReply) bool {
		return server.Membership.ClusterID != 0 ||
			group != nil && slices.ContainsFunc(group.Replicas, func(voter keyspace.Replica) bool { return voter.NodeID == server.Node.ID })
	}
	hasJoinedLater := func(server probeReply) bool {
		return server.Membership.ClusterID != 0 && server.Membership.InitialGroup == nil
	}
	switch silenceErr := i.checkSeedsAnswer(); {
	case !slices.ContainsFunc(i.listSeedServers(), isMember):
		i.done(InitResult{}, i.addEarlierMembers(fmt.Errorf("%w: the servers in --join are empty, but other servers join through them", ErrUnavailable)))
	case slices.ContainsFunc(i.survey.servers, hasJoinedLater):
		i.callLeader(request{Status: true}, nil)
	case len(group.Replicas) == 1 && silenceErr != nil:
		i.callLeader(request{Status: true}, silenceErr)
	default:
		i.bootstrapVoters(0)
	}
}

func (i *initializer) checkSeedsAnswer() error {
	missing := i.survey.listSilentSeeds()
	if len(missing) > 0 || len(i.survey.servers) == 0 {
		return fmt.Errorf("%w: no answer from %v; every server in a --join list must be running", ErrUnavailable, missing)
	}
	return nil
}

// listSeedServers returns the servers that the client's seeds lead to through --join lists alone.
func (i *initializer) listSeedServers() (servers []probeReply) {
	for pending := slices.Clone(i.client.config.Seeds); len(pending) > 0; pending = pending[1:] {
		for _, address := range i.survey.listSeedAddresses(pending[0]) {
			answer, hasAnswered := i.survey.answers[address]
			if hasAnswered && !slices.ContainsFunc(servers, func(server probeReply) bool { return server.Node == answer.Node }) {
				servers, pending = append(servers, answer), append(pending, answer.Seeds...)
			}
		}
	}
	return servers
}

// checkUnclaimed fails if a cluster claims most of seeds, because its gateways could then
// select the new cluster. A minority may be the reused addresses of dead nodes.
func checkUnclaimed(seeds []probeReply) error {
	if claim, addresses := findMajorityClaim(seeds); claim.ClusterID != 0 {
		return fmt.Errorf("%w: %s has claimed the empty servers %v for cluster %s, which they will join; if that cluster is gone, %s",
			ErrUnavailable, claim.Sender, addresses, claim.ClusterID, endClaimRemedy)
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
	i.callLeader(request{Initialize: proposal}, nil)
}

// callLeader ends the run with the leader's answer to an Initialize or a Status request.
// If the call fails, explanation replaces its error unless it is nil.
func (i *initializer) callLeader(sent request, explanation error) {
	i.client.locator.setCluster(i.membership.ClusterID)
	i.client.startCall("", sent, callTimeout, func(r reply, err error) {
		if err != nil {
			err = i.addEarlierMembers(cmp.Or(explanation, err))
		}
		i.done(InitResult{
			AlreadyInitialized: r.AlreadyInitialized || sent.Status, ClusterID: i.membership.ClusterID,
			NodeCount: len(r.Status.Nodes), ShardCount: len(r.Status.Shards), IsForRestore: r.Status.IsForRestore,
		}, err)
	})
}

func (i *initializer) addEarlierMembers(err error) error {
	members := i.listEarlierMembers()
	if len(members) == 0 {
		return err
	}
	err = fmt.Errorf("%w; the servers %v already belong to cluster %s: to create a new cluster, stop them or erase their disks", err, members, i.membership.ClusterID)
	var pending []keyspace.Address
	for _, server := range i.survey.servers {
		if server.Membership.PendingClusterID == i.membership.ClusterID {
			pending = append(pending, server.Node.Address)
		}
	}
	if len(pending) > 0 {
		return fmt.Errorf("%w, and then erase the servers %v, which may hold its replicas", err, pending)
	}
	return err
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
