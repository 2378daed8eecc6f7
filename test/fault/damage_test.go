package fault

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const logBlockSize = 4096

// storedOrders is a cluster of three servers whose orders are all in checkpoints.
type storedOrders struct {
	*testCluster
	outcomes []*jorvikv1.Outcome
}

func startWithStoredOrders(t *testing.T, orderCount int) *storedOrders {
	return startCluster(t, localcluster.Config{NodeCount: 3}).storeOrders(orderCount)
}

func (c *testCluster) storeOrders(orderCount int) *storedOrders {
	c.createCatalog("stored", int64(orderCount)+100)
	outcomes := c.placeConcurrently(orderCount, func(index int) *jorvikv1.PlaceOrderRequest { return newOrder("stored", index) })
	require.Equal(c.t, map[string]int{"committed": orderCount}, countOutcomes(outcomes))
	c.waitUntilCheckpointed()
	return &storedOrders{c, outcomes}
}

// waitUntilCheckpointed waits until every server has checkpointed the orders that the caller has just placed.
// A server refreshes the size of its buffers before each checkpoint, so the size after one includes those orders.
func (c *testCluster) waitUntilCheckpointed() {
	const checkpointCount, bufferedBytes = "jorvik_replica_checkpoint_duration_seconds_count", "jorvik_replica_write_buffer_bytes"
	const maxIdleSize = 1 << 10 // The oracle of an idle cluster adds about 400 bytes between its checkpoints.
	c.waitUntilUnlocked()
	initialCounts := map[string]int64{}
	for _, server := range c.Servers() {
		initialCounts[server.Name] = c.sumMetric(checkpointCount, server)
	}
	for _, server := range c.Servers() {
		c.waitUntil(server.Name+" has checkpointed the orders", func() (bool, string) {
			count, size := c.sumMetric(checkpointCount, server)-initialCounts[server.Name], c.sumMetric(bufferedBytes, server)
			return count > 0 && size < maxIdleSize, fmt.Sprintf("%d bytes are buffered after %d checkpoints", size, count)
		})
	}
}

// compareOutcomes asks for each outcome and repeats each order, until timeout. Every answer must be the original one.
func (s *storedOrders) compareOutcomes(timeout time.Duration) (unansweredCount int64) {
	ctx, cancel := context.WithTimeout(s.t.Context(), timeout)
	defer cancel()
	var unanswered atomic.Int64
	var group errgroup.Group
	group.SetLimit(256)
	for index, expected := range s.outcomes {
		order := newOrder("stored", index)
		compare := func(actual *jorvikv1.Outcome, isUnanswered bool, err error) error {
			if isUnanswered {
				unanswered.Add(1)
			} else if !proto.Equal(expected, actual) {
				return fmt.Errorf("%s has the outcome {%v}, but the answer is {%v} with the error %w", order.OrderId, expected, actual, err)
			}
			return nil
		}
		group.Go(func() error {
			actual, err := s.store.GetOutcome(ctx, order.OrderId)
			if err := compare(actual, err != nil && (ctx.Err() != nil || gatewaypool.IsTransient(status.Code(err))), err); err != nil {
				return err
			}
			result := s.store.PlaceOrder(ctx, order)
			return compare(result.Outcome, result.Status == client.StatusUnknown || result.Status == client.StatusRefused, result.Err)
		})
	}
	require.NoError(s.t, group.Wait())
	return unanswered.Load()
}

// requireRepair requires every answer, and a cluster that returns to full health by itself.
func (s *storedOrders) requireRepair() {
	require.Zero(s.t, s.compareOutcomes(recoveryTimeout), "calls without an answer")
	s.waitUntilReady()
	s.waitUntilReplicated()
	assert.EqualValues(s.t, 100, s.readStock("stored"))
	s.checkAudit()
}

// listShards returns the shards of table, in key order.
func (c *testCluster) listShards(table string) []*jorvikv1.ShardStatus {
	status := c.waitForStatus("every shard has a leader", "", func(status *jorvikv1.GetStatusResponse) bool {
		return !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return shard.Leader == "" })
	})
	return slices.DeleteFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return shard.Table != table })
}

// findPaths returns the sorted matches of pattern, which is relative to the named server's store.
func (c *testCluster) findPaths(name, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(c.getServer(name).DataDirectory, "store", pattern))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths, "%s has no %s", name, pattern)
	return paths
}

