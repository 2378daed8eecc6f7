package fault

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// overwriteBlock overwrites four bytes of the named server's largest segment of a shard, and returns its path.
func (c *testCluster) overwriteBlock(name string, shardID uint64) string {
	path := c.findLastFile(c.findPaths(name, fmt.Sprintf("stores/%d-*/*.segment", shardID)), os.FileInfo.Size)
	c.overwriteBytes(path, 100, []byte("DEAD"))
	return path
}

// corruptFollowers damages both followers of an order shard, which no call reads.
func (s *storedOrders) corruptFollowers() (leader string, paths []string) {
	shard := s.listShards("order")[0]
	leader = s.findName(shard.Leader)
	for _, name := range slices.DeleteFunc(s.listServers(), func(name string) bool { return name == leader }) {
		paths = append(paths, s.overwriteBlock(name, shard.Id))
	}
	return leader, paths
}

// replaceIntactDisk erases the only disk that was not damaged. The repair must have needed no recovery.
func (s *storedOrders) replaceIntactDisk(name string) {
	assert.Zero(s.t, s.sumPath("recovery_membership_forced", s.Servers()...))
	s.waitUntilStoppable(name)
	s.terminate(name)
	s.replaceDisk(name)
	s.requireRepair()
}

func TestVerifyRepairsTwoFollowersBeforeADiskReplacement(t *testing.T) {
	s := startWithStoredOrders(t, 3000)
	assert.Equal(t, 3, strings.Count(s.runNodeCommand("verify", "--all"), ", 0 damaged\n"))
	leader, paths := s.corruptFollowers()
	assert.Contains(t, s.runNodeCommand("verify", s.getAddress(leader)), ", 0 damaged\n")

	output := s.runNodeCommand("verify", "--all")
	assert.Equal(t, 2, strings.Count(output, ", repaired: "), output)
	for _, path := range paths {
		assert.Contains(t, output, path)
	}
	s.replaceIntactDisk(leader)
}

func TestScrubbingRepairsTwoFollowersByItself(t *testing.T) {
	s := startCluster(t, localcluster.Config{NodeCount: 3, ServerFlags: []string{"--scrub-interval=10s"}}).storeOrders(3000)
	leader, _ := s.corruptFollowers()
	s.waitForPath("replica_removed", 2, s.Servers()...)
	assert.Positive(t, s.sumMetric("jorvik_scrub_read_bytes_total", s.getServer(leader)))
	s.waitUntilReplicated()
	s.replaceIntactDisk(leader)
}

func TestVerifyFailsWhileDamageRemains(t *testing.T) {
	s := startWithStoredOrders(t, 500)
	s.requireNodeCommandFailure("the cluster has no node at", "verify", "127.0.0.1:1")
	shardID := s.listShards("order")[0].Id
	s.kill("server-3")
	s.waitUntilDemoted("server-3")
	s.requireNodeCommandFailure("not verified: "+s.getAddress("server-3"), "verify", "--all")

	s.overwriteBlock("server-2", shardID)
	s.requireNodeCommandFailure("NOT repaired", "verify", s.getAddress("server-2"), "--repair-timeout=2s")
	assert.EqualValues(t, 1, s.sumMetric("jorvik_scrub_damaged_replicas", s.getServer("server-2")))
	s.requireNodeCommandFailure("has a damaged store", "check-stop", s.getAddress("server-1"))
	output, _ := s.runCommand("status", "--wait-balanced", "--wait-timeout=5s", "--address", s.Gateways()[0].Address)
	assert.Contains(t, output, "node "+s.getAddress("server-2")+" has damaged replicas")

	s.restart("server-3")
	s.runNodeCommand("verify", "--all")
	s.requireRepair()
	assert.Zero(t, s.sumMetric("jorvik_scrub_damaged_replicas", s.Servers()...))
}
