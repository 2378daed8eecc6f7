package mvcc

import (
	"bytes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// History is what the per-key rules need of a key's committed data.
type History struct {
	counter counterState
	// latest is the newest version. Its commitTS is zero if there is none.
	latest decision
	// value is that of the newest version, or the fence if isFenced.
	value []byte
	// earlier holds the other versions and the rollback records.
	earlier  []decision
	isFenced bool
}

// decision is the outcome of one attempt. A zero commitTS is a rollback.
type decision struct {
	startTS, commitTS keyspace.Timestamp
}

// addCell takes a key's next cell, and reports whether further cells can matter.
func (h *History) addCell(cell storage.Cell) (needsMore bool, err error) {
	switch getCellKind(cell) {
	case cellCounter:
		if state, deltas := decodeCounter(cell.Value); deltas.Err() == nil {
			h.counter, h.counter.gate = state, bytes.Clone(state.gate)
			return false, nil
		}
	case cellFence:
		h.isFenced, h.value = true, bytes.Clone(cell.Value[1:])
		return false, nil
	case cellRollback:
		h.earlier = append(h.earlier, decision{startTS: keyspace.Timestamp(cell.Version)})
		return true, nil
	case cellVersion:
		if startTS, value, err := decodeVersion(cell); err == nil {
			version := decision{startTS, keyspace.Timestamp(cell.Version)}
			if version.commitTS > h.latest.commitTS { // No other value is kept.
				value = bytes.Clone(value)
			}
			h.addVersion(version, value)
			return true, nil
		}
	}
	return false, newMalformedCellError(cell)
}

func (h *History) addVersion(version decision, value []byte) {
	if version.commitTS > h.latest.commitTS {
		h.latest, version, h.value = version, h.latest, value
	}
	if version.commitTS != 0 {
		h.earlier = append(h.earlier, version)
	}
}

func (h *History) hasVersion() bool { return h.latest.commitTS != 0 }

// findAttempt returns the version or the rollback record of the attempt startTS, or zero.
func (h *History) findAttempt(startTS keyspace.Timestamp) (found decision, isFound bool) {
	found = h.latest
	for i := 0; found.startTS != startTS && i < len(h.earlier); i++ {
		found = h.earlier[i]
	}
	if found.startTS != startTS {
		return decision{}, false
	}
	return found, true
}

// findDecision returns the recorded outcome of the attempt startTS (S2). A fence
// stands for the rollback of every attempt.
func (h *History) findDecision(startTS keyspace.Timestamp) (reply kv.Reply, isDecided bool) {
	found, isFound := h.findAttempt(startTS)
	if found.commitTS != 0 {
		return kv.Reply{Status: kv.StatusCommitted, CommitTS: found.commitTS}, true
	}
	return kv.Reply{Status: kv.StatusRolledBack}, isFound || h.isFenced
}

// inspect returns the key's latest version or its fence.
func (h *History) inspect() kv.Reply {
	switch {
	case h.isFenced:
		return kv.Reply{Status: kv.StatusFenced, Value: h.value}
	case h.hasVersion():
		return kv.Reply{Status: kv.StatusExists, CommitTS: h.latest.commitTS, Value: h.value}
	}
	return kv.Reply{Status: kv.StatusNotFound}
}
