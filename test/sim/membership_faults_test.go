package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/keyspace"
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
	f.lostAddresses = append(f.lostAddresses, s.Address())
	f.startServer(f.addServer())
}

// declareLostServers does what the log asks an operator to do: it declares a
// lost server lost, but only once a replica is waiting for it (S15).
func (f *injector) declareLostServers() {
	if len(f.lostAddresses) == 0 {
		return
	}
	f.repeatWhile(func() bool { return true }, 3*time.Second, func() {
		for _, address := range f.lostAddresses {
			if !f.isAwaited(address) {
				continue
			}
			f.logger.Info("declare lost", "host", address)
			f.gateways[0].metaClient.DeclareLost(address, func(acknowledged []keyspace.Address, err error) {
				f.logger.Info("declared lost", "host", address, "acknowledged", fmt.Sprint(acknowledged), "error", err)
			})
		}
	})
}

func (f *injector) isAwaited(address keyspace.Address) bool {
	for _, each := range f.servers {
		for _, status := range each.getReplicas() {
			if slices.ContainsFunc(status.AwaitedVoters, func(voter keyspace.Replica) bool { return voter.Address == address }) {
				return true
			}
		}
	}
	return false
}
