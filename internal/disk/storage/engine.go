package storage

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Config configures NewEngine. Zero values get defaults.
type Config struct {
	// FS holds the stores. The default is the operating system's file system.
	FS vfs.FS
	// CacheBytes bounds the key indexes, index pages and blocks that all stores keep in memory.
	// Memory is taken on demand. The default is 256 MiB.
	CacheBytes int64
	// MaxBlockBytes bounds the blocks among them, which the operating system caches too. The default is CacheBytes.
	MaxBlockBytes int64
	// GetLentBytes, if not nil, returns the part of CacheBytes that the caller uses itself. The
	// cache shrinks to the rest at its next change. It must not block.
	GetLentBytes func() int64
	// GetLoggedBytes, if not nil, returns the bytes that the process has written to its log. Their rate paces the checkpoints and merges.
	GetLoggedBytes func() int64
	// EvictionOrder lists the tables whose key indexes are evicted before those of others, in that order.
	EvictionOrder []keyspace.Table
	// GroupedTable, if not zero, is read by scans of one position. Outside peaks its stores keep few runs, at the cost of more merges.
	GroupedTable keyspace.Table
	Logger       *slog.Logger
	// IsSynchronous merges inside Commit and starts no goroutine, so that a seeded
	// simulation can replay the engine. It is off because it makes a checkpoint
	// wait for unpaced merges; turn it on only in tests (journal/storage.md).
	IsSynchronous bool
	// GenerateSalt returns a random number for each new segment file. Only a seeded
	// simulation needs to replace the default.
	GenerateSalt func() uint64
	// GetExpiry defines the ExpiryTime of cells. The files record its results, so a later
	// release must return the same for the cells of an earlier one. If it is nil, no cell expires.
	GetExpiry ExpiryFunc
	// GetChangeTime defines the ChangeTime of cells, and the files record its results too. If it is
	// nil, a scan by that field visits every cell.
	GetChangeTime func(Cell) uint64

	tuning tuning
}

// tuning holds the sizes that tests shrink. Readers depend on none of them.
type tuning struct {
	// A block, a partition or a segment ends with the first cell that takes it to its size.
	// Most blocks and partitions end earlier, with maxBlockCells and maxPartitionBlocks.
	blockSize, partitionSize int
	segmentSize              int64
	// sampleCellCount is the number of cells from which a run's templates are derived.
	sampleCellCount int
	// writeSize is the unit in which a writer uses the disk.
	writeSize int
	// maxInlineLoadSize is the size up to which Open indexes a store itself.
	maxInlineLoadSize int64
	// mergeFanIn is the number of runs in one tier at which a merge is due, or half of it
	// if a run has smallRunSize.
	mergeFanIn int
	// While checkpoints write more than peakRate bytes a second, a merge is due only
	// at peakFanIn runs, unless they are all smaller than smallRunSize.
	peakRate     float64
	peakFanIn    int
	smallRunSize int64
	// pieceSize is the output after which a merge commits, and frees the input that it has passed.
	pieceSize int64
	// minTierSize is the size that smaller runs count as.
	minTierSize int64
	// majorRunSize is the input run size from which a merge is a majorMerge.
	majorRunSize int64
	// mergeRates is each class's bytes per second while it has no backlog.
	mergeRates [mergeClassCount]float64
}

// defaultTuning comes from the measurements in journal/storage.md and journal/storage-format-4.md.
var defaultTuning = tuning{
	blockSize:         4 << 10,
	partitionSize:     256 << 10,
	segmentSize:       32 << 20,
	sampleCellCount:   2048,
	writeSize:         256 << 10,
	maxInlineLoadSize: 4 << 20,
	mergeFanIn:        12,
	peakRate:          4 << 20,
	peakFanIn:         256,
	smallRunSize:      1 << 20,
	pieceSize:         256 << 20,
	minTierSize:       64 << 10,
	majorRunSize:      128 << 20,
	mergeRates:        [mergeClassCount]float64{minorMerge: 32 << 20, majorMerge: 16 << 20},
}

// runEngine keeps each store as a list of immutable sorted runs.
type runEngine struct {
	Config
	*directoryManager
	cache     *partitionCache
	scheduler *mergeScheduler
	peaks     peakDetector
	// indexLoadSlots bounds the indexLoaders that work at one time.
	indexLoaders   sync.WaitGroup
	indexLoadSlots chan struct{}
	// inheritedIndexes maps the directory of a clone that has not opened yet to its *inheritedIndex.
	inheritedIndexes sync.Map
	// reservedBytes is the disk space that running merges have yet to fill.
	reservedBytes atomic.Int64
	// writebackMutex keeps one write of all merges and imports in the disk's queue, which
	// bounds what an fsync of the Raft log waits for.
	writebackMutex  sync.Mutex
	checkpointPacer checkpointPacer
}

// NewEngine returns the production engine.
func NewEngine(config Config) Engine {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.CacheBytes = cmp.Or(config.CacheBytes, 256<<20)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.tuning = cmp.Or(config.tuning, defaultTuning)
	if config.GenerateSalt == nil {
		config.GenerateSalt = rand.Uint64
	}
	return &runEngine{
		Config:           config,
		directoryManager: newDirectoryManager(config.FS, config.Logger, config.IsSynchronous),
		cache:            newPartitionCache(config),
		scheduler:        newMergeScheduler(config.tuning),
		peaks:            peakDetector{threshold: config.tuning.peakRate, load: loadMeter{getLoggedBytes: config.GetLoggedBytes}},
		indexLoadSlots:   make(chan struct{}, (runtime.GOMAXPROCS(0)+1)/2),
	}
}

func (e *runEngine) Open(directory string, owner Owner) (Store, error) {
	err := e.ensureDirectory(directory, func(temporary string) error {
		return e.writeManifest(temporary, manifest{owner: &owner})
	})
	if err != nil {
		return nil, err
	}
	return openStore(e, directory, owner)
}

// Close waits for the engine's goroutines. Every store must be closed.
func (e *runEngine) Close() error {
	e.scheduler.workers.Wait()
	e.indexLoaders.Wait()
	e.reclaimer.drainQueue()
	return nil
}
