package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// MetadataLists is what the metadata group's replicas list, which they report without a quorum.
type MetadataLists struct {
	// Addresses are those of the nodes that are not decommissioned.
	Addresses []keyspace.Address
	Tables    []keyspace.Table
}

// Prepare is the check before an accepted loss gives the cluster a new ID (S32). It changes nothing. It fails unless
// every listed server answers or is named, and every key has a store on a server that is not named. The
// result's Survey has only those servers. Once they have the new ID, Execute continues with the same identities.
func (d *Declaration) Prepare(lists MetadataLists, done func(Progress, error)) {
	d.deadline = cmp.Or(d.deadline, d.Runtime.Now()+d.Timeout)
	d.surveyAndResolve(func(survey *Survey, err error) {
		if err != nil {
			done(Progress{Survey: survey}, err)
			return
		}
		if survey.hasLoadingReplica() && d.Runtime.Now() < d.deadline {
			d.Loop.After(roundInterval, func() { d.Prepare(lists, done) })
			return
		}
		d.excludeNamedServers(survey)
		d.progress.Survey = survey
		if err := cmp.Or(d.checkSilentServers(lists), survey.checkStores(lists.Tables), d.checkPlans()); err != nil {
			done(d.progress, fmt.Errorf("%w: %w", ErrInvalidDeclaration, err))
			return
		}
		d.isPrepared = true
		done(d.progress, nil)
	})
}

func (s *Survey) hasLoadingReplica() bool {
	return slices.ContainsFunc(s.Servers, func(server ServerReport) bool {
		return slices.ContainsFunc(server.Replicas, func(report ReplicaReport) bool { return report.Condition == ConditionUnavailable })
	})
}

// excludeNamedServers makes the named servers that still run count as silent, as they will under the new ID.
func (d *Declaration) excludeNamedServers(survey *Survey) {
	authority := &d.run.Authority
	survey.Servers = slices.DeleteFunc(survey.Servers, func(server ServerReport) bool {
		isNamed := slices.Contains(d.run.NamedRunning, server.NodeID)
		if isNamed {
			survey.Failures[server.Address] = errors.New("it is declared lost")
			authority.Named, authority.NamedSeeds = append(authority.Named, server.NodeID), append(authority.NamedSeeds, server.Address)
		}
		return isNamed
	})
	d.run.NamedRunning = nil
}

// checkSilentServers fails if a node or a member of a group neither answers nor is named.
func (d *Declaration) checkSilentServers(lists MetadataLists) error {
	survey, listed := d.progress.Survey, slices.Clone(lists.Addresses)
	if survey.Directory != nil {
		listed = nil // A lagging replica may list a node that has left.
		for _, server := range survey.Directory.Servers {
			if !slices.Contains(survey.Directory.Decommissioning, server.NodeID) {
				listed = append(listed, server.Address)
			}
		}
	}
	for _, shard := range survey.ListShards() {
		listed = append(listed, keyspace.ListAddresses(survey.findNewestDescriptor(shard).Replicas)...)
	}
	slices.Sort(listed)
	silent := slices.DeleteFunc(slices.Compact(listed), func(address keyspace.Address) bool {
		return survey.findServer(address) != nil || slices.Contains(d.Addresses, address)
	})
	if len(silent) == 0 {
		return nil
	}
	silence := &SilenceError{Addresses: silent, Cause: survey.Failures[silent[0]]}
	return fmt.Errorf("%w; they could never join the cluster under its new ID, so start them, or name those that are gone for good", silence)
}

// checkStores fails unless the metadata group, and every key of tables and of the reported tables, has a store.
func (s *Survey) checkStores(tables []keyspace.Table) error {
	isUsed, hasMetadataStore := map[keyspace.Table]bool{}, false
	for _, table := range tables {
		isUsed[table] = true
	}
	var stored []keyspace.Range
	for _, server := range s.Servers {
		for _, report := range server.Replicas {
			keys, hasStore := report.getStoredRange()
			if report.Membership.ID == keyspace.MetaShardID {
				hasMetadataStore = hasMetadataStore || hasStore
				continue
			}
			if report.Membership.Epoch > 0 {
				isUsed[report.Membership.Range.Start.Table()] = true
			}
			if hasStore {
				stored = append(stored, keys)
			}
		}
	}
	const remedy = "bring back a disk that has one, repair a damaged replica's files and restart its server, or restore a backup into a new cluster"
	if !hasMetadataStore {
		return fmt.Errorf("no server that takes part has an intact store of the metadata group; %s", remedy)
	}
	slices.SortFunc(stored, func(a, b keyspace.Range) int { return cmp.Compare(a.Start, b.Start) })
	var missing []keyspace.Range
	for _, table := range slices.Sorted(maps.Keys(isUsed)) {
		missing = append(missing, table.Range().ListGaps(stored)...)
	}
	if len(missing) > 0 {
		return fmt.Errorf("no server that takes part has an intact store for the ranges %v; %s", missing, remedy)
	}
	return nil
}

// getStoredRange returns the keys that could continue from the replica's store, if it has one.
func (r ReplicaReport) getStoredRange() (keys keyspace.Range, hasStore bool) {
	if r.Excluded != nil {
		return r.CommittedRange, true
	}
	hasLog := r.Log.GetLast().Index > 0
	if hasLog && (r.Condition.hasStore() || r.PrefixCondition.hasStore()) {
		return cmp.Or(r.CommittedRange, r.Membership.Range), true
	}
	return r.Membership.Range, r.HasSplitRows
}

// checkPlans fails if a group would wait for a server under the new ID.
func (d *Declaration) checkPlans() error {
	for _, result := range d.run.planGroups(d.progress.Survey) {
		if silence, isSilence := errors.AsType[*SilenceError](result.Err); isSilence && silence.Cause != nil || errors.Is(result.Err, ErrNoSpareServer) {
			d.progress.Results = append(d.progress.Results, result)
		}
	}
	if results := d.progress.Results; len(results) > 0 {
		return fmt.Errorf("%d shards could not recover, first shard %d: %w", len(results), results[0].Shard, results[0].Err)
	}
	return nil
}