func (c *testCluster) findStoreDirectory(name string, shardID uint64) string {
	paths := c.findPaths(name, fmt.Sprintf("stores/%d-*", shardID))
	require.Len(c.t, paths, 1)
	return paths[0]
}

// findLastFile returns the path with the highest result of getRank.
func (c *testCluster) findLastFile(paths []string, getRank func(os.FileInfo) int64) string {
	ranks := map[string]int64{}
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(c.t, err)
		ranks[path] = getRank(info)
	}
	return slices.MaxFunc(paths, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
}

func (c *testCluster) readFile(path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(c.t, err)
	return data
}

// overwriteBytes does not truncate the file, which a running server may be reading.
func (c *testCluster) overwriteBytes(path string, offset int, data []byte) {
	c.logf("overwrite %d bytes at offset %d of %s", len(data), offset, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	_, err = file.WriteAt(data, int64(offset))
	require.NoError(c.t, err)
}

func (c *testCluster) flipBit(path string, offset int) {
	c.overwriteBytes(path, offset, []byte{c.readFile(path)[offset] ^ 4})
}

// corruptBlocks flips one bit in a different data block on each of the first serverCount
// voters of an order shard, the leader first. It returns the damaged files' contents by server.
func (s *storedOrders) corruptBlocks(serverCount int) (shardID uint64, contents map[string][]byte) {
	shard, names := s.listShards("order")[0], s.listServers()
	contents = map[string][]byte{}
	for rank := range serverCount {
		name := names[(slices.Index(names, s.findName(shard.Leader))+rank)%len(names)]
		path := s.findLastFile(s.findPaths(name, fmt.Sprintf("stores/%d-*/*.segment", shard.Id)), os.FileInfo.Size)
		s.flipBit(path, 100+rank*len(s.readFile(path))/4)
		contents[name] = s.readFile(path)
	}
	return shard.Id, contents
}

func TestCorruptBlocksOnTwoServersAreRepaired(t *testing.T) {
	s := startWithStoredOrders(t, 3000)
	s.corruptBlocks(2)
	s.requireRepair()
}

// Each block still has two intact copies, so no file may be deleted.
func TestCorruptBlocksOnEveryServerDeleteNothing(t *testing.T) {
	const remedy = "restore a backup"
	s := startWithStoredOrders(t, 3000)
	shardID, contents := s.corruptBlocks(3)
	checkStoppedShard := func() {
		assert.Positive(t, s.compareOutcomes(5*time.Second), "calls without an answer")
		status := s.waitForStatus("the warnings say what the shard needs", "", func(status *jorvikv1.GetStatusResponse) bool {
			return hasWarning(status, fmt.Sprintf("shard %d ", shardID), remedy) && hasWarning(status, "damaged replicas", fmt.Sprintf("[%d]", shardID))
		})
		shard := status.Shards[slices.IndexFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return shard.Id == shardID })]
		assert.Contains(t, shard.Error, remedy)
		// A server whose replica has been removed keeps the files, and may be ready.
		s.waitUntil("/readyz of two members says what the shard needs", func() (bool, string) {
			bodies := s.joinReadinessBodies()
			return strings.Count(bodies, remedy) >= 2, bodies
		})
		for name, expected := range contents {
			paths := s.findPaths(name, fmt.Sprintf("stores/%d-*/*.segment", shardID))
			assert.True(t, slices.ContainsFunc(paths, func(path string) bool { return bytes.Equal(expected, s.readFile(path)) }), "%s deleted its damaged file", name)
		}
	}
	checkStoppedShard()
	s.requireNodeCommandFailure(remedy, "declare-lost", "--accept-loss")
	s.restart(s.listServers()...)
	checkStoppedShard()
}

