package node

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/admin"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/cluster/tso"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// lossExperiment is a cluster of five servers, of which two are declared lost while they run behind a partition.
// A gateway of every ID that a command draws keeps writing and reading.
type lossExperiment struct {
	*cluster
	lost, kept []*server
	// disks are those of c.servers before any command.
	disks     []*simenv.Disk
	initialID meta.ClusterID
	hosts     []*simenv.Host
	// readCounts counts the successful reads under each ID.
	readCounts map[meta.ClusterID]int
}

func newLossExperiment(c *cluster) *lossExperiment {
	c.bootstrap(3)
	c.RunFor(time.Second)
	killServers(c.servers...)
	c.addServers(2)
	c.RunFor(time.Second)
	killServers(c.servers...)
	e := &lossExperiment{cluster: c, lost: c.servers[:2], kept: c.servers[2:], initialID: c.clusterID}
	for _, s := range c.servers {
		e.disks = append(e.disks, s.Disk().Clone())
	}
	return e
}

// reset returns to the time before any command. The lost servers are a majority, and keep committing under the initial ID.
func (e *lossExperiment) reset() {
	e.clusterID, e.readCounts = e.initialID, map[meta.ClusterID]int{}
	for _, host := range append(e.hosts, e.gateway) {
		host.Kill()
	}
	e.hosts = nil
	killServers(e.servers...)
	e.RunFor(10 * time.Second) // Late messages of the last run drain.
	e.Heal()
	for i, s := range e.servers {
		s.ReplaceDisk(e.disks[i].Clone())
	}
	for _, s := range e.servers[:3] {
		e.start(s)
	}
	e.RunFor(2 * time.Second)
	e.Partition(listHosts(e.lost), listHosts(e.kept))
	for _, s := range e.servers[3:] {
		e.start(s)
	}
	e.startChecker(e.initialID)
	e.RunFor(time.Second)
}

func listHosts(servers []*server) (hosts []*simenv.Host) {
	for _, s := range servers {
		hosts = append(hosts, s.Host)
	}
	return hosts
}

// startChecker runs a gateway of id. Each of its reads must have every row that was confirmed under id or before the experiment.
func (e *lossExperiment) startChecker(id meta.ClusterID) {
	client, host := e.newClientOf(id, listAddresses(e.servers)...)
	e.hosts = append(e.hosts, host)
	process := host.Process()
	oracle := tso.NewClient(tso.ClientConfig{Runtime: process, Network: process, Locator: client.Locator()})
	coordinator := txn.NewCoordinator(txn.Config{Runtime: process, Network: process, Directory: client, Oracle: oracle, Timeout: time.Second})
	confirmed, rowCount := slices.Clone(e.writtenKeys), 0
	loop.Every(process.NewLoop("checker"), 300*time.Millisecond, func() {
		expected := slices.Clone(confirmed)
		coordinator.Read(0, expected, func(result txn.ReadResult) {
			if result.Err != nil {
				return
			}
			e.readCounts[id]++
			for i, key := range expected {
				require.Equal(e.t, key, result.Rows[i].Value, "a row that was confirmed under ID %s", id)
			}
		})
		rowCount++
		key := keyspace.AppendPrefix(nil, testTable, fmt.Sprint(id, rowCount))
		coordinator.Submit([]txn.Transaction{{
			Mutations: []kv.Mutation{{Kind: kv.Insert, Key: key, Value: key}},
			Handler: insertHandler(func(result txn.Result) {
				if result.Err == nil && result.Status == kv.StatusCommitted {
					confirmed = append(confirmed, key)
				}
			}),
		}})
	})
}

// lossCommand is one process of `declare-lost --accept-loss`.
type lossCommand struct {
	*simenv.Host
	client *meta.Client
	isDone bool
	err    error
}

func (e *lossExperiment) startCommand() *lossCommand {
	command := &lossCommand{Host: e.AddHost(keyspace.Address(fmt.Sprint("operator-", e.Random().Uint64())))}
	e.hosts = append(e.hosts, command.Host)
	e.Partition([]*simenv.Host{command.Host}, listHosts(e.lost))
	process := command.Start()
	command.client = meta.NewClient(meta.ClientConfig{
		Runtime: process, Network: process, ClusterID: e.clusterID, Seeds: e.seeds, IsDirectoryLazy: true,
	})
	declaration := newLossDeclaration(e.lost...)
	declaration.OnNewClusterID = func(id meta.ClusterID) { e.After(0, func() { e.startChecker(id) }) }
	admin.DeclareLost(command.client, declaration, func(_ recovery.Progress, err error) { command.isDone, command.err = true, err })
	return command
}

