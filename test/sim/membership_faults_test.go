package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/meta"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// maxAddedServerCount bounds the cost of a run.
const maxAddedServerCount = 9

func (f *injector) addAndStartServer() {
	if f.addedServerCount < maxAddedServerCount {
		f.startServer(f.addServer())
	}
}

// decommissionServer drains one server at a time, and only if enough others remain.
func (f *injector) decommissionServer() {
	s, g := f.drawServer(), drawElement(f.Random(), f.gateways...)
	if len(f.servers) <= replicationFactor || f.decommissioned != nil || g.Process() == nil {
		return
	}
	f.logFault("decommission", "host", s.Address())
	f.decommissioned = s
	g.metaClient.Decommission(s.Address(), func(err error) {
		f.logger.Info("decommission answered", "host", s.Address(), "error", err)
	})
}

// finishDecommissioning requires the server to drain, and then shuts it down. It
// repeats the request, which may have been lost, or may predate a new identity.
func (c *cluster) finishDecommissioning() {
	s := c.decommissioned
	if !slices.Contains(c.servers, s) {
		return
	}
	c.waitUntil("the end of decommissioning", func() error {
		_, err := waitForResult(c.simulation, func(done func(struct{}, error)) {
			c.gateways[0].metaClient.Decommission(s.Address(), func(err error) { done(struct{}{}, err) })
		})
		if replicas := s.getReplicas(); err == nil && len(replicas) > 0 {
			err = fmt.Errorf("%s still has %+v", s.Address(), replicas)
		}
		return err
	})
	c.removeServer(s)
}

// replaceServer loses a server for good, and adds one at a new address.
func (f *injector) replaceServer() {
	if f.addedServerCount >= maxAddedServerCount || !f.beginDataLoss() {
		return
	}
	s := f.drawServer()
	f.logFault("lose server", "host", s.Address())
	s.Crash(f.drawCrashMode())
	f.removeServer(s)
	f.startServer(f.addServer())
}

// declareLostServers is the operator, who acts only in the documented cases, so
// that every other recovery must be automatic.
func (f *injector) declareLostServers() {
	f.repeatWhile(func() bool { return true }, 3*time.Second, func() {
		for _, address := range f.findAddressesToDeclare() {
			f.logger.Info("declare lost", "host", address)
			f.gateways[0].metaClient.DeclareLost(meta.Declaration{Addresses: []keyspace.Address{address}, Timeout: 3 * time.Second}, func(_ recovery.Progress, err error) {
				f.logger.Info("declared lost", "host", address, "error", err)
			})
		}
	})
}

// findAddressesToDeclare returns the awaited voters (S15) whose server is gone,
// or whose data is gone while the shard has only one other voter.
func (f *injector) findAddressesToDeclare() (addresses []keyspace.Address) {
	for _, each := range f.servers {
		for _, status := range each.getReplicas() {
			for _, awaited := range status.AwaitedVoters {
				index := slices.IndexFunc(f.servers, func(s *server) bool { return s.Address() == awaited.Address })
				voterCount := countVoters(f.replicaMonitor.findNewestDescriptor(status.Descriptor.ID))
				if index < 0 || voterCount == 2 && f.servers[index].hasLostData(awaited) {
					addresses = append(addresses, awaited.Address)
				}
			}
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (s *server) hasLostData(member keyspace.Replica) bool {
	return s.Process() != nil && (s.wasCorrupted || s.node.ID() != member.NodeID)
}
