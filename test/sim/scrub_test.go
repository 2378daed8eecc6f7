package sim

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
)

// damagedShard is an idle order shard of three servers, whose blocks nothing reads.
type damagedShard struct {
	*injector
	id keyspace.ShardID
	// members has the leader first.
	members []keyspace.Replica
	// segments maps each damaged member to its damaged file.
	segments map[keyspace.Replica]string
}

// runWithDamagedShard overwrites four bytes of one shard on the members at ranks, where 0 is the leader.
func runWithDamagedShard(t *testing.T, seed uint64, interval time.Duration, ranks []int, run func(*damagedShard)) {
	settings := quietScenario
	settings.usesMemoryEngine, settings.damagesManyStores, settings.scrubInterval = false, true, interval
	settings.maxBurstSize, settings.maxLineCount = 10, 1
	_, err := runSimulation(seed, settings, getLogWriter(), func(f *injector) {
		f.workload.startBurst()
		f.RunFor(2 * time.Second)
		f.workload.stopTraffic()
		f.RunFor(13 * time.Second)
		d := &damagedShard{injector: f, segments: map[keyspace.Replica]string{}}
		for _, s := range f.servers {
			for _, status := range s.getReplicas() {
				if d.id == 0 && status.IsLeader && status.Descriptor.Range.Start.Table() == schema.TableOrder &&
					findSegment(s, status.Descriptor.ID) != "" {
					d.id, d.members = status.Descriptor.ID, slices.Clone(status.Descriptor.Replicas)
					index := slices.IndexFunc(d.members, func(member keyspace.Replica) bool { return member.ID == status.ReplicaID })
					d.members[0], d.members[index] = d.members[index], d.members[0]
				}
			}
		}
		require.Len(t, d.members, 3)
		f.replicaMonitor.refreshShards()
		f.replicaMonitor.shards[d.id].hadCorruptStore = true
		for _, rank := range ranks {
			s := f.findServer(d.members[rank].Address)
			name := findSegment(s, d.id)
			s.Disk().Overwrite(name, []byte("DEAD"), 2)
			d.segments[d.members[rank]] = name
		}
		run(d)
	})
	require.NoError(t, err, "seed %d", seed)
}

// findSegment returns the path of the oldest segment of shard, or "".
func findSegment(s *server, shard keyspace.ShardID) string {
	for _, store := range listStores(s.Disk()) {
		for _, name := range s.Disk().ListFiles(store.getPath()) {
			if store.shard == shard && path.Ext(name) == ".segment" {
				return name
			}
		}
	}
	return ""
}

// checkRepaired returns nil once the shard has three voters, of which none was damaged.
func (d *damagedShard) checkRepaired() error {
	d.replicaMonitor.refreshShards()
	voters := d.replicaMonitor.shards[d.id].newest.ListVoters()
	if len(voters) != 3 || slices.ContainsFunc(voters, func(voter keyspace.Replica) bool { return d.segments[voter] != "" }) {
		return fmt.Errorf("the voters are %v", voters)
	}
	return nil
}

func (d *damagedShard) countReplicas(isSelected func(replica.Status) bool) (count int) {
	for _, s := range d.servers {
		for _, status := range s.getReplicas() {
			if status.Descriptor.ID == d.id && isSelected(status) {
				count++
			}
		}
	}
	return count
}

// The counts of paths are process-wide, so this test is not parallel. Its cases are, because none may add to the count.
func TestScrubbingRepairsTwoReplicasWithoutStoppingTheShard(t *testing.T) {
	forcedCount := coverage.GetCounts()["recovery_membership_forced"]
	for _, ranks := range [][]int{{1}, {0}, {1, 2}, {0, 1}} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint("ranks ", ranks, " seed ", seed+1), func(t *testing.T) {
				t.Parallel()
				runWithDamagedShard(t, seed+1, 10*time.Second, ranks, func(d *damagedShard) {
					deadline, leaderTime := d.Now()+time.Minute, d.Now()
					for ; d.checkRepaired() != nil; d.RunFor(5 * time.Millisecond) {
						if d.countReplicas(func(status replica.Status) bool { return status.HasCommittedInTerm }) > 0 {
							leaderTime = d.Now()
						}
						require.Less(t, d.Now()-leaderTime, 100*time.Millisecond, "time without a leader")
						require.Less(t, d.Now(), deadline, d.checkRepaired())
					}
				})
				require.Equal(t, forcedCount, coverage.GetCounts()["recovery_membership_forced"], "in this case or a concurrent one")
			})
		}
	}
}

func TestScrubbingStopsNoShardWhoseReplicasAreAllDamaged(t *testing.T) {
	t.Parallel()
	runWithDamagedShard(t, 1, 10*time.Second, []int{0, 1, 2}, func(d *damagedShard) {
		d.RunFor(15 * time.Second)
		leader, _ := d.findServer(d.members[0].Address).findReplica(d.id, d.members[0].ID)
		d.RunFor(30 * time.Second)
		require.Equal(t, 3, d.countReplicas(func(status replica.Status) bool {
			return status.IsDamaged && !status.IsCorrupt && status.Term == leader.Term && len(status.Descriptor.ListVoters()) == 3
		}))
		// One repaired file lets the others be rebuilt.
		repaired := d.findServer(d.members[2].Address)
		repaired.Kill()
		repaired.Disk().UndoDamage(d.segments[d.members[2]])
		delete(d.segments, d.members[2])
		d.startServer(repaired)
		d.waitUntil("the repair", d.checkRepaired)
	})
}

func TestScrubbingKeepsADamagedVoterWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	runWithDamagedShard(t, 1, 10*time.Second, []int{1}, func(d *damagedShard) {
		d.findServer(d.members[2].Address).Kill()
		d.RunFor(30 * time.Second)
		require.Equal(t, 1, d.countReplicas(func(status replica.Status) bool { return status.IsDamaged && !status.IsCorrupt }))
		require.Equal(t, 1, d.countReplicas(func(status replica.Status) bool { return status.HasCommittedInTerm }))
		d.startAll()
		d.waitUntil("the repair", d.checkRepaired)
	})
}

// The store was read just before its damage, and its server never runs for a tenth of the interval.
func TestScrubbingKeepsItsScheduleAcrossRestarts(t *testing.T) {
	const interval = 200 * time.Second
	runWithDamagedShard(t, 1, interval, []int{1}, func(d *damagedShard) {
		s, foundCount := d.findServer(d.members[1].Address), coverage.GetCounts()["scrub_damage_found"]
		for ; coverage.GetCounts()["scrub_damage_found"] == foundCount; d.RunFor(interval / 12) {
			require.Less(t, d.Now(), interval, "time until the damage is found")
			s.Kill()
			d.startServer(s)
		}
		require.Greater(t, d.Now(), interval/2, "a restart must not make the stores due")
		d.waitUntil("the repair", d.checkRepaired)
	})
}
