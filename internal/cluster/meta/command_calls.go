package meta

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/placement"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// These methods are the calls from which packages bootstrap and admin build their commands.
// Unlike the others, they must run on Loop.

const probeTimeout = 3 * time.Second

// Loop returns the loop on which every callback of the client runs.
func (c *Client) Loop() loop.Loop { return c.loop }

// Config returns the argument of NewClient.
func (c *Client) Config() ClientConfig { return c.config }

// RecoveryCluster returns the client as a recovery uses it.
func (c *Client) RecoveryCluster() recovery.Cluster { return recoveryCluster{c} }

// SetClusterID moves the client to a cluster that its command has created.
func (c *Client) SetClusterID(id ClusterID) {
	c.locator.setCluster(id)
	c.setClusterMismatch(nil)
}

// Probe asks whichever server address leads to, of any cluster or none.
func (c *Client) Probe(address keyspace.Address, done func(ProbeReply, error)) {
	c.startCall(address, request{Probe: true}, probeTimeout, func(r reply, err error) { done(r.Probe, err) })
}

// Bootstrap offers a new cluster to a voter of its metadata group. done receives the identity that the server ends up with.
func (c *Client) Bootstrap(address keyspace.Address, offered ClusterIdentity, done func(ClusterIdentity, error)) {
	c.startCall(address, request{Bootstrap: &offered}, callTimeout, func(r reply, err error) { done(r.Probe.ClusterIdentity, err) })
}

// ObserveMetadataGroup makes the client search for the leader among the members of group too.
func (c *Client) ObserveMetadataGroup(group keyspace.Descriptor) {
	c.locator.observe(leaderHint{ClusterID: c.GetClusterID(), Members: keyspace.ListAddresses(group.Replicas), Epoch: group.Epoch})
}

// ProposeLayout creates the shards of tables on nodes, unless the cluster has shards.
func (c *Client) ProposeLayout(nodes []NodeRecord, tables []TableSpec, isForRestore bool, done func(_ Status, wasInitialized bool, _ error)) {
	proposal := &initialization{ClusterID: c.GetClusterID(), CallID: c.config.Runtime.Uint64(), Nodes: nodes, Tables: tables, IsForRestore: isForRestore}
	var planned []placement.Node
	for _, node := range nodes {
		planned = append(planned, node.ToPlacement())
	}
	proposal.Shards = placement.NewLayout(planned, tables)
	c.startCall("", request{Initialize: proposal}, callTimeout, func(r reply, err error) { done(r.Status, r.AlreadyInitialized, err) })
}

// GetStatusBriefly is GetStatus with the short timeout of a survey.
func (c *Client) GetStatusBriefly(done func(Status, error)) {
	c.startCall("", request{Status: true}, recoverySurveyTimeout, func(r reply, err error) { done(r.Status, err) })
}

// Inspect asks the server at address for its present state.
func (c *Client) Inspect(address keyspace.Address, done func(Inspection, error)) {
	c.startCall(address, request{Inspect: true}, recoverySurveyTimeout, func(r reply, err error) { done(r.Inspection, err) })
}

// MarkDead asks placement to replace nodes without waiting for Config.DeadNodeDelay. It calls done even if that fails.
func (c *Client) MarkDead(nodes []recovery.Identity, done func()) {
	c.startCall("", request{DeadNodes: nodes}, recoverySurveyTimeout, func(reply, error) { done() })
}

// SurveyForLoss is a survey that a suspended server answers too. done also receives what a SuspendRequest must match.
func (c *Client) SurveyForLoss(address keyspace.Address, survey *recovery.SurveyRequest, done func(recovery.Response, ProbeReply, error)) {
	c.callServer(address, request{LossSurvey: survey}, recoverySurveyTimeout, func(r reply, err error) { done(r.Recovery, r.Probe, err) })
}

// Suspend is the second step of S32 for the server at address.
func (c *Client) Suspend(address keyspace.Address, suspension SuspendRequest, done func(error)) {
	c.callServer(address, request{Suspend: &suspension}, callTimeout, func(_ reply, err error) { done(err) })
}

// SwitchServer is the third step of S32. It succeeds once the server at address runs under id.
func (c *Client) SwitchServer(address keyspace.Address, id ClusterID, timeout time.Duration, done func(error)) {
	c.callServer(address, request{SwitchTo: id}, max(timeout, callTimeout), func(_ reply, err error) { done(err) })
}