// The whole cluster is stopped while two stores of server-1 are exchanged.
func TestSwappedStoresDamageNoOtherServer(t *testing.T) {
	s := startWithStoredOrders(t, 1500)
	first := s.findStoreDirectory("server-1", s.listShards("order")[0].Id)
	second := s.findStoreDirectory("server-1", s.listShards("stock")[0].Id)
	s.kill(s.listProcesses()...)
	for _, move := range [][2]string{{first, first + ".swap"}, {second, first}, {first + ".swap", second}} {
		require.NoError(t, os.Rename(move[0], move[1]))
	}
	s.restart(s.listProcesses()...)
	s.requireRepair()
	for _, name := range []string{"server-2", "server-3"} {
		assert.Zero(t, s.countInLog(name, "installed a snapshot"), "snapshots that replaced an intact store of %s", name)
	}

	s.kill("server-1")
	s.replaceDisk("server-1")
	s.requireRepair()
}

// Checkpoints cover both corrupt records, so neither server has lost anything (S14).
func TestCorruptCheckpointedLogRecordsStopNoServer(t *testing.T) {
	s := startWithStoredOrders(t, 500)
	s.createCatalog("recent", 20)
	for index := range 20 {
		s.requireCommit(newOrder("recent", index))
	}
	for _, name := range s.listServers() {
		s.terminate(name)
	}
	s.flipBit(s.findPaths("server-1", "log/*.segment")[0], 20*logBlockSize+10)
	s.flipBit(s.findPaths("server-2", "log/*.segment")[0], 40*logBlockSize+10)
	s.restart(s.listServers()...)
	s.requireRepair()
	assert.Zero(t, s.readStock("recent"))
}

// Server-3 is down during the last call. Server-1 then loses the end of its log, and server-2 the
// store of the order's shard, so the only copy of the outcome is in the log of a damaged replica (R6).
func TestDamagedLogAndManifestChangeNoOutcome(t *testing.T) {
	order := newOrder("rug", 1)
	findLogEnd := func(c *testCluster, path string) int { return len(bytes.TrimRight(c.readFile(path), "\x00")) }
	cases := map[string]struct {
		decide    func(*testCluster) *jorvikv1.Outcome
		damageLog func(c *testCluster, path string)
	}{
		"abort_with_one_flipped_bit": {
			func(c *testCluster) *jorvikv1.Outcome {
				outcome, err := c.store.ResolveOrder(c.t.Context(), order.OrderId)
				require.NoError(c.t, err)
				return outcome
			},
			func(c *testCluster, path string) { c.flipBit(path, findLogEnd(c, path)-2) },
		},
		"commit_with_zeroed_blocks": {
			func(c *testCluster) *jorvikv1.Outcome { return c.requireCommit(order) },
			func(c *testCluster, path string) {
				end := findLogEnd(c, path)
				start := (end/logBlockSize - 7) * logBlockSize
				c.overwriteBytes(path, start, make([]byte, end-start))
			},
		},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			c.createCatalog("rug", 1)
			shards := c.listShards("order")
			// A table's initial shards divide the hashes evenly.
			hash := uint32(keyspace.GetPosition(keyspace.AppendPrefix(nil, 0, order.OrderId)))
			shardID := shards[uint64(hash)*uint64(len(shards))>>32].Id
			c.kill("server-3")
			// Otherwise the records of the new leaders could follow the decision in the log.
			c.waitForStatus("the metadata group has recorded the new leaders", "", func(status *jorvikv1.GetStatusResponse) bool {
				return !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool {
					return shard.Error != "" || !c.IsRunning(c.findName(shard.Leader))
				})
			})
			expected := testCase.decide(c)
			c.waitUntilUnlocked()
			running := []string{"server-1", "server-2", "gateway-1", "gateway-2"}
			c.kill(running...)

			testCase.damageLog(c, c.findLastFile(c.findPaths("server-1", "log/*.segment"), func(info os.FileInfo) int64 { return info.ModTime().UnixNano() }))
			c.flipBit(filepath.Join(c.findStoreDirectory("server-2", shardID), "MANIFEST"), 20)
			c.restart(append(running, "server-3")...)

			// The shard keeps the outcome, or it gives no answer and says that it waits for the operator.
			c.waitUntil("the order has an answer, or its shard asks for --accept-loss", func() (bool, string) {
				if actual := c.placeOrder(order, 3*time.Second).Outcome; actual != nil {
					assert.True(t, proto.Equal(expected, actual), "the outcome changed from {%v} to {%v}", expected, actual)
					return true, ""
				}
				bodies := c.joinReadinessBodies()
				return strings.Contains(bodies, "--accept-loss"), bodies
			})
		})
	}
}
