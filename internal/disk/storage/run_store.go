package storage

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/priority"
)

const typicalBlockSize = 1 << 10

var errStoreClosed = errors.New("store is closed")

// runStore is one open store. Its caller and the merge workers change it.
type runStore struct {
	segmentDirectory
	owner              Owner
	size, replacedSize atomic.Int64
	// generation changes when running merges must be abandoned.
	generation atomic.Uint64
	index      *keyIndex
	closed     chan struct{}

	// mutex guards the fields below, and is held while the manifest is written.
	mutex sync.Mutex
	state []byte
	view  *runView
	// formerViews holds the earlier views that may be in use, oldest first.
	formerViews    []*runView
	nextSource     sourceID
	isLoadingIndex bool
	// err refuses all further changes: the store is closed, corrupt or unreadable,
	// or it is unknown which manifest is durable.
	err error
	// hasOwner is false while the manifest has format version 1. Such a store may be
	// misplaced, so no merge gives it an owner before the caller has changed it.
	hasOwner bool
	// unlistedFiles were in the directory at Open, and not in its manifest. A crash left them, or the manifest is an old
	// copy, which only the caller can tell. So they stay, and no merge runs, until the caller changes the store.
	unlistedFiles []string
	newFilter     func() Filter
	filterVersion uint64
	// mayHoldGarbage is set by a new filter or a split, and cleared by an estimate.
	mayHoldGarbage bool
	// hasCostlyLookups is set if, for lack of memory, lookups have read more than the last checkpoint wrote.
	hasCostlyLookups bool
	// mergingRuns holds the runs that each class is working on.
	mergingRuns [mergeClassCount][]*run
	// workFinished is signaled after each merge, and when the key index has been loaded.
	workFinished sync.Cond
	// After a failed merge, none starts for mergeDelay checkpoints. mergeBackoff is
	// the delay that the last of consecutive failures set.
	mergeDelay, mergeBackoff int
	hasDeferredMerge         bool
}

func openStore(engine *runEngine, path string, owner Owner) (Store, error) {
	stored, err := readManifest(engine.FS, path, owner)
	if err != nil {
		return nil, err
	}
	store := &runStore{segmentDirectory: segmentDirectory{engine: engine, path: path}, owner: owner, hasOwner: stored.owner != nil, mayHoldGarbage: true}
	store.workFinished.L, store.closed = &store.mutex, make(chan struct{})
	runs, err := store.openRuns(stored.runs)
	if err != nil {
		for _, run := range runs {
			run.closeSegments()
		}
		return nil, err
	}
	if err := store.start(stored.state, runs); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// start takes ownership of runs, and starts to index and to merge them.
func (s *runStore) start(state []byte, runs []*run) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openIndex(state, runs)
	err := s.err
	s.scheduleMerges()
	return err
}

// openRuns opens the manifest's runs, and finds the files beside them.
func (s *runStore) openRuns(records []runRecord) (runs []*run, err error) {
	isListed := map[string]bool{manifestName: true}
	for _, record := range records {
		run, err := openRun(&s.segmentDirectory, record)
		if err != nil {
			return runs, err
		}
		runs = appendRun(runs, run)
		for _, segment := range record.segments {
			isListed[getSegmentName(segment.number)] = true
			s.lastNumber.Store(max(s.lastNumber.Load(), segment.number))
		}
	}
	names, err := listDirectory(s.engine.FS, s.path)
	for _, name := range names {
		if !isListed[name] && isStoreFile(name) {
			s.unlistedFiles = append(s.unlistedFiles, s.engine.FS.PathJoin(s.path, name))
		}
	}
	return runs, classifyReadError(s.path, err)
}

// removeUnlistedFiles precedes each change by the caller, which may reuse their names.
func (s *runStore) removeUnlistedFiles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unlistedFiles) == 0 || s.err != nil {
		return
	}
	for _, path := range s.unlistedFiles {
		s.engine.reclaimer.removeFile(path)
	}
	s.unlistedFiles = nil
	s.scheduleMerges()
}

func (s *runStore) Commit(checkpoint Checkpoint) (view View, err error) {
	if s.engine.IsSynchronous || checkpoint.CellCount < minLowPriorityCellCount {
		return s.writeCheckpoint(checkpoint)
	}
	priority.RunLow(func() { view, err = s.writeCheckpoint(checkpoint) })
	return view, err
}

// minLowPriorityCellCount takes a few milliseconds, and so is worth a thread.
const minLowPriorityCellCount = 10_000

func (s *runStore) writeCheckpoint(checkpoint Checkpoint) (View, error) {
	s.removeUnlistedFiles()
	if err := s.waitForMergeBacklog(); err != nil {
		return nil, err
	}
	options := writeOptions{mayEvictRetired: true, overlapsWriteback: true, afterWrite: func(byteCount float64) {
		checkpointBytes.Add(byteCount)
		s.engine.paceCheckpoint(byteCount, checkpoint.GetBacklog)
	}}
	written, err := writeRun(&s.segmentDirectory, options, func(writer *runWriter) error {
		return writer.addCells(checkpoint.Cells)
	})
	if err != nil {
		return nil, err
	}
	err = s.indexRun(written)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if written != nil {
		s.nextSource++
		s.hasCostlyLookups = s.index.unindexedRunCount.Swap(0)*typicalBlockSize > written.size
		if !s.engine.IsSynchronous {
			s.engine.peaks.recordCheckpoint(written.size)
		}
	}
	// After a failure the index has some of the run's keys, so the store must be reopened.
	s.err = cmp.Or(s.err, err)
	if err := s.installRuns(checkpoint.State, appendRun(s.view.runs, written)); err != nil {
		return nil, err
	}
	s.reloadIndex()
	if checkpoint.NewFilter != nil {
		s.mayHoldGarbage = s.mayHoldGarbage || s.newFilter == nil || checkpoint.FilterVersion > s.filterVersion
		s.newFilter, s.filterVersion = checkpoint.NewFilter, checkpoint.FilterVersion
	}
	s.mergeDelay = max(s.mergeDelay-1, 0)
	return s.finishChange(), nil
}

