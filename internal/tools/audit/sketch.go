package audit

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/orders/consistency"
)

const (
	bucketBits  = 14
	bucketCount = 1 << bucketBits
)

// hashKey returns the bucket of a key and its odd multiplier.
func hashKey(seed maphash.Seed, key []byte) (bucket int, multiplier uint64) {
	hash := maphash.Bytes(seed, key)
	return int(hash >> (64 - bucketBits)), hash | 1
}

// sketch is the collector of the first scan.
type sketch struct {
	seed    maphash.Seed
	buckets [consistency.RelationCount][bucketCount]atomic.Uint64
}

func (k *sketch) AddTerm(r consistency.Relation, s consistency.Side, key []byte, weight int64) {
	if s == consistency.Right {
		weight = -weight
	}
	bucket, multiplier := hashKey(k.seed, key)
	k.buckets[r][bucket].Add(uint64(weight) * multiplier)
}

type bucketID struct {
	relation consistency.Relation
	bucket   int
}

// listNonZeroBuckets interleaves the relations, so that any prefix of the result covers them all.
func (k *sketch) listNonZeroBuckets() []bucketID {
	var buckets []bucketID
	for bucket := range bucketCount {
		for r := range consistency.RelationCount {
			if k.buckets[r][bucket].Load() != 0 {
				buckets = append(buckets, bucketID{r, bucket})
			}
		}
	}
	return buckets
}

type relationKey struct {
	relation consistency.Relation
	key      string
}

// exactSums is the collector of later scans. It keeps the keys of selected buckets.
type exactSums struct {
	seed       maphash.Seed
	isSelected [consistency.RelationCount][bucketCount]bool

	mutex sync.Mutex
	sums  map[relationKey][2]int64
}

func newExactSums(seed maphash.Seed, buckets []bucketID) *exactSums {
	e := &exactSums{seed: seed, sums: map[relationKey][2]int64{}}
	for _, id := range buckets {
		e.isSelected[id.relation][id.bucket] = true
	}
	return e
}

func (e *exactSums) AddTerm(r consistency.Relation, s consistency.Side, key []byte, weight int64) {
	if bucket, _ := hashKey(e.seed, key); !e.isSelected[r][bucket] {
		return
	}
	id := relationKey{r, string(key)}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sums := e.sums[id]
	sums[s] += weight
	e.sums[id] = sums
}

func (e *exactSums) reportMismatches(violations *consistency.ViolationList) {
	for id, sums := range e.sums {
		if sums[consistency.Left] != sums[consistency.Right] {
			violations.Add("%s", consistency.DescribeMismatch(id.relation, id.key, sums))
		}
	}
}
