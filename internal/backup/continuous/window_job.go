package continuous

import (
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// windowJob writes one window of all tables. It retries each step until the chain is given up.
type windowJob struct {
	scope
	rounds   *rounds
	manifest archive.Manifest
	health   *jobHealth
	// openRangeCount counts the ranges without a capture.
	openRangeCount int
	// captures are the finished tasks.
	captures []capture
	// repeatCount counts the manifests whose objects were incomplete.
	repeatCount int
	done        func([]archive.Object)
}

// capture holds all changes of the window in keys.
type capture struct {
	keys    keyspace.Range
	address keyspace.Address
	objects []archive.Object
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
			j.captureRange(keys, listReplicas(layout, route), retry)
		}))
	})
}

func (j *windowJob) captureRange(keys keyspace.Range, replicas []keyspace.Address, retry func(error)) {
	sent := task{Destination: j.rounds.record.destination, Keys: keys, Window: j.manifest.Window}
	j.rounds.service.dispatchTask(j.scope, replicas, sent, func(address keyspace.Address, result *taskResult, err error) {
		if err != nil {
			retry(err)
			return
		}
		j.health.progressAt = j.rounds.service.Runtime.Now()
		j.captures = append(j.captures, capture{keyspace.Range{Start: keys.Start, End: result.Keys.End}, address, result.Objects})
		j.addRange(keyspace.Range{Start: result.Keys.End, End: keys.End})
		if j.openRangeCount--; j.openRangeCount == 0 {
			j.writeManifest(0)
		}
	})
}

func (j *windowJob) writeManifest(failureCount int) {
	manifest := j.manifest
	for _, finished := range j.captures {
		manifest.Objects = append(manifest.Objects, finished.objects...)
	}
	j.rounds.coordinator.runManifestTask(j.scope, task{Manifest: &manifest}, func(result *taskResult, err error) {
		switch {
		case err != nil:
			j.rounds.recordFailure(j.health, err)
			j.retry(failureCount, func() { j.writeManifest(failureCount + 1) })
		case len(result.MissingNames) > 0:
			j.retry(j.repeatCount, func() { j.repeatCaptures(result.MissingNames) })
			j.repeatCount++
		default:
			j.done(manifest.Objects)
		}
	})
}

// repeatCaptures follows writes to another directory with the same header, such as a copy that one server has mounted.
func (j *windowJob) repeatCaptures(missingNames []string) {
	j.captures = slices.DeleteFunc(j.captures, func(finished capture) bool {
		for _, object := range finished.objects {
			if _, isMissing := slices.BinarySearch(missingNames, object.Name); isMissing {
				j.rounds.recordFailure(j.health, fmt.Errorf("%s: server %s has written %s, which another server does not find; "+
					"every server needs the same storage at the URL", j.rounds.record.URL, finished.address, object.Name))
				j.rounds.service.recordServerFailure(finished.address)
				j.addRange(finished.keys)
				return true
			}
		}
		return false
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

// listReplicas returns the live voters, or all if none is. The leader comes first, because it has the seal first.
func listReplicas(layout *meta.Status, route keyspace.Route) []keyspace.Address {
	voters := keyspace.ListAddresses(route.ListVoters())
	liveVoters := slices.DeleteFunc(slices.Clone(voters), func(address keyspace.Address) bool {
		return !slices.ContainsFunc(layout.Nodes, func(node meta.NodeStatus) bool { return node.Address == address && node.IsLive })
	})
	if len(liveVoters) > 0 {
		voters = liveVoters
	}
	leaderIndex := max(slices.Index(voters, route.Leader), 0)
	return slices.Concat(voters[leaderIndex:], voters[:leaderIndex])
}
