package directory

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// newDirectory lists the metadata group, and shardCount shards with adjacent ranges.
func newDirectory(shardCount int) *Directory {
	const rangeSize = 100
	d := &Directory{}
	d.MergeShard(Record{Route: keyspace.Route{Descriptor: keyspace.Descriptor{ID: keyspace.MetaShardID, Epoch: 1}}})
	for index := range shardCount {
		start := keyspace.Position(index * rangeSize)
		descriptor := keyspace.Descriptor{
			ID: keyspace.MetaShardID + 1 + keyspace.ShardID(index), Range: keyspace.Range{Start: start, End: start + rangeSize}, Epoch: 1,
		}
		d.MergeShard(Record{Route: keyspace.Route{Descriptor: descriptor}})
	}
	return d
}

func TestReportsMergeInAnyOrder(t *testing.T) {
	var reports []Record
	for i := range uint64(5) {
		descriptor := keyspace.Descriptor{ID: 2, Epoch: 2 + i/2, NextReplicaID: keyspace.ReplicaID(4 + i/2)}
		reports = append(reports, Record{Route: keyspace.Route{Descriptor: descriptor, Leader: keyspace.Address(fmt.Sprint("node-", i))}, Term: 1 + i})
	}
	expected := reports[len(reports)-1].Route
	for seed := range uint64(20) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		d := newDirectory(9)
		for _, report := range reports {
			d.MergeShard(report)
		}
		require.Equal(t, expected, d.FindShard(2).Route)
	}
}

func TestChildIsListedBeforeItsParentReports(t *testing.T) {
	d := newDirectory(1)
	parent := *d.FindShard(2)
	child := parent
	child.ID, child.Epoch, child.Range.Start, child.Term = 3, 2, parent.Range.Start+10, 3
	d.MergeShard(child)
	require.Equal(t, child.Route, d.FindShard(3).Route)
	require.Equal(t, parent.Route, d.FindShard(2).Route)
}

func TestCacheFollowsTheDirectoryByPagesOfChanges(t *testing.T) {
	d := newDirectory(288)
	var cache Cache
	firstPage := d.GetChanges(0)
	require.Len(t, firstPage.Routes, pageSize)
	cache.Merge(firstPage)
	require.Nil(t, cache.published.Load())
	cache.Merge(d.GetChanges(cache.version))
	require.Len(t, cache.published.Load().routes, 288)

	// The child of a split reports before its parent.
	child := *d.FindShard(2)
	child.ID, child.Epoch, child.Range.Start = 1000, 2, child.Range.Start+10
	d.MergeShard(child)
	changes := d.GetChanges(cache.version)
	require.Equal(t, []keyspace.Route{child.Route}, changes.Routes)
	cache.Merge(changes)
	cache.Merge(firstPage)
	routes := cache.published.Load().routes
	require.Len(t, routes, 289)
	for i := 1; i < len(routes); i++ {
		require.Equal(t, routes[i-1].Range.End, routes[i].Range.Start)
	}
}

func TestLazyCacheHoldsOnlyTheRequestedRoutes(t *testing.T) {
	d := newDirectory(30)
	first, second := d.FindShard(3).Route, d.FindShard(15).Route
	var cache Cache
	cache.Merge(d.FindRoutes([]keyspace.Position{second.Range.End - 1}))
	before := cache.published.Load()
	require.Equal(t, []keyspace.Route{second}, before.routes)
	cache.Merge(d.FindRoutes([]keyspace.Position{first.Range.Start + 1, first.Range.Start}))
	require.Equal(t, []keyspace.Route{first, second}, cache.published.Load().routes)
	require.NotEqual(t, before.version, cache.published.Load().version)
}