// indexRun makes a checkpoint's run, which may be nil, the next source of the key index.
func (s *runStore) indexRun(written *run) error {
	if written == nil {
		return nil
	}
	s.mutex.Lock()
	oldest := s.retainOldestView()
	written.sources = sourceRange{s.nextSource, s.nextSource}
	s.mutex.Unlock()
	defer oldest.Release()
	return s.index.addRun(written, oldest)
}

// retainOldestView returns the oldest view that is in use. The caller holds s.mutex.
func (s *runStore) retainOldestView() *runView {
	for _, view := range s.formerViews {
		if view.tryRetain() {
			return view
		}
	}
	s.view.Retain()
	return s.view
}

func (s *runStore) Restrict(keys keyspace.Range, state []byte) (View, error) {
	s.removeUnlistedFiles()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.generation.Add(1)
	s.mayHoldGarbage = true
	if err := s.installRuns(state, restrictRuns(s.view.runs, keys)); err != nil {
		return nil, err
	}
	s.index.dropChunksOutside(keys)
	return s.finishChange(), nil
}

// finishChange starts the merges that a change made due, and returns a view for the caller.
func (s *runStore) finishChange() View {
	s.scheduleMerges()
	s.replacedSize.Store(0)
	s.view.Retain()
	return s.view
}

func (s *runStore) GetReplacedSize() int64 { return s.replacedSize.Load() }

// installRuns durably replaces the store's contents, and takes ownership of the
// new segments in runs.
func (s *runStore) installRuns(state []byte, runs []*run) error {
	if s.err == nil {
		s.err = s.engine.writeManifest(s.path, manifest{&s.owner, state, getRunRecords(runs)})
	}
	if s.err != nil {
		// Either manifest may survive a crash, so no file is deleted.
		newRunView(runs, s.engine).Release()
		return s.err
	}
	s.hasOwner = true
	s.removeUnlistedSegments(s.view.runs, runs)
	s.replaceView(state, runs)
	return nil
}

// removeUnlistedSegments unlinks the files of runs that listed lacks. Older views still read the open files.
func (s *runStore) removeUnlistedSegments(runs, listed []*run) {
	isListed := map[uint64]bool{}
	for segment := range iterateSegments(listed) {
		isListed[segment.number] = true
	}
	for segment := range iterateSegments(runs) {
		if !isListed[segment.number] {
			s.replacedSize.Add(segment.size)
			s.engine.reclaimer.removeFile(s.getSegmentPath(segment.number))
		}
	}
}

func (s *runStore) replaceView(state []byte, runs []*run) {
	previous := s.view
	s.state, s.view = append([]byte(nil), state...), newRunView(runs, s.engine)
	s.view.attachIndex(s.index, s.nextSource)
	size, _ := sumRunSizes(runs)
	s.size.Store(size + int64(len(state)))
	runCount.Add(float64(len(runs) - len(previous.runs)))
	previous.Release()
	s.formerViews = slices.DeleteFunc(append(s.formerViews, previous), func(view *runView) bool {
		return view.referenceCount.Load() == 0
	})
}

func (s *runStore) Load() ([]byte, View, error) {
	s.replacedSize.Store(0) // A merge that ends before the next line only causes one more Load.
	return s.retainView()
}

// retainView is Load for a reader that does not replace the caller's view.
func (s *runStore) retainView() ([]byte, View, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return nil, nil, s.err
	}
	s.view.Retain()
	return append([]byte(nil), s.state...), s.view, nil
}

func (s *runStore) Clone(directory string, owner Owner, keys keyspace.Range, state []byte) error {
	// The mutex keeps a merge from unlinking the segments meanwhile.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	fileSystem, runs := s.engine.FS, restrictRuns(s.view.runs, keys)
	s.bequeathIndex(directory, keys, runs)
	return s.engine.buildDirectory(directory, func(temporary string) error {
		for segment := range iterateSegments(runs) {
			source, target := s.getSegmentPath(segment.number), fileSystem.PathJoin(temporary, getSegmentName(segment.number))
			if err := s.engine.retryWhileFull(temporary, func() error { return fileSystem.Link(source, target) }); err != nil {
				return classifyLinkError(source, err)
			}
		}
		return s.engine.writeManifest(temporary, manifest{&owner, state, getRunRecords(runs)})
	})
}

func (s *runStore) Export() (io.ReadCloser, error) {
	state, view, err := s.retainView()
	if err != nil {
		return nil, err
	}
	return newExportReader(view, generateFrames(state, view)), nil
}

// Size leaves out the cells that a split has hidden and no merge has dropped yet.
func (s *runStore) Size() int64 { return s.size.Load() }

// Close stops all changes to the directory. Views stay readable, even if the
// directory is then reopened, replaced or destroyed.
func (s *runStore) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed() {
		close(s.closed)
	}
	s.err = errStoreClosed
	s.generation.Add(1)
	s.scheduleMerges()
	for s.isMerging() || s.isLoadingIndex {
		s.workFinished.Wait()
	}
	s.replaceView(nil, nil)
	s.engine.peaks.removeStore(s)
	s.discardInheritedIndex()
	s.engine.cache.closeKeyIndex(s.index)
	return nil
}

func (s *runStore) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}
