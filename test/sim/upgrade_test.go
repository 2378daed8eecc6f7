package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// A process of version 1 is this code with the messages of that version. test/fault runs the real binary.

var (
	pathUpgradeDuringFaults = coverage.NewPath("sim_upgrade_during_faults")
	pathOldGatewayRead      = coverage.NewPath("sim_old_gateway_read_after_upgrade")
)

func (c *cluster) getInitialVersion() keyspace.ClusterVersion {
	if c.scenario.startsAtVersion1 {
		return keyspace.ClusterVersion1
	}
	return keyspace.LatestClusterVersion
}

// scheduleUpgrade restarts each server, and most gateways, with the latest version in the first half of the faults.
func (f *injector) scheduleUpgrade() {
	upgradeDuration := f.scenario.faultDuration / 2
	for _, s := range f.servers {
		f.runWhileActive(f.DrawDuration(0, upgradeDuration), func() {
			f.logFault("upgrade", "host", s.Address())
			s.version = keyspace.LatestClusterVersion
			f.drainAndRestart(s)
		})
	}
	for index, g := range f.gateways {
		if index == 0 || f.DrawBool(0.5) {
			f.runWhileActive(f.DrawDuration(0, upgradeDuration), func() { f.upgradeGateway(g) })
		}
	}
	f.addMessageFilter(f.scenario.faultDuration+maxFaultExtension, func(message simenv.Message) bool {
		if !f.usesVersion2 && message.Channel == transport.ChannelShardRequest {
			f.checkCommandVersions(message)
		}
		return true
	})
}

func (f *injector) upgradeGateway(g *gateway) {
	f.logFault("upgrade", "host", g.Address())
	g.version = keyspace.LatestClusterVersion
	g.crash(simenv.CrashMode{})
	f.startGateway(g)
}

// checkCommandVersions fails the run if the first command of version 2 precedes a member's upgrade.
func (c *cluster) checkCommandVersions(message simenv.Message) {
	transformCommands(message.Data, func(command *kv.Command) { c.usesVersion2 = c.usesVersion2 || command.Op >= kv.OpCheck })
	if !c.usesVersion2 {
		return
	}
	pathUpgradeDuringFaults.Record()
	for _, shard := range c.replicaMonitor.refreshShards() {
		for _, member := range shard.newest.Replicas {
			// A fault may add a replica to a server that has been drained, which the planner would not.
			if s := c.findServer(member.Address); s != nil && s != c.decommissioned && s.processVersion == keyspace.ClusterVersion1 {
				c.failf("upgrade: %s sends a command of version 2, but %s of shard %d has version 1", message.From, s.Address(), shard.newest.ID)
			}
		}
	}
}

// stopOldProcesses makes every later start use the latest version.
func (c *cluster) stopOldProcesses() {
	for _, s := range c.servers {
		if s.version = keyspace.LatestClusterVersion; s.processVersion == keyspace.ClusterVersion1 {
			s.Kill()
		}
	}
	for _, g := range c.gateways {
		if g.version == keyspace.ClusterVersion1 {
			g.version = keyspace.LatestClusterVersion
			g.crash(simenv.CrashMode{})
		}
	}
}

// waitForLatestVersion decommissions the lost servers of version 1, as `jorvik status` asks an operator to.
func (c *cluster) waitForLatestVersion() {
	metaClient := c.gateways[0].metaClient
	c.waitUntil("the latest cluster version", func() error {
		if metaClient.GetClusterVersion() == keyspace.LatestClusterVersion {
			return nil
		}
		status, err := waitForResult(c.simulation, metaClient.GetStatus)
		for _, address := range status.Upgrade.OldServers {
			if !slices.Contains(c.getSeeds(), address) {
				metaClient.Decommission(address, func(error) {})
			}
		}
		return errors.Join(err, fmt.Errorf("the upgrade is at %+v", status.Upgrade))
	})
}

// version1Gateway is the network and the directory of a coordinator that knows no later version.
type version1Gateway struct {
	transport.Network
	txn.Directory
	cluster *cluster
}

func (version1Gateway) GetClusterVersion() keyspace.ClusterVersion { return keyspace.ClusterVersion1 }

// Send removes push_ts from reads and scans (S18).
func (g version1Gateway) Send(to keyspace.Address, channel transport.Channel, message []byte) {
	if channel == transport.ChannelShardRequest {
		message = transformCommands(message, func(command *kv.Command) {
			if command.Op.IsRead() {
				command.Value = command.Value[:len(command.Value)-len(kv.AppendPushTS(nil, 0))]
			}
			if command.Op.IsRead() && g.cluster.usesVersion2 {
				pathOldGatewayRead.Record()
			}
		})
	}
	g.Network.Send(to, channel, message)
}

// transformCommands returns a shard request with each command as transform leaves it.
func transformCommands(message []byte, transform func(*kv.Command)) (transformed []byte) {
	err := kv.VisitBatches(message, func(session kv.SessionID, shard keyspace.ShardID, commands []byte) {
		if transformed == nil {
			transformed = kv.BeginRequest(nil, session)
		}
		batch, start := kv.BeginBatch(transformed, shard)
		for reader := wire.NewReader(commands); reader.Len() > 0; {
			var command kv.Command
			transform(requireValue(&command, command.Decode(&reader)))
			batch = command.Append(batch)
		}
		transformed = wire.EndSection(batch, start)
	})
	return requireValue(transformed, err)
}
