package continuous

import (
	"context"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// windowJob writes one window of all tables. It retries each step until the chain is given up.
type windowJob struct {
	scope
	rounds   *rounds
	manifest archive.Manifest
	health   *jobHealth
	// openRangeCount counts the ranges whose objects the manifest lacks.
	openRangeCount int
	done           func([]archive.Object)
}

func (r *rounds) runWindowJob(window archive.Window, health *jobHealth, done func([]archive.Object)) {
	job := &windowJob{
		scope: r.work, rounds: r, health: health, done: done,
		manifest: archive.Manifest{ID: r.record.BackupID, Window: window, Recipient: r.record.Recipient},
	}
	for _, table := range listTables() {
		job.addRange(table)
	}
}

func (j *windowJob) addRange(keys keyspace.Range) {
	if keys.Start < keys.End {
		j.openRangeCount++
		j.post(func() { j.startRange(keys, 0) })
	}
}

// startRange uses the directory only as a hint. The seal and the task follow the ranges that the shards have.
func (j *windowJob) startRange(keys keyspace.Range, failureCount int) {
	retry := func(err error) {
		j.rounds.recordFailure(j.health, err)
		j.retry(failureCount, func() { j.startRange(keys, failureCount+1) })
	}
	j.rounds.coordinator.getLayout(j.scope, func(layout *meta.Status) {
		route, isFound := findRoute(layout, keys.Start)
		if !isFound {
			retry(fmt.Errorf("no shard holds the start of range %v", keys))
			return
		}
		j.addRange(keyspace.Range{Start: route.Range.End, End: keys.End})
		keys.End = min(keys.End, route.Range.End)
		j.rounds.service.Coordinator.Seal(keys, j.manifest.UntilTS, j.bindError(func(err error) {
			if err != nil {
				retry(fmt.Errorf("shard %d: %w", route.ID, err))
				return
			}
			j.captureRange(keys, selectReplica(layout, route, failureCount), retry)
		}))
	})
}

func (j *windowJob) captureRange(keys keyspace.Range, address keyspace.Address, retry func(error)) {
	capture := task{Destination: j.rounds.record.destination, Keys: keys, Window: j.manifest.Window}
	j.rounds.service.runTask(j.scope, address, capture, func(result *taskResult, err error) {
		if err != nil {
			retry(err)
			return
		}
		j.health.progressAt = j.rounds.service.Runtime.Now()
		j.manifest.Objects = append(j.manifest.Objects, result.Objects...)
		j.addRange(keyspace.Range{Start: result.Keys.End, End: keys.End})
		if j.openRangeCount--; j.openRangeCount == 0 {
			j.writeManifest(0)
		}
	})
}

func (j *windowJob) writeManifest(failureCount int) {
	j.rounds.service.useStore(j.scope, j.rounds.record.URL, func(ctx context.Context, store objectstore.Store) error {
		if err := archive.CheckID(ctx, store, j.manifest.ID); err != nil {
			return err
		}
		return archive.WriteManifest(ctx, store, &j.manifest)
	}, func(err error) {
		if err != nil {
			j.rounds.recordFailure(j.health, err)
			j.retry(failureCount, func() { j.writeManifest(failureCount + 1) })
			return
		}
		j.done(j.manifest.Objects)
	})
}

// findRoute returns the newest shard that holds position.
func findRoute(layout *meta.Status, position keyspace.Position) (route keyspace.Route, isFound bool) {
	for index := range layout.Shards {
		if shard := &layout.Shards[index]; shard.Range.Contains(position) && (!isFound || shard.Epoch > route.Epoch) {
			route, isFound = shard.Route, true
		}
	}
	return route, isFound
}

// selectReplica prefers the leader, which has the seal first, and tries the next live voter after each failure.
func selectReplica(layout *meta.Status, route keyspace.Route, failureCount int) keyspace.Address {
	voters := keyspace.ListAddresses(route.ListVoters())
	liveVoters := slices.DeleteFunc(slices.Clone(voters), func(address keyspace.Address) bool {
		return !slices.ContainsFunc(layout.Nodes, func(node meta.NodeStatus) bool { return node.Address == address && node.IsLive })
	})
	if len(liveVoters) > 0 {
		voters = liveVoters
	}
	return voters[(max(slices.Index(voters, route.Leader), 0)+failureCount)%len(voters)]
}
