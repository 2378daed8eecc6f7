package bootstrap

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
)

// Result describes the cluster after Initializer.Run.
type Result struct {
	// AlreadyInitialized reports that another run created the shards.
	AlreadyInitialized bool
	ClusterID          meta.ClusterID
	NodeCount          int
	ShardCount         int
	// IsForRestore is Initializer.IsForRestore of the run that created the cluster.
	IsForRestore bool
}

// Initializer is the command `jorvik init`.
type Initializer struct {
	Client *meta.Client
	Tables []meta.TableSpec
	// IsForRestore marks a cluster whose data will come from a backup. That property is part of the
	// initialization, so no gateway sees the cluster without it.
	IsForRestore bool
	// OnNewClusterID, unless nil, receives the ID that Run draws, before any server has it.
	OnNewClusterID func(meta.ClusterID)

	// created is the identity that Run has drawn, so that its next call offers the same.
	created meta.ClusterIdentity
}

// Run makes a cluster of the running servers that the client's seeds lead to (S31). For a client without
// a cluster ID it draws one, if every server in any --join list answers and none has an ID. For
// a client with an ID it only completes or reports that cluster, so it may be repeated.
//
// It has two commit points. The first voter durably accepts one identity, which the other voters then receive;
// concurrent runs choose the same first voter, so one succeeds. The metadata group then applies one layout.
func (i *Initializer) Run(done func(Result, error)) {
	i.Client.Loop().Post(func() {
		discover(i.Client, func(found Discovery) { (&attempt{Initializer: i, discovery: found, done: done}).start() })
	})
}

// attempt is one call of Initializer.Run.
type attempt struct {
	*Initializer
	discovery Discovery
	identity  meta.ClusterIdentity
	done      func(Result, error)
}

func (i *attempt) start() {
	id, assigned := i.Client.GetClusterID(), i.discovery.ListAssigned()
	joined := slices.DeleteFunc(slices.Clone(assigned), func(server meta.ProbeReply) bool { return server.ClusterIdentity.ClusterID == 0 })
	switch {
	case id == 0 && len(assigned) > 0:
		i.done(Result{}, fmt.Errorf("%w: %s; to complete or check that cluster, pass its ID as --cluster-id; "+
			"to create another, first stop those servers or start them on empty directories without an ID", meta.ErrRefused, describeClusters(assigned)))
	case id == 0:
		i.createCluster()
	case slices.ContainsFunc(assigned, func(server meta.ProbeReply) bool { return server.ClusterIdentity.IsSuspended() }):
		i.done(Result{}, fmt.Errorf("%w: `jorvik node declare-lost --accept-loss` has suspended servers of cluster %s; repeat that command", meta.ErrRefused, id))
	case len(joined) > 0:
		i.resumeCluster(joined)
	case id == i.created.ClusterID && len(i.discovery.foreign) == 0:
		i.identity = i.created
		i.bootstrapVoter(0)
	default:
		i.done(Result{}, i.discovery.newAbsenceError(id))
	}
}

func (i *attempt) createCluster() {
	if err := i.checkSeedsAnswer(); err != nil {
		i.done(Result{}, err)
		return
	}
	group := placement.NewMetaDescriptor(i.getNodesWithSeedsFirst())
	i.identity = meta.ClusterIdentity{ClusterID: meta.DrawClusterID(i.Client.Config().Runtime), InitialGroup: &group}
	i.created = i.identity
	i.Client.SetClusterID(i.identity.ClusterID)
	if i.OnNewClusterID != nil {
		i.OnNewClusterID(i.identity.ClusterID)
	}
	i.bootstrapVoter(0)
}

