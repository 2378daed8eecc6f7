package order

import (
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-market/jorvik/internal/experiment"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// buildBucketKey returns the key of one of an item's stock counters. Bucket 0 is
// the ordinary stock key; the others hash to their own positions.
func (a *arena) buildBucketKey(itemID string, bucket int) []byte {
	if bucket == 0 {
		return a.buildKey(TableStock, itemID)
	}
	return a.buildKey(TableStock, itemID+"#"+strconv.Itoa(bucket))
}

func selectBucket(orderID string, probeCount int) int {
	if !experiment.UsesBuckets {
		return 0
	}
	return int((xxhash.Sum64String(orderID) + uint64(probeCount)) % experiment.BucketCount)
}

// appendBucketCreations spreads stock evenly, with the remainder at equal intervals.
func appendBucketCreations(mutations []kv.Mutation, a *arena, itemID string, stock int64) []kv.Mutation {
	const count = experiment.BucketCount
	for bucket := range int64(count) {
		share := stock/count + (bucket+1)*(stock%count)/count - bucket*(stock%count)/count
		mutations = append(mutations, kv.Mutation{Kind: kv.CreateCounter, Key: a.buildBucketKey(itemID, int(bucket)), Delta: share})
	}
	return mutations
}

// appendBucketKeys appends the keys of all buckets but the first.
func appendBucketKeys(keys [][]byte, a *arena, itemIDs []string) [][]byte {
	for _, itemID := range itemIDs {
		for bucket := 1; bucket < experiment.BucketCount; bucket++ {
			keys = append(keys, a.buildBucketKey(itemID, bucket))
		}
	}
	return keys
}

// sumBuckets adds the trailing rows of appendBucketKeys to the leading stock rows.
func sumBuckets(rows []kv.Row, itemCount int) {
	const extraCount = experiment.BucketCount - 1
	for index, row := range rows[len(rows)-itemCount*extraCount:] {
		rows[index/extraCount*ledgerKeyCount].Counter += row.Counter
	}
}

// GetFallbackKey returns the bucket to try after that of mutationIndex was empty,
// or nil. It is correct for orders of one line and one unit, without restocks.
func (p *placement) GetFallbackKey(mutationIndex int) []byte {
	if p.probeCount++; mutationIndex != 1 || p.probeCount >= experiment.BucketCount {
		return nil
	}
	return new(arena).buildBucketKey(p.request.Lines[0].ItemId, selectBucket(p.request.OrderId, p.probeCount))
}
