package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

// tunePebble lets benchmarks change the options.
var tunePebble = func(*pebble.Options) {}

// A Pebble key is the cell's key and a zero byte, which form the prefix, then
// the inverted version and the byte versionSuffixSize.
const versionSuffixSize = 9

var pebbleStateKey = []byte("\xffstate\x00")

func appendPebblePrefix(buffer, key []byte) []byte { return append(append(buffer, key...), 0) }

func appendPebbleKey(buffer []byte, cell Cell) []byte {
	return append(binary.BigEndian.AppendUint64(appendPebblePrefix(buffer, cell.Key), ^cell.Version), versionSuffixSize)
}

func splitPebbleKey(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return len(key) - int(key[len(key)-1])
}

var pebbleComparer = &pebble.Comparer{
	Name:                 "jorvik.cells.v1",
	Split:                splitPebbleKey,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
	Equal:                bytes.Equal,
	AbbreviatedKey: func(key []byte) uint64 {
		return pebble.DefaultComparer.AbbreviatedKey(key[:splitPebbleKey(key)])
	},
	Separator: func(buffer, a, _ []byte) []byte { return append(buffer, a...) },
	Successor: func(buffer, a []byte) []byte {
		if len(a) == 0 {
			return append(buffer, 0)
		}
		return append(buffer, a...)
	},
	ImmediateSuccessor: appendPebblePrefix,
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, values ...any)  { l.Debug(fmt.Sprintf(format, values...)) }
func (l pebbleLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
func (l pebbleLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

type pebbleEngine struct {
	Config
	cache       *pebble.Cache
	directories *directoryManager
	// openStores holds a channel per directory, closed when its database is.
	openStores sync.Map
}

func newPebbleEngine(config Config) Engine {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	if config.CacheBytes == 0 {
		config.CacheBytes = 256 << 20
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	removeTemporary := func(path string) { _ = config.FS.RemoveAll(path) }
	return &pebbleEngine{Config: config, cache: pebble.NewCache(config.CacheBytes), directories: newDirectoryManager(config.FS, removeTemporary)}
}

func (e *pebbleEngine) openDatabase(directory string) (*pebbleStore, error) {
	options := &pebble.Options{
		FS: e.FS, Cache: e.cache, Comparer: pebbleComparer, Logger: pebbleLogger{e.Logger},
		FormatMajorVersion: pebble.FormatNewest, DisableWAL: true, MemTableSize: 256 << 10,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, LBaseMaxBytes: 1 << 30,
		TargetByteDeletionRate: 256 << 20,
	}
	// An ingest that is queued behind a memtable is not durable without a WAL.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.FileCacheShards = 1
	options.Experimental.ReadSamplingMultiplier = -1
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 16 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	tunePebble(options)
	options.EnsureDefaults()
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	store := &pebbleStore{engine: e, directory: directory, database: database, options: options, closed: make(chan struct{})}
	store.referenceCount.Store(1)
	return store, nil
}

func (e *pebbleEngine) waitUntilClosed(directory string) {
	if closed, isOpen := e.openStores.LoadAndDelete(directory); isOpen {
		<-closed.(chan struct{})
	}
}

func (e *pebbleEngine) Open(directory string) (Store, error) {
	e.waitUntilClosed(directory)
	exists, err := e.directories.recoverDirectory(directory)
	if err == nil && !exists {
		err = e.directories.buildDirectory(directory, func(temporary string) error {
			store, err := e.openDatabase(temporary)
			if err != nil {
				return err
			}
			return store.database.Close()
		})
	}
	if err != nil {
		return nil, err
	}
	store, err := e.openDatabase(directory)
	if err != nil {
		return nil, err
	}
	e.openStores.Store(directory, store.closed)
	store.size.Store(int64(store.database.Metrics().DiskSpaceUsage()))
	return store, nil
}

func (e *pebbleEngine) Import(directory string) (Importer, error) {
	temporary, err := e.directories.createTemporary(directory)
	if err != nil {
		return nil, err
	}
	store, err := e.openDatabase(temporary)
	if err != nil {
		return nil, err
	}
	importer := &pebbleImporter{directory: directory, batch: ingestBatch{store: store}}
	importer.addCell = importer.batch.addCell
	return importer, nil
}

func (e *pebbleEngine) Destroy(directory string) error {
	e.waitUntilClosed(directory)
	return e.directories.destroyDirectory(directory)
}

func (e *pebbleEngine) Close() error {
	e.cache.Unref()
	return nil
}

type pebbleImporter struct {
	streamDecoder
	directory string
	batch     ingestBatch
	isDone    bool
}

func (i *pebbleImporter) Commit() error {
	store := i.batch.store
	state, err := i.finishStream()
	if err == nil {
		err = i.batch.ingestFiles(state)
	}
	if err != nil {
		i.Abort()
		return err
	}
	i.isDone = true
	if err := store.database.Close(); err != nil {
		return err
	}
	store.engine.waitUntilClosed(i.directory)
	return store.engine.directories.replaceDirectory(i.directory, store.directory)
}

func (i *pebbleImporter) Abort() {
	if store := i.batch.store; !i.isDone {
		i.isDone = true
		_ = errors.Join(i.batch.closeFile(), store.database.Close())
		store.engine.directories.removeTemporary(store.directory)
	}
}

// ingestBatch writes the sstables of one atomic ingest.
type ingestBatch struct {
	store        *pebbleStore
	paths        []string
	writer       *sstable.Writer
	key          []byte
	lastPosition keyspace.Position
}

func (b *ingestBatch) closeFile() error {
	writer := b.writer
	if b.writer = nil; writer == nil {
		return nil
	}
	return writer.Close()
}

func (b *ingestBatch) startFile() error {
	if err := b.closeFile(); err != nil {
		return err
	}
	fileSystem := b.store.engine.FS
	path := fileSystem.PathJoin(b.store.directory, fmt.Sprintf("ingest-%d", len(b.paths)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b.paths = append(b.paths, path)
	options := b.store.options.MakeWriterOptions(0, b.store.database.TableFormat())
	b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// addCell cuts files at fixed positions, so that compactions stay narrow.
func (b *ingestBatch) addCell(cell Cell) error {
	position := keyspace.GetPosition(cell.Key)
	if b.writer == nil || (position>>26 != b.lastPosition>>26 && b.writer.Raw().EstimatedSize() > 256<<10) {
		if err := b.startFile(); err != nil {
			return err
		}
	}
	b.lastPosition, b.key = position, appendPebbleKey(b.key[:0], cell)
	return b.writer.Set(b.key, cell.Value)
}

func (b *ingestBatch) ingestFiles(state []byte) error {
	if err := b.startFile(); err != nil {
		return err
	}
	if err := errors.Join(b.writer.Set(pebbleStateKey, state), b.closeFile()); err != nil {
		return err
	}
	return b.store.database.Ingest(context.Background(), b.paths)
}

type pebbleStore struct {
	engine         *pebbleEngine
	directory      string
	database       *pebble.DB
	options        *pebble.Options
	size           atomic.Int64
	referenceCount atomic.Int64
	closed         chan struct{}

	filterVersion uint64
	isCollecting  atomic.Bool
}

func (s *pebbleStore) Commit(checkpoint Checkpoint) (View, error) {
	batch := ingestBatch{store: s}
	if err := addCells(checkpoint.Cells, batch.addCell); err != nil {
		return nil, errors.Join(err, batch.closeFile())
	}
	if err := batch.ingestFiles(checkpoint.State); err != nil {
		return nil, err
	}
	if checkpoint.NewFilter != nil && checkpoint.FilterVersion > s.filterVersion && s.isCollecting.CompareAndSwap(false, true) {
		s.filterVersion = checkpoint.FilterVersion
		go s.collectGarbage(s.createView(), checkpoint.NewFilter())
	}
	return s.createView(), nil
}

// collectGarbage deletes the rejected cells one by one: Pebble has no compaction
// filter. A deletion that fails or is lost in a crash only leaves garbage.
func (s *pebbleStore) collectGarbage(view View, keep Filter) {
	defer s.isCollecting.Store(false)
	defer view.Release()
	var key []byte
	_ = view.Scan(allPositions.Start.Key(), allPositions.End.Key(), func(cell Cell) bool {
		key = appendPebbleKey(key[:0], cell)
		return keep(cell) || s.database.Delete(key, pebble.NoSync) == nil
	})
}

func (s *pebbleStore) createView() View {
	s.size.Store(int64(s.database.Metrics().DiskSpaceUsage()))
	s.referenceCount.Add(1)
	view := &pebbleView{store: s, snapshot: s.database.NewSnapshot()}
	view.Retain()
	return view
}

func (s *pebbleStore) Load() ([]byte, View, error) {
	value, closer, err := s.database.Get(pebbleStateKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, s.createView(), nil
	} else if err != nil {
		return nil, nil, err
	}
	return append([]byte(nil), value...), s.createView(), closer.Close()
}

func (s *pebbleStore) Clone(directory string, keys keyspace.Range, state []byte) error {
	fileSystem := s.engine.FS
	return s.engine.directories.buildDirectory(directory, func(temporary string) error {
		if err := errors.Join(fileSystem.Remove(temporary), s.database.Checkpoint(temporary)); err != nil {
			return err
		}
		clone, err := s.engine.openDatabase(temporary)
		if err != nil {
			return err
		}
		return errors.Join(clone.ingestRestriction(keys, state), clone.database.Close())
	})
}

// ingestRestriction uses range tombstones: an excise would also change open views.
func (s *pebbleStore) ingestRestriction(keys keyspace.Range, state []byte) error {
	batch := ingestBatch{store: s}
	for _, outside := range []keyspace.Range{{End: keys.Start}, {Start: keys.End, End: allPositions.End}} {
		if outside.Start >= outside.End {
			continue
		}
		if err := batch.startFile(); err != nil {
			return err
		}
		if err := batch.writer.DeleteRange(appendPebblePrefix(nil, outside.Start.Key()), appendPebblePrefix(nil, outside.End.Key())); err != nil {
			return err
		}
	}
	return batch.ingestFiles(state)
}

func (s *pebbleStore) Restrict(keys keyspace.Range, state []byte) (View, error) {
	if err := s.ingestRestriction(keys, state); err != nil {
		return nil, err
	}
	return s.createView(), nil
}

func (s *pebbleStore) Export() (io.ReadCloser, error) {
	state, view, err := s.Load()
	if err != nil {
		return nil, err
	}
	return newExportReader(state, view), nil
}

func (s *pebbleStore) Size() int64 { return s.size.Load() }

func (s *pebbleStore) Close() error {
	if s.referenceCount.Add(-1) > 0 {
		return nil
	}
	defer close(s.closed)
	return s.database.Close()
}

type pebbleView struct {
	store          *pebbleStore
	snapshot       *pebble.Snapshot
	referenceCount atomic.Int64
}

func (v *pebbleView) Retain() { v.referenceCount.Add(1) }

func (v *pebbleView) Release() {
	if v.referenceCount.Add(-1) == 0 {
		go func() { _ = errors.Join(v.snapshot.Close(), v.store.Close()) }()
	}
}

// visitCells visits cells from the iterator's position on.
func visitCells(iterator *pebble.Iterator, isValid bool, visit func(Cell) bool) error {
	for ; isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		key := iterator.Key()
		split := len(key) - versionSuffixSize
		if !visit(Cell{Key: key[:split-1], Version: ^binary.BigEndian.Uint64(key[split:]), Value: value}) {
			break
		}
	}
	return iterator.Error()
}

func (v *pebbleView) Lookup(keys [][]byte, visit func(int, Cell) bool) error {
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	order := make([]int, len(keys))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	var prefix []byte
	for _, keyIndex := range order {
		prefix = appendPebblePrefix(prefix[:0], keys[keyIndex])
		if err = visitCells(iterator, iterator.SeekPrefixGE(prefix), func(cell Cell) bool { return visit(keyIndex, cell) }); err != nil {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

func (v *pebbleView) Scan(start, end []byte, visit func(Cell) bool) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	upperBound := appendPebblePrefix(nil, end)
	if bytes.Compare(upperBound, pebbleStateKey) > 0 {
		upperBound = pebbleStateKey
	}
	iterator, err := v.snapshot.NewIter(&pebble.IterOptions{LowerBound: appendPebblePrefix(nil, start), UpperBound: upperBound})
	if err != nil {
		return err
	}
	return errors.Join(visitCells(iterator, iterator.First(), visit), iterator.Close())
}
