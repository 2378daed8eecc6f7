package txn

import "github.com/jorvik-market/jorvik/internal/kv"

const maxExhaustedKeys = 1 << 16

// exhaustedKeys remembers MayExhaust counters that were at their bound. Such a
// key is checked first, so a transaction that fails there locks nothing. The
// set only chooses the path; the shard still gives the answer.
type exhaustedKeys map[string]struct{}

// find returns the index of a mutation on an exhausted key, or noKey.
func (e exhaustedKeys) find(mutations []kv.Mutation) int {
	if len(e) == 0 {
		return noKey
	}
	for i := range mutations {
		if !mutations[i].MayExhaust {
			continue
		}
		if _, isExhausted := e[string(mutations[i].Key)]; isExhausted {
			return i
		}
	}
	return noKey
}

func (e exhaustedKeys) add(mutation *kv.Mutation) {
	if _, isKnown := e[string(mutation.Key)]; isKnown || !mutation.MayExhaust {
		return
	}
	if len(e) >= maxExhaustedKeys {
		clear(e)
	}
	e[string(mutation.Key)] = struct{}{}
}

func (e exhaustedKeys) remove(mutation *kv.Mutation) { delete(e, string(mutation.Key)) }
