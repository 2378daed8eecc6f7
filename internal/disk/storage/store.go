package storage

import (
	"io"
	"iter"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Cell is one version of a key. Cells sort by Key ascending, then by Version
// descending. A key has at least keyspace.PrefixSize bytes. Cells are never
// updated: writing a Key and Version again stores an equivalent Value.
type Cell struct {
	Key     []byte
	Version uint64
	Value   []byte
}

// Cells is a sorted sequence. Each cell's slices are valid until the next one.
type Cells = iter.Seq[Cell]

// Filter decides whether to keep a cell, and returns the part of its Value to keep,
// which must mean the same to every later reader. It is called in sorted order,
// on any subset of the store's cells, from one goroutine.
type Filter func(Cell) (value []byte, isKept bool)

// Checkpoint is what a state machine makes durable at one applied index.
type Checkpoint struct {
	// State replaces the previous state record.
	State []byte
	// Cells are added to the store. It is iterated once, and may be nil.
	Cells Cells
	// CellCount is an upper bound on the length of Cells.
	CellCount int
	// NewFilter, if not nil, returns a Filter for garbage collection. The store
	// may call it at any later time, from any goroutine, and eventually drops
	// the bytes that it rejects, at the latest when they are a quarter of its
	// size. FilterVersion increases whenever it would reject more.
	NewFilter     func() Filter
	FilterVersion uint64
	// GetBacklog, if not nil, lets Commit spread its writes over time. They get faster as its result
	// rises from 0, and are not delayed from 1 on. It is called on any goroutine, and must not block.
	GetBacklog func() float64
}

// Store is one replica's directory. Its methods block on the disk, so they
// belong in background work; the caller runs one at a time, except Size and GetReplacedSize.
type Store interface {
	// Commit makes checkpoint durable atomically and returns a view that holds it.
	// After a background merge has met ErrCorrupt or ErrUnreadable, it returns that
	// error until the store is reopened.
	Commit(checkpoint Checkpoint) (View, error)
	// Load returns the last committed state record, nil if none, and its view.
	Load() (state []byte, view View, err error)
	// CheckRange returns ErrCorrupt if a file that has no owner lies wholly outside
	// keys, which must be the range of the last committed state record.
	CheckRange(keys keyspace.Range) error
	// Clone durably and atomically creates owner's store in directory with the
	// given state record and this store's cells within keys. It shares files.
	Clone(directory string, owner Owner, keys keyspace.Range, state []byte) error
	// Restrict is a Commit that replaces the state record and drops the cells
	// outside keys.
	Restrict(keys keyspace.Range, state []byte) (View, error)
	// Export returns the last committed checkpoint as a checksummed stream for
	// Engine.Import. The stream stays valid during later calls, and uses
	// bounded memory.
	Export() (io.ReadCloser, error)
	// ExportSegments is Export with the files as they are stored, apart from those that the
	// receiver has: progress is nil, or the result of its Importer.Restart.
	ExportSegments(progress []byte) (io.ReadCloser, error)
	// Verify continues a pass that reads the store's files past the operating system's cache, and verifies
	// every checksum. It returns after about byteLimit bytes, which must be positive, or at the end of a file.
	// Damage is ErrCorrupt or ErrUnreadable, and has no effect on other calls.
	Verify(cursor VerifyCursor, byteLimit int64) (VerifyProgress, error)
	// Size estimates the bytes on disk within the store's range, without blocking.
	Size() int64
	// GetReplacedSize returns the bytes of the files that merges have replaced since the latest view was
	// returned. They stay on disk while that view is in use, and the result of Load has none. It does not block.
	GetReplacedSize() int64
	// Close releases the store once its last view is released.
	Close() error
}

// View is an immutable, reference-counted set of cells. Its methods are safe
// for concurrent use. Damage is ErrCorrupt or ErrUnreadable, never a missing or
// wrong cell.
type View interface {
	// MayContain reports whether the view may have a cell of the key at position whose
	// xxhash.Sum64 is hash. False proves that it has none. It never blocks and never
	// reads a file, and returns true if it cannot tell without.
	MayContain(position keyspace.Position, hash uint64) bool
	// PrefetchKeys loads the memory that MayContain reads for each of keys, so that their cache misses overlap.
	PrefetchKeys(keys []HashedKey)
	// IsReady is false while the key index of a large store that has just opened is being
	// loaded. Until then results are right, but lookups may read every run. It never blocks.
	IsReady() bool
	// Lookup visits the cells of each key, newest first, until visit returns
	// false for that key. It may visit the keys in any order. The cell's slices
	// are valid during the call of visit.
	Lookup(keys [][]byte, visit func(keyIndex int, cell Cell) bool) error
	// Scan visits the cells with start <= Key < end in order, until visit
	// returns false. If those keys have one position, it reads only the runs that have it.
	Scan(start, end []byte, visit func(Cell) bool) error
	// ScanAfter is Scan for the cells whose field exceeds afterTime. It reads only
	// blocks that hold such a cell, or one that is almost as recent.
	ScanAfter(start, end []byte, field TimeField, afterTime uint64, visit func(Cell) bool) error
	// ScanBlocksAfter is ScanAfter for CommitTime or ExpiryTime. It also passes the other cells that it has to read to
	// skip, which may end the scan too, so that a caller can bound its work.
	ScanBlocksAfter(start, end []byte, field TimeField, afterTime uint64, visit, skip func(Cell) bool) error
	// Retain adds a reference and Release drops one; neither blocks. A new view has one.
	Retain()
	Release()
}

// Importer builds a store from the stream of Store.Export or Store.ExportSegments.
type Importer interface {
	io.Writer
	// Commit verifies the stream and atomically and durably replaces whatever
	// the directory held, which must not be open.
	Commit() error
	// Restart discards an unfinished or failed stream, so that one from any replica's store
	// can follow. It keeps the files that have arrived whole, and describes them in progress.
	Restart() (progress []byte)
	// Abort discards what was written.
	Abort()
}

// Engine holds what the stores of one process share. Its methods block on the
// disk and are safe for concurrent use on different directories.
type Engine interface {
	// Open opens owner's store in directory, creating an empty one if there is
	// none. A store with another owner is ErrCorrupt. One of format version 1 has
	// no owner until its first Commit or Restrict.
	Open(directory string, owner Owner) (Store, error)
	// Import starts receiving an exported store that will replace directory and
	// belong to owner.
	Import(directory string, owner Owner) (Importer, error)
	// Destroy atomically deletes the closed store in directory.
	Destroy(directory string) error
	// DeleteCells frees the space of the closed store in directory at once, and needs none itself.
	// A store that had cells then fails to open with ErrCorrupt.
	DeleteCells(directory string) error
	// Retire atomically and durably moves the closed store in directory aside,
	// if there is one, without reading it. Its files remain until DestroyRetired,
	// or until a checkpoint, clone or import beside it finds the disk full.
	Retire(directory string) error
	// ListRetired returns the directories in parent that have a retired store,
	// as they were passed to Retire.
	ListRetired(parent string) ([]string, error)
	// DestroyRetired deletes every store that was retired from directory.
	DestroyRetired(directory string) error
	Close() error
}