// resumeCluster proposes a layout only if the cluster may lack one. The only voter of a
// group cannot show that, because its disk may be an old copy from a cluster that has grown.
func (i *attempt) resumeCluster(joined []meta.ProbeReply) {
	i.identity = joined[0].ClusterIdentity
	hasJoinedLater := func(server meta.ProbeReply) bool { return server.ClusterIdentity.InitialGroup == nil }
	switch silenceErr := i.checkSeedsAnswer(); {
	case slices.ContainsFunc(joined, hasJoinedLater):
		i.reportCluster(nil)
	case len(i.identity.InitialGroup.Replicas) == 1 && silenceErr != nil:
		i.reportCluster(silenceErr)
	default:
		i.bootstrapVotersFrom(0)
	}
}

func (i *attempt) checkSeedsAnswer() error {
	missing := i.discovery.listSilentSeeds()
	if len(missing) > 0 || len(i.discovery.servers) == 0 {
		return fmt.Errorf("%w: no answer from %v; every server in a --join list must be running", meta.ErrUnavailable, missing)
	}
	return nil
}

// getNodesWithSeedsFirst ignores the client's own seeds, so that the first node
// does not depend on who asks or on which other servers have started.
func (i *attempt) getNodesWithSeedsFirst() []placement.Node {
	isSeed := map[keyspace.Address]bool{}
	for _, server := range i.discovery.servers {
		for _, seed := range server.Seeds {
			isSeed[seed] = true
		}
	}
	var seeds, others []placement.Node
	for _, server := range i.discovery.servers {
		if isSeed[server.Node.Address] {
			seeds = append(seeds, server.Node.ToPlacement())
		} else {
			others = append(others, server.Node.ToPlacement())
		}
	}
	return append(seeds, others...)
}

// bootstrapVotersFrom sends the identity to the voters from index on, one at a time.
// It skips those that have it, and those that are gone or have a new identity.
func (i *attempt) bootstrapVotersFrom(index int) {
	for voters := i.identity.InitialGroup.Replicas; index < len(voters); index++ {
		if slices.ContainsFunc(i.discovery.servers, func(server meta.ProbeReply) bool {
			return server.Node.ID == voters[index].NodeID && server.ClusterIdentity.ClusterID == 0
		}) {
			i.bootstrapVoter(index)
			return
		}
	}
	i.proposeLayout()
}

// bootstrapVoter sends the identity to the voter at index, and continues with the later ones.
func (i *attempt) bootstrapVoter(index int) {
	address, offered := i.identity.InitialGroup.Replicas[index].Address, i.identity
	i.Client.Bootstrap(address, offered, func(accepted meta.ClusterIdentity, err error) {
		switch acceptedID := accepted.GetID(); {
		case err != nil:
			i.done(Result{}, err)
		case acceptedID != offered.ClusterID:
			i.done(Result{}, fmt.Errorf("%w: %s joined cluster %s during the creation of cluster %s",
				meta.ErrWrongCluster, address, acceptedID, offered.ClusterID))
		default:
			i.bootstrapVotersFrom(index + 1)
		}
	})
}

func (i *attempt) proposeLayout() {
	var nodes []meta.NodeRecord
	for _, server := range i.discovery.servers {
		nodes = append(nodes, server.Node)
	}
	// The seeds may learn of the cluster only from its initialization.
	i.Client.ObserveMetadataGroup(*i.identity.InitialGroup)
	i.Client.ProposeLayout(nodes, i.Tables, i.IsForRestore, i.finish)
}

// reportCluster ends the attempt with the leader's status. If that fails, explanation replaces the error unless it is nil.
func (i *attempt) reportCluster(explanation error) {
	i.Client.GetStatus(func(status meta.Status, err error) {
		if err != nil {
			err = cmp.Or(explanation, err)
		}
		i.finish(status, true, err)
	})
}

func (i *attempt) finish(status meta.Status, wasInitialized bool, err error) {
	i.done(Result{
		AlreadyInitialized: wasInitialized, ClusterID: i.identity.ClusterID,
		NodeCount: len(status.Nodes), ShardCount: len(status.Shards), IsForRestore: status.IsForRestore,
	}, err)
}
