package storage

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/prefetch"
)

// candidate is a run that probably holds a key, at versions up to versionBound.
type candidate struct {
	run          *run
	runIndex     int
	versionBound uint64
}

func (v *runView) IsReady() bool { return !v.index.isLoading.Load() }

// HashedKey holds the arguments of View.MayContain.
type HashedKey struct {
	Position keyspace.Position
	Hash     uint64
}

func (v *runView) PrefetchKeys(keys []HashedKey) {
	// Each pass reads what the one before has prefetched.
	for _, key := range keys {
		prefetch.Object(v.index.getChunk(key.Position))
	}
	for _, prefetchLevel := range [...]func(*keyLevel, uint32){(*keyLevel).prefetchBounds, (*keyLevel).prefetchEntries} {
		for _, key := range keys {
			if chunk := v.index.getChunk(key.Position); chunk != nil {
				identity := getIdentity(key.Position, getFingerprint(key.Hash))
				prefetchLevel(&chunk.base, identity)
				prefetchLevel(&chunk.recent, identity)
			}
		}
	}
}

func (v *runView) MayContain(position keyspace.Position, hash uint64) bool {
	chunk, identity := v.index.getChunk(position), getIdentity(position, getFingerprint(hash))
	if chunk == nil {
		return false
	}
	return len(chunk.recent.findEntries(identity, 0)) > 0 || len(chunk.base.findEntries(identity, 0)) > 0 ||
		len(v.runs) > 0 && v.firstSources[0] < chunk.firstCovered
}

// findCandidates reuses buffer for the runs that may hold a key at position with identity, apart from
// its lowest ignoredBits. They are the newest first, and each occurs once, with its highest bound.
func (v *runView) findCandidates(buffer []candidate, position keyspace.Position, identity uint32, ignoredBits uint8) []candidate {
	candidates, chunk := buffer[:0], v.index.getChunk(position)
	if chunk == nil {
		return candidates
	}
	for index := 0; index < len(v.runs) && v.firstSources[index] < chunk.firstCovered; index++ {
		if run := v.runs[index]; run.keys.Contains(position) {
			candidates = append(candidates, candidate{run, index, run.versionBounds[1]})
		}
	}
	runIndex := -1
	for _, level := range [...]*keyLevel{&chunk.base, &chunk.recent} {
		for _, entry := range level.findEntries(identity, ignoredBits) {
			sourceClass := level.getSourceOf(entry)
			source := sourceClass.getSource()
			// The pieces of an unfinished merge share sources with each other and with its inputs.
			runIndex = v.findLastRun(source, runIndex+1)
			for index := runIndex; index >= 0 && v.lastSources[index] >= source; index-- {
				if run := v.runs[index]; run.sources.last >= source && run.keys.Contains(position) {
					candidates = append(candidates, candidate{run, index, run.versionBounds[sourceClass&1]})
				}
			}
		}
	}
	if len(candidates) < 2 {
		return candidates
	}
	slices.Reverse(candidates) // The entries mostly ascend.
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.runIndex, a.runIndex), cmp.Compare(b.versionBound, a.versionBound))
	})
	return slices.CompactFunc(candidates, func(a, b candidate) bool { return a.run == b.run })
}

// findLastRun returns the index of the last run whose first source is at most source, or -1. It tries prediction first.
func (v *runView) findLastRun(source sourceID, prediction int) int {
	if sources := v.firstSources[min(prediction, len(v.firstSources)):]; len(sources) > 1 && sources[0] <= source && source < sources[1] {
		return prediction
	}
	index, _ := slices.BinarySearch(v.firstSources, source+1)
	return index - 1
}

// getCanonicalSource returns the lowest source that this view and every later one resolve to all runs that hold source.
func (v *runView) getCanonicalSource(source sourceClass) sourceClass {
	if index := v.findLastRun(source.getSource(), 0); index >= 0 && source.getSource() < v.nextSource {
		return newSourceClass(v.firstSources[index], int(source&1))
	}
	return source
}

// entriesPerSeek is about how many index entries cost as much as one seek in a run. A position has an entry for each of its keys.
const entriesPerSeek = 256

// selectRuns returns the runs that may hold a key in [start, end). It leaves some out only if those keys have one position.
func (v *runView) selectRuns(start, end []byte) []*run {
	if !isOnePosition(start, end) {
		return v.runs
	}
	position := keyspace.GetPosition(start)
	identity := getIdentity(position, 0)
	if chunk := v.index.getChunk(position); chunk != nil &&
		len(chunk.base.findEntries(identity, fingerprintBits))+len(chunk.recent.findEntries(identity, fingerprintBits)) > entriesPerSeek*len(v.runs) {
		return slices.DeleteFunc(slices.Clone(v.runs), func(next *run) bool { return !next.keys.Contains(position) })
	}
	var runs []*run
	for _, next := range v.findCandidates(nil, position, identity, fingerprintBits) {
		runs = append(runs, next.run)
	}
	return runs
}

func isOnePosition(start, end []byte) bool {
	if len(start) < keyspace.PrefixSize || len(end) < keyspace.PrefixSize {
		return false
	}
	position, endPosition := keyspace.GetPosition(start), keyspace.GetPosition(end)
	return endPosition == position || endPosition == position+1 && len(end) == keyspace.PrefixSize
}

func (v *runView) attachIndex(index *keyIndex, nextSource sourceID) {
	v.index, v.nextSource = index, nextSource
	var last sourceID
	for _, run := range v.runs {
		last = max(last, run.sources.last)
		v.firstSources, v.lastSources = append(v.firstSources, run.sources.first), append(v.lastSources, last)
	}
}
