package sim

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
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
func (f *injector) replaceServer(s *server) {
	if f.canLoseServer() {
		f.loseServer(s)
		f.startServer(f.addServer())
	}
}

// canLoseServer keeps the two servers that R5 needs.
func (f *injector) canLoseServer() bool {
	return f.addedServerCount < maxAddedServerCount && len(f.servers) > 2
}

func (f *injector) loseServer(s *server) {
	f.logFault("lose server", "host", s.Address())
	s.Crash(f.drawCrashMode())
	s.replaceDisk(simenv.NewDisk())
	f.removeServer(s)
	f.recordSecondFailures()
}

// addMissingServers leaves enough servers for full replication.
func (f *injector) addMissingServers() {
	expectedCount := replicationFactor
	if slices.Contains(f.servers, f.decommissioned) {
		expectedCount++
	}
	for len(f.servers) < expectedCount {
		f.addServer()
	}
}
