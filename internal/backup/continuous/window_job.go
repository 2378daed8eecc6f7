package continuous

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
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
	// saving ends when the saved captures are given up.
	saving scope
	// savedCount is the number of captures that the record's serials have.
	savedCount int
	// waits describes the step of each open range, by its start.
	waits map[keyspace.Position]string
	// repeatCount counts the manifests whose objects were incomplete.
	repeatCount int
	done        func([]archive.Object)
}

// capture is a finished task. Its address is empty if an earlier leadership ran it.
type capture struct {
	archive.Capture
	address keyspace.Address
}

func (r *rounds) runWindowJob(window archive.Window, health *jobHealth, done func([]archive.Object)) {
	job := &windowJob{
		scope: r.work.derive(), rounds: r, health: health, done: done, waits: map[keyspace.Position]string{},
		manifest: archive.Manifest{ID: r.record.BackupID, Window: window, Recipient: r.record.Recipient},
	}
	health.describeWait = job.describeWait
	job.loadProgress(0)
}

func (j *windowJob) describeWait() string {
	if len(j.waits) == 0 {
		return "the destination"
	}
	return fmt.Sprintf("%s (unfinished ranges: %d)", j.waits[slices.Min(slices.Collect(maps.Keys(j.waits)))], len(j.waits))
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
	j.waits[keys.Start] = "the list of shards"
	j.rounds.coordinator.getLayout(j.scope, func(layout *meta.Status) {
		shard := findShard(layout, keys.Start)
		if shard == nil {
			retry(fmt.Errorf("no shard holds the start of range %v", keys))
			return
		}
		j.addRange(keyspace.Range{Start: shard.Range.End, End: keys.End})
		keys.End = min(keys.End, shard.Range.End)
		j.waits[keys.Start] = fmt.Sprintf("shard %d to have a leader, and to settle its transactions", shard.ID)
		sealedTS := j.rounds.record.Lineage.SealedTS
		j.rounds.service.Coordinator.Seal(keys, sealedTS, j.manifest.UntilTS, j.bindError(func(err error) {
			switch {
			case errors.Is(err, txn.ErrSealLost):
				j.rounds.halt(fmt.Sprintf("it has changes until %s, and shard %d has since lost a part of its log", archive.FormatTime(sealedTS), shard.ID))
			case err != nil:
				retry(fmt.Errorf("shard %d: %w", shard.ID, err))
			default:
				j.captureRange(keys, shard, listReplicas(layout, shard.Route), retry)
			}
		}))
	})
}

func (j *windowJob) captureRange(keys keyspace.Range, shard *meta.ShardStatus, replicas []keyspace.Address, retry func(error)) {
	j.waits[keys.Start] = fmt.Sprintf("a server of shard %d to write its objects", shard.ID)
	sent := task{Destination: j.rounds.record.destination, Keys: keys, Window: j.manifest.Window, IsRepeat: j.repeatCount > 0}
	j.rounds.service.dispatchTask(j.scope, replicas, sent, func(address keyspace.Address, result *taskResult, err error) {
		if err != nil {
			retry(err)
			return
		}
		j.health.recordProgress(j.rounds.service.Runtime.Now())
		delete(j.waits, keys.Start)
		finished := archive.Capture{Keys: keyspace.Range{Start: keys.Start, End: result.Keys.End}, Objects: slices.Clone(result.Objects)}
		for index := range finished.Objects {
			finished.Objects[index].ContinuesShard = !finished.Objects[index].IsSorted && keys.Start > shard.Range.Start
		}
		j.captures = append(j.captures, capture{finished, address})
		j.addRange(keyspace.Range{Start: result.Keys.End, End: keys.End})
		if j.openRangeCount--; j.openRangeCount == 0 {
			j.writeManifest(0)
		}
	})
}

func (j *windowJob) writeManifest(failureCount int) {
	r, manifest := j.rounds, j.manifest
	objects := listObjects(j.listCaptures(0))
	sent := task{Manifest: &manifest, Window: manifest.Window}
	if manifest.Objects = objects; len(objects) > maxSentObjectCount { // The writer reads the saved ones itself.
		manifest.Objects, sent.Progress = listObjects(j.listCaptures(j.savedCount)), &progressRequest{ReadSerials: j.health.saved.Serials}
		sent.Timeout = time.Duration(len(objects)) * objectCheckTimeout
	}
	manifest.AwaitsBase = !manifest.IsBase() && r.record.Chain.BaseTS == 0
	r.claimWindow(manifest.Window, func(claims []archive.Claim) {
		if manifest.ClaimToken = r.record.Lineage.LastClaim.Token; manifest.IsBase() {
			manifest.ClaimToken = r.record.Chain.BaseToken
		}
		sent.Claims = claims
		r.coordinator.publishManifest(j.scope, sent, func(result *taskResult, err error) {
			switch {
			case err != nil:
				r.recordFailure(j.health, err)
				j.retry(failureCount, func() { j.writeManifest(failureCount + 1) })
			case result.Conflict != "":
				r.halt(result.Conflict)
			case result.IsProgressLost:
				j.restartSaving(0)
				j.retry(failureCount, func() { j.writeManifest(failureCount + 1) })
			case len(result.MissingNames) > 0:
				j.retry(j.repeatCount, func() { j.repeatCaptures(result.MissingNames) })
				j.repeatCount++
			default:
				r.record.Lineage.closeClaims(claims)
				j.cancel()
				j.done(objects)
			}
		})
	})
}

// repeatCaptures follows writes to another directory with the same header, such as a copy that one server has mounted.
func (j *windowJob) repeatCaptures(missingNames []string) {
	j.captures = slices.DeleteFunc(j.captures, func(finished capture) bool {
		for _, object := range finished.Objects {
			if _, isMissing := slices.BinarySearch(missingNames, object.Name); isMissing {
				j.rounds.recordFailure(j.health, fmt.Errorf("%s: server %s has written %s, which another server does not find; "+
					"every server needs the same storage at the URL", j.rounds.record.URL, cmp.Or(finished.address, "of its shard"), object.Name))
				j.rounds.service.recordServerFailure(finished.address)
				j.addRange(finished.Keys)
				return true
			}
		}
		return false
	})
	j.restartSaving(0)
}

// findShard returns the newest shard that holds position, or nil.
func findShard(layout *meta.Status, position keyspace.Position) (found *meta.ShardStatus) {
	for index := range layout.Shards {
		if shard := &layout.Shards[index]; shard.Range.Contains(position) && (found == nil || shard.Epoch > found.Epoch) {
			found = shard
		}
	}
	return found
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
