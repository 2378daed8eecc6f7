package storage

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const memoryFileName = "checkpoint"

// NewMemoryEngine returns a deterministic engine for simulations and tests. It
// holds every cell in memory, rewrites one checksummed file per store at each
// Commit, applies the garbage filter at once, and starts no goroutine.
// It knows no ExpiryTime or ChangeTime, so its ScanAfter by those fields visits every cell.
func NewMemoryEngine(fileSystem vfs.FS) Engine {
	return &memoryEngine{newDirectoryManager(fileSystem, slog.New(slog.DiscardHandler), true)}
}

type memoryEngine struct {
	*directoryManager
}

func (e *memoryEngine) Open(directory string, owner Owner) (Store, error) {
	err := e.ensureDirectory(directory, func(temporary string) error {
		return e.writeStream(temporary, owner, encodeMemoryStore(nil, nil))
	})
	if err != nil {
		return nil, err
	}
	return e.readStore(directory, owner)
}

func (e *memoryEngine) readStore(directory string, owner Owner) (Store, error) {
	path := e.fs.PathJoin(directory, memoryFileName)
	contents, err := durable.ReadFile(e.fs, path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	reader := wire.NewReader(contents)
	actualOwner, stream := readOwner(&reader), reader.Rest()
	store := &memoryStore{engine: e, directory: directory, owner: owner}
	if store.state, store.cells, err = decodeMemoryStore(stream); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := checkOwner(path, actualOwner, owner); err != nil {
		return nil, err
	}
	store.size.Store(int64(len(stream)))
	return store, nil
}

// writeStream replaces a store's file, which holds its owner and its export stream.
func (e *memoryEngine) writeStream(directory string, owner Owner, stream []byte) error {
	return e.replaceFile(directory, memoryFileName, append(appendOwner(nil, owner), stream...))
}

func (e *memoryEngine) createStore(directory string, owner Owner, stream []byte) error {
	return e.buildDirectory(directory, func(temporary string) error { return e.writeStream(temporary, owner, stream) })
}

func (e *memoryEngine) Import(directory string, owner Owner) (Importer, error) {
	return &memoryImporter{engine: e, directory: directory, owner: owner}, nil
}

func (e *memoryEngine) Close() error { return nil }

func encodeMemoryStore(state []byte, cells memoryView) (contents []byte) {
	for frame, err := range generateFrames(state, cells) {
		if err != nil {
			panic(fmt.Sprintf("storage: scan of a memoryView failed: %v", err))
		}
		contents = append(contents, frame...)
	}
	return contents
}

func decodeMemoryStore(contents []byte) (state []byte, cells memoryView, err error) {
	decoder := streamDecoder{addCell: cells.appendCell}
	if _, err := decoder.Write(contents); err != nil {
		return nil, nil, err
	}
	state, err = decoder.finishStream()
	return state, cells, err
}

type memoryImporter struct {
	bytes.Buffer
	engine    *memoryEngine
	directory string
	owner     Owner
}

func (i *memoryImporter) Commit() error {
	if _, _, err := decodeMemoryStore(i.Bytes()); err != nil {
		return err
	}
	return i.engine.createStore(i.directory, i.owner, i.Bytes())
}

func (i *memoryImporter) Abort() { i.Reset() }

func (i *memoryImporter) Restart() []byte {
	i.Reset()
	return nil
}

type memoryStore struct {
	engine    *memoryEngine
	directory string
	owner     Owner
	state     []byte
	cells     memoryView
	newFilter func() Filter
	size      atomic.Int64
}

func (s *memoryStore) Commit(checkpoint Checkpoint) (View, error) {
	cells := slices.Clone(s.cells)
	var checker orderChecker
	if checkpoint.Cells != nil {
		for cell := range checkpoint.Cells {
			if err := cmp.Or(checker.checkCell(&cell), cells.appendCell(cell)); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(cells, compareCells)
	cells = slices.CompactFunc(cells, func(a, b Cell) bool { return compareCells(a, b) == 0 })
	if checkpoint.NewFilter != nil {
		s.newFilter = checkpoint.NewFilter
	}
	if s.newFilter != nil {
		cells = cells.filterCells(s.newFilter())
	}
	return s.replaceContents(checkpoint.State, cells)
}

func (s *memoryStore) replaceContents(state []byte, cells memoryView) (View, error) {
	contents := encodeMemoryStore(state, cells)
	if err := s.engine.writeStream(s.directory, s.owner, contents); err != nil {
		return nil, err
	}
	s.state, s.cells = append([]byte(nil), state...), cells
	s.size.Store(int64(len(contents)))
	return cells, nil
}

func (s *memoryStore) Load() ([]byte, View, error) { return bytes.Clone(s.state), s.cells, nil }

func (s *memoryStore) Clone(directory string, owner Owner, keys keyspace.Range, state []byte) error {
	return s.engine.createStore(directory, owner, encodeMemoryStore(state, s.cells.restrictCells(keys)))
}

func (s *memoryStore) Restrict(keys keyspace.Range, state []byte) (View, error) {
	return s.replaceContents(state, s.cells.restrictCells(keys))
}

func (s *memoryStore) Export() (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(encodeMemoryStore(s.state, s.cells))), nil
}

// ExportSegments sends everything, because the store has one file.
func (s *memoryStore) ExportSegments([]byte) (io.ReadCloser, error) { return s.Export() }

func (s *memoryStore) Verify(VerifyCursor, int64) (VerifyProgress, error) {
	stored, err := s.engine.readStore(s.directory, s.owner)
	if err != nil {
		return VerifyProgress{}, err
	}
	return VerifyProgress{ByteCount: stored.Size()}, nil
}

func (s *memoryStore) Size() int64 { return s.size.Load() }

func (s *memoryStore) GetReplacedSize() int64 { return 0 }

func (s *memoryStore) Close() error { return nil }

// memoryView is a sorted slice of cells.
type memoryView []Cell

func (v *memoryView) appendCell(cell Cell) error {
	*v = append(*v, cloneCell(cell))
	return nil
}

func (v memoryView) filterCells(filter Filter) (kept memoryView) {
	for _, cell := range v {
		if value, isKept := filter(cell); isKept {
			kept = append(kept, Cell{cell.Key, cell.Version, value})
		}
	}
	return kept
}

func (v memoryView) restrictCells(keys keyspace.Range) memoryView {
	return v.filterCells(func(cell Cell) ([]byte, bool) { return cell.Value, keys.Contains(keyspace.GetPosition(cell.Key)) })
}

// seekKey returns the cells whose Key is at least key.
func (v memoryView) seekKey(key []byte) memoryView {
	index, _ := slices.BinarySearchFunc(v, key, func(cell Cell, key []byte) int { return bytes.Compare(cell.Key, key) })
	return v[index:]
}

func (v memoryView) MayContain(position keyspace.Position, hash uint64) bool {
	for _, cell := range v.seekKey(position.Key()) {
		if keyspace.GetPosition(cell.Key) != position {
			break
		}
		if xxhash.Sum64(cell.Key) == hash {
			return true
		}
	}
	return false
}

func (v memoryView) PrefetchKeys([]HashedKey) {}

func (v memoryView) IsReady() bool { return true }

func (v memoryView) Lookup(keys [][]byte, visit func(int, Cell) bool) error {
	for keyIndex, key := range keys {
		for _, cell := range v.seekKey(key) {
			if !bytes.Equal(cell.Key, key) || !visit(keyIndex, cell) {
				break
			}
		}
	}
	return nil
}

func (v memoryView) Scan(start, end []byte, visit func(Cell) bool) error {
	for _, cell := range v.seekKey(start) {
		if bytes.Compare(cell.Key, end) >= 0 || !visit(cell) {
			break
		}
	}
	return nil
}

func (v memoryView) ScanAfter(start, end []byte, field TimeField, afterTime uint64, visit func(Cell) bool) error {
	return v.ScanBlocksAfter(start, end, field, afterTime, visit, func(Cell) bool { return true })
}

func (v memoryView) ScanBlocksAfter(start, end []byte, field TimeField, afterTime uint64, visit, skip func(Cell) bool) error {
	return v.Scan(start, end, func(cell Cell) bool {
		if field == CommitTime && GetCommitTime(cell.Version) <= afterTime {
			return skip(cell)
		}
		return visit(cell)
	})
}

func (v memoryView) Retain()  {}
func (v memoryView) Release() {}
