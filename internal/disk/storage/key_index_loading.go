package storage

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// loadBufferSize is what the key lists of all runs of one store are read into.
const loadBufferSize = 16 << 20

var errLoadStopped = errors.New("loading of the key index has stopped")

// markUnloaded makes the index say that it lacks the keys of view's runs.
func (x *keyIndex) markUnloaded(view *runView) {
	unloaded := &keyChunk{firstCovered: view.nextSource}
	for _, run := range view.runs {
		start := max(run.partitions[0].firstPosition, run.keys.Start)
		end := min(run.slots[len(run.slots)-1].lastPosition+1, run.keys.End)
		for position := start; position < end; position = getChunkRange(position).End {
			if x.getChunk(position) == nil {
				x.updateChunk(position, func(*keyChunk) *keyChunk { return unloaded })
			}
		}
	}
	x.isIncomplete.Store(true)
}

// openIndex makes runs the store's first view, and starts to index them. The caller holds s.mutex.
func (s *runStore) openIndex(state []byte, runs []*run) {
	s.index, s.nextSource = s.engine.inheritKeyIndex(s.path, runs)
	isInherited := s.index != nil
	if !isInherited {
		s.index, s.nextSource = s.engine.cache.newKeyIndex(), sourceID(len(runs))
		for source, run := range runs {
			run.sources = sourceRange{sourceID(source), sourceID(source)}
		}
	}
	s.view = newRunView(nil, s.engine)
	s.replaceView(state, runs)
	switch size, _ := sumRunSizes(runs); {
	case isInherited:
	case size > s.engine.tuning.maxInlineLoadSize:
		s.index.markUnloaded(s.view)
	default:
		// Unlike a load, this visits only the chunks that have keys.
		for index := 0; index < len(runs) && s.err == nil; index++ {
			s.err = s.index.addRun(runs[index], s.view)
		}
		return
	}
	if s.index.isIncomplete.Load() {
		s.index.isLoading.Store(true)
		s.startIndexLoad()
	}
}

// loadChunks adds the keys that chunks lack while the budget has room. oldest is the store's oldest view
// that is in use: every later view can resolve its sources. It returns errLoadStopped once isStopped does.
func (x *keyIndex) loadChunks(oldest *runView, isStopped func() bool) error {
	update, readers := indexUpdate{levelMerger: levelMerger{view: oldest}}, make([]keyReader, len(oldest.runs))
	for index, run := range oldest.runs {
		readers[index] = keyReader{run: run, readSize: min(loadBufferSize/len(readers), keyListReadSize)}
	}
	x.isIncomplete.Store(false)
	for start, chunk := range x.iterateChunks() {
		if chunk.firstCovered == 0 || chunk == droppedChunk {
			continue
		}
		if isStopped() {
			return errLoadStopped
		}
		if chunk.firstCovered > oldest.nextSource || x.getAvailableBytes() <= 0 {
			x.isIncomplete.Store(true)
			continue
		}
		runCount := sort.Search(len(readers), func(index int) bool { return oldest.firstSources[index] >= chunk.firstCovered })
		if err := update.readEntries(readers[:runCount], getChunkRange(start)); err != nil {
			return err
		}
		x.updateChunk(start, func(former *keyChunk) *keyChunk {
			if former.firstCovered != chunk.firstCovered {
				return former // An eviction has come between.
			}
			next := *former
			next.base, next.firstCovered = update.addEntries(former.base, &update.added), 0
			return &next
		})
		x.cache.trimKeyIndexes()
	}
	return nil
}

// startIndexLoad completes the key index, in the background unless that is quick. The caller holds s.mutex.
func (s *runStore) startIndexLoad() {
	oldest := s.retainOldestView()
	if size, _ := sumRunSizes(oldest.runs); size <= s.engine.tuning.maxInlineLoadSize || s.engine.IsSynchronous {
		s.finishIndexLoad(oldest, s.index.loadChunks(oldest, func() bool { return false }))
		return
	}
	s.isLoadingIndex = true
	s.engine.indexLoaders.Go(func() {
		var err error
		select {
		case s.engine.indexLoadSlots <- struct{}{}:
			err = s.index.loadChunks(oldest, s.isClosed)
			<-s.engine.indexLoadSlots
		case <-s.closed:
			err = errLoadStopped
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.finishIndexLoad(oldest, err)
	})
}

func (s *runStore) finishIndexLoad(oldest *runView, err error) {
	oldest.Release()
	s.err, s.isLoadingIndex = cmp.Or(s.err, err), false
	s.index.isLoading.Store(false)
	s.workFinished.Broadcast()
}

// reloadIndex restores evicted keys once there is room for many. The caller holds s.mutex.
func (s *runStore) reloadIndex() {
	if s.index.isIncomplete.Load() && !s.isLoadingIndex && s.index.getAvailableBytes() > s.engine.cache.getKeyIndexLimit()/8 {
		s.startIndexLoad()
	}
}

// inheritedIndex carries the chunks of a store to its clone, which thus needs no loading.
type inheritedIndex struct {
	parent     *runStore
	runs       []*run
	nextSource sourceID
	chunks     map[keyspace.Position]*keyChunk
}

// bequeathIndex keeps the chunks within keys for the clone in directory, which has runs, until
// that opens, or the store is cloned again or closed. The caller holds s.mutex.
func (s *runStore) bequeathIndex(directory string, keys keyspace.Range, runs []*run) {
	inherited := &inheritedIndex{s, runs, s.nextSource, map[keyspace.Position]*keyChunk{}}
	for start, chunk := range s.index.iterateChunks() {
		if keys.Overlaps(getChunkRange(start)) {
			inherited.chunks[start] = chunk
		}
	}
	s.discardInheritedIndex()
	s.engine.inheritedIndexes.Store(directory, inherited)
}

func (s *runStore) discardInheritedIndex() {
	s.engine.inheritedIndexes.Range(func(directory, inherited any) bool {
		if inherited.(*inheritedIndex).parent == s {
			s.engine.inheritedIndexes.CompareAndDelete(directory, inherited)
		}
		return true
	})
}

// inheritKeyIndex returns the index of a clone and numbers its runs, or returns nil unless runs are still the cloned ones.
func (e *runEngine) inheritKeyIndex(directory string, runs []*run) (index *keyIndex, nextSource sourceID) {
	value, _ := e.inheritedIndexes.LoadAndDelete(directory)
	inherited, exists := value.(*inheritedIndex)
	if !exists || !slices.EqualFunc(getRunRecords(inherited.runs), getRunRecords(runs), func(a, b runRecord) bool {
		return a.keys == b.keys && slices.Equal(a.segments, b.segments)
	}) {
		return nil, 0
	}
	index = e.cache.newKeyIndex()
	for runIndex, run := range runs {
		run.sources = inherited.runs[runIndex].sources
	}
	for start, chunk := range inherited.chunks {
		index.updateChunk(start, func(*keyChunk) *keyChunk { return chunk })
		if chunk.firstCovered > 0 {
			index.isIncomplete.Store(true)
		}
	}
	return index, inherited.nextSource
}