// finish repeats the command, with the ID that each error asks for. It then lets the lost servers return.
func (e *lossExperiment) finish() {
	const maxCommandCount = 4
	for commandCount := 1; ; commandCount++ {
		e.RunFor(2 * time.Second) // The spares contact the seeds again after a restart.
		command := e.startCommand()
		require.True(e.t, e.RunUntil(func() bool { return command.isDone }, waitTimeout))
		e.clusterID = command.client.GetClusterID()
		if command.err == nil {
			break
		}
		require.Less(e.t, commandCount, maxCommandCount, command.err)
		if replaced, isReplaced := errors.AsType[*meta.ReplacedClusterError](command.err); isReplaced {
			e.clusterID = replaced.NewID
		}
	}
	e.Heal()
	e.RunFor(3 * time.Second)
	require.Positive(e.t, e.readCounts[e.initialID], "reads beside the lost servers")
	require.Positive(e.t, e.readCounts[e.clusterID], "reads under the last ID")
	for _, s := range e.servers {
		require.NoError(e.t, s.fatalErr)
	}
	for _, s := range e.lost {
		require.Equal(e.t, e.initialID, s.node.GetClusterID())
	}
}

// isChange reports a request of a command that changes its receiver.
func isChange(message simenv.Message) bool {
	return strings.HasPrefix(string(message.From), "operator-") && slices.ContainsFunc([]string{"Suspend", "SwitchTo", "Stop", "Force"}, func(field string) bool {
		return bytes.Contains(message.Data, []byte(`"`+field+`":`))
	})
}

// The command dies at each request that changes a server. That request arrives during or after the next command, or never.
func TestAcceptedLossIsRepeatedAfterAnInterruptionAtAnyRequest(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		e := newLossExperiment(c)
		for sentLimit := 0; ; sentLimit++ {
			e.reset()
			command, sentCount := e.startCommand(), 0
			e.Intercept(func(message simenv.Message) bool {
				if !isChange(message) {
					return true
				}
				if sentCount++; sentCount == sentLimit+1 && e.DrawBool(0.7) {
					e.After(e.DrawDuration(0, 8*time.Second), func() { e.Deliver(message) })
				}
				return sentCount <= sentLimit
			})
			require.True(t, e.RunUntil(func() bool { return command.isDone || sentCount > sentLimit }, waitTimeout))
			command.Kill()
			e.Intercept(nil)
			if command.isDone {
				require.NoError(t, command.err)
				require.Greater(t, sentLimit, 3*len(e.kept))
				return
			}
			e.RunFor(e.DrawDuration(0, 100*time.Millisecond))
			if s := e.kept[e.Random().IntN(len(e.kept))]; e.DrawBool(0.5) {
				s.LosePower()
				e.start(s)
			}
			e.finish()
		}
	})
}

func TestTwoAcceptedLossesAtOnceLeaveOneHistoryForEachID(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		e := newLossExperiment(c)
		for range 8 {
			e.reset()
			// Long delays of the changes let the two commands overtake each other at any step.
			e.Intercept(func(message simenv.Message) bool {
				if isChange(message) {
					e.After(e.DrawDuration(0, 4*time.Second), func() { e.Deliver(message) })
				}
				return !isChange(message)
			})
			first := e.startCommand()
			e.RunFor(e.DrawDuration(0, 3*time.Second))
			second := e.startCommand()
			require.True(t, e.RunUntil(func() bool { return first.isDone && second.isDone }, waitTimeout))
			e.Intercept(nil)
			e.finish()
		}
	})
}

func TestSuspendedServerExchangesOnlyTheCommandsMessages(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		c.bootstrap(3)
		formerID := c.clusterID
		c.Intercept(func(message simenv.Message) bool { return !bytes.Contains(message.Data, []byte(`"SwitchTo"`)) })
		_, err := c.declareLost(newLossDeclaration())
		require.ErrorContains(t, err, "no answer from")
		c.Intercept(nil)
		for _, id := range []meta.ClusterID{c.clusterID, formerID} {
			c.clusterID = id
			c.restartGateway()
			_, err = c.readRows(0)
			require.Error(t, err)
			for _, s := range c.servers {
				require.ErrorContains(t, s.node.CheckReady(), "repeat it with --cluster-id "+formerID.String())
				require.False(t, slices.ContainsFunc(s.node.Host().GetReplicas(), func(status replica.Status) bool { return status.IsLeader }))
				s.LosePower()
				c.start(s)
			}
		}
		c.requireAcceptedLoss()
		c.requireRows()
	})
}

func TestRepeatWithoutAcceptedLossKeepsTheIDOfATimedOutRun(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		e := newLossExperiment(c)
		finishedCount, refusedCount := 0, 0
		for timeout := time.Second; finishedCount == 0; timeout += 2 * time.Second {
			e.reset()
			killServers(e.lost...)
			_, err := c.declareLost(admin.Declaration{Addresses: listAddresses(e.lost), AcceptsLoss: true, Timeout: timeout})
			require.ErrorIs(t, err, recovery.ErrIncomplete, "timeout %v", timeout)
			newID := c.clusterID
			progress, err := c.declareLost(admin.Declaration{Addresses: listAddresses(e.lost), Timeout: time.Minute})
			require.Equal(t, newID, c.clusterID)
			if err == nil {
				finishedCount++
				c.requireRows()
				continue
			}
			refusedCount++
			require.NotEmpty(t, progress.Results)
			for _, result := range progress.Results {
				require.True(t, recovery.NeedsAcceptedLoss(result.Err), "%v", result.Err)
			}
		}
		require.Positive(t, refusedCount)
	})
}
