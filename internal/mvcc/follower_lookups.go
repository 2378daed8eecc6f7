package mvcc

import "github.com/jorvik-market/jorvik/internal/kv"

// FollowerLookups repeats on a follower the lookups of a leader: the counter
// cache, the write buffer's index and the store. It evaluates no rule, so its
// cost is a lower bound on that of evaluation on every replica.
type FollowerLookups struct {
	counters counterCache
	keys     [][]byte
}

// NewFollowerLookups returns a FollowerLookups that caches counterCacheSize counters.
func NewFollowerLookups(counterCacheSize int) *FollowerLookups {
	return &FollowerLookups{counters: newCounterCache(counterCacheSize)}
}

func (f *FollowerLookups) addLock(encoded []byte) {
	var lock kv.Lock
	mustDecodeLock(&lock, encoded)
	if lock.Kind.IsCounter() {
		if _, isCached := f.counters.get(lock.Key, hashKey(lock.Key)); isCached {
			return
		}
	}
	if lock.Kind != kv.InsertDependent {
		f.keys = append(f.keys, lock.Key)
	}
}

// TakeKeys returns the keys that a leader would have loaded since the last call.
func (f *FollowerLookups) TakeKeys() (keys [][]byte) {
	keys, f.keys = f.keys, nil
	return keys
}
