package storage

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// candidate is a run that probably holds a key, at versions up to versionBound.
type candidate struct {
	run          *run
	versionBound uint64
}

func (v *runView) IsReady() bool { return !v.index.isLoading.Load() }

func (v *runView) PrefetchKey(position keyspace.Position, hash uint64) {
	v.index.getChunk(position).prefetchEntries(getIdentity(position, getFingerprint(hash)))
}

// prefetchEntries reads the bounds of two buckets. Those take a fiftieth of the index, so they are often cached.
func (c *keyChunk) prefetchEntries(identity uint32) {
	if c != nil {
		c.base.prefetchEntries(identity)
		c.recent.prefetchEntries(identity)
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

// appendCandidates appends the runs that may hold a key at position with identity, apart from
// its lowest ignoredBits. They mostly ascend, and a run may occur more than once.
func (v *runView) appendCandidates(candidates []candidate, position keyspace.Position, identity uint32, ignoredBits uint8) []candidate {
	chunk := v.index.getChunk(position)
	if chunk == nil {
		return candidates
	}
	for index := 0; index < len(v.runs) && v.firstSources[index] < chunk.firstCovered; index++ {
		if run := v.runs[index]; run.keys.Contains(position) {
			candidates = append(candidates, candidate{run, run.versionBounds[1]})
		}
	}
	runIndex := 0
	for _, level := range [...]*keyLevel{&chunk.base, &chunk.recent} {
		for _, entry := range level.findEntries(identity, ignoredBits) {
			source := level.getSourceOf(entry)
			if source.getSource() >= v.nextSource {
				continue
			}
			// The runs of an unfinished merge divide its sources by position.
			runIndex = v.findLastRun(source.getSource(), runIndex+1)
			for runIndex >= 0 && !v.runs[runIndex].keys.Contains(position) {
				runIndex--
			}
			if runIndex < 0 {
				continue
			}
			next := candidate{v.runs[runIndex], v.runs[runIndex].versionBounds[source&1]}
			if last := len(candidates) - 1; last >= 0 && candidates[last].run == next.run {
				candidates[last].versionBound = max(candidates[last].versionBound, next.versionBound)
			} else {
				candidates = append(candidates, next)
			}
		}
	}
	return candidates
}

// findLastRun returns the index of the last run whose firstSource is at most source, or -1. It tries prediction first.
func (v *runView) findLastRun(source sourceID, prediction int) int {
	if sources := v.firstSources[min(prediction, len(v.firstSources)):]; len(sources) > 1 && sources[0] <= source && source < sources[1] {
		return prediction
	}
	index, _ := slices.BinarySearch(v.firstSources, source+1)
	return index - 1
}

// getCanonicalSource returns the lowest source that this view and every later one resolve like source.
func (v *runView) getCanonicalSource(source sourceClass) sourceClass {
	if index := v.findLastRun(source.getSource(), 0); index >= 0 && source.getSource() < v.nextSource {
		return newSourceClass(v.firstSources[index], int(source&1))
	}
	return source
}

// selectRuns returns the runs that may hold a key in [start, end). It leaves some out only if those keys have one position.
func (v *runView) selectRuns(start, end []byte) []*run {
	if len(start) < keyspace.PrefixSize || len(end) < keyspace.PrefixSize {
		return v.runs
	}
	position := keyspace.GetPosition(start)
	if endPosition := keyspace.GetPosition(end); endPosition != position && (endPosition != position+1 || len(end) > keyspace.PrefixSize) {
		return v.runs
	}
	var runs []*run
	for _, next := range v.appendCandidates(nil, position, getIdentity(position, 0), fingerprintBits) {
		if !slices.Contains(runs, next.run) {
			runs = append(runs, next.run)
		}
	}
	return runs
}

func listFirstSources(runs []*run) []sourceID {
	sources := make([]sourceID, len(runs))
	for index, run := range runs {
		sources[index] = run.firstSource
	}
	return sources
}
