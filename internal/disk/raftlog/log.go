package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
)

var (
	// ErrCorrupt reports damage to data that had been synced.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrUnreadable reports an I/O error in a read of retained entries.
	ErrUnreadable = errors.New("raft log is unreadable")
	// ErrForeign reports files of another node's log.
	ErrForeign = errors.New("raft log belongs to another server")
	// ErrFormat reports a directory written in an unsupported format.
	ErrFormat = errors.New("unsupported raft log format")
	// ErrClosed reports a disk read after Close.
	ErrClosed = errors.New("raft log is closed")
)

// Config configures a Log. Zero sizes and durations get defaults.
type Config struct {
	Runtime   loop.Runtime
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Owner is stored in the log. Open refuses a log that has another one.
	Owner keyspace.NodeID
	// Verify, if not nil, may refuse the recovered log before Open changes a file.
	// It must not write to the log.
	Verify func(*Log) error
	// OnUnwritable, if not nil, is called after each failed write once Directory is missing,
	// or writes have failed for 10 s for another reason than a shortage such as a full disk.
	OnUnwritable func(error)
	// DeferWrite calls start, which does not block. It may do so a little later, so that more records share the fsync.
	DeferWrite func(start func())
	// SegmentSize is the size that segments grow to under load. Default 32 MiB.
	SegmentSize int64
	// SizeBudget is the size above which ListPins asks for truncation. Default 1 GiB.
	SizeBudget int64
	// CacheSize bounds the durable entries kept in memory. Default 64 MiB.
	CacheSize int64
	// ReplayCacheSize bounds the end of the log that stays in memory for a minute after Open. Default 0.
	ReplayCacheSize int64
	// RetryInterval is the delay after a failed write. Default 100 ms.
	RetryInterval time.Duration
}

// GroupID identifies the log of one replica.
type GroupID struct {
	Shard   keyspace.ShardID
	Replica keyspace.ReplicaID
}

func (id GroupID) compare(other GroupID) int {
	return cmp.Or(cmp.Compare(id.Shard, other.Shard), cmp.Compare(id.Replica, other.Replica))
}

// position is an offset in the concatenation of all frame payloads since Open.
// Unlike a file offset, it is known when a record is encoded and survives a
// rewrite after a failure.
type position int64

// Log is the Raft log of a node. Its methods are safe for concurrent use.
type Log struct {
	config Config
	loop   loop.Loop
	logID  uint64

	// ioMutex is held shared during all I/O, so that Close can wait for it.
	ioMutex  sync.RWMutex
	isClosed bool

	writer writer

	mutex       sync.Mutex
	groups      []*Group // sorted by ID
	segments    []*segment
	free        []*segmentFile
	pending     batch
	cache       entryCache
	replayCache replayCache
	// isScheduled is true while a call of flush is queued, running or awaiting a retry.
	isScheduled bool
	// writing describes the round in progress. Its buffer belongs to the writer.
	writing                     batch
	lastSyncAt, lastSyncLatency time.Duration
	lastError                   error
	// lastProgressAt is the end of the last fsync. Those of a round's retries count once the round has succeeded.
	lastProgressAt time.Duration
	// summaryDueAt is the time from which a frame ends with a summary.
	summaryDueAt time.Duration
	// groupListError is constant after Open. See CheckGroupList.
	groupListError error
	hasLostEnd     bool
}

// Open recovers the log in config.Directory, or creates one. It blocks on the
// disk. The caller must hold the lock of the data directory. Damage to segments
// is reported by each group's CheckIntegrity and CheckRecoverable.
func Open(config Config) (*Log, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.SegmentSize = alignUp(cmp.Or(config.SegmentSize, 32<<20))
	config.SizeBudget = cmp.Or(config.SizeBudget, 1<<30)
	config.CacheSize = cmp.Or(config.CacheSize, 64<<20)
	config.RetryInterval = cmp.Or(config.RetryInterval, 100*time.Millisecond)
	if config.DeferWrite == nil {
		config.DeferWrite = func(start func()) { start() }
	}

	l := &Log{config: config, lastSyncAt: config.Runtime.Now(), lastProgressAt: config.Runtime.Now()}
	l.writer.targetSize = l.getMinSegmentSize()
	l.pending.buffer = resetFrameBuffer(nil)
	if err := l.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log in %s: %w", config.Directory, err), l.closeFiles())
	}
	l.loop = config.Runtime.NewLoop("raftlog")
	if l.replayCache.size > 0 {
		l.loop.After(replayCacheLifetime, l.releaseReplayCache)
	}
	return l, nil
}

// Close waits for the I/O in progress, makes the pending writes durable without
// running their callbacks, and closes the files.
func (l *Log) Close() error {
	l.loop.Close()
	l.ioMutex.Lock()
	defer l.ioMutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.isClosed = true
	_, err := l.writeRound(true)
	if err == nil {
		// A second summary makes damage to either of the last two frames harmless.
		_, err = l.writeRound(true)
	}
	return errors.Join(err, l.closeFiles())
}

func (l *Log) closeFiles() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.writer.endFile.closeFile()
	for _, s := range l.segments {
		err = errors.Join(err, s.file.handle.Close())
	}
	for _, file := range l.free {
		err = errors.Join(err, file.handle.Close())
	}
	return err
}

// runIO runs work unless the log is closed.
func (l *Log) runIO(work func() error) error {
	l.ioMutex.RLock()
	defer l.ioMutex.RUnlock()
	if l.isClosed {
		return ErrClosed
	}
	return work()
}

// ListGroups returns, in order, the groups that have been written and not dropped.
func (l *Log) ListGroups() []GroupID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var ids []GroupID
	for _, g := range l.groups {
		if g.isStored {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// OpenGroup returns the log of a group, which is empty if it was never written.
func (l *Log) OpenGroup(id GroupID) *Group {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	i, isFound := slices.BinarySearchFunc(l.groups, id, func(g *Group, id GroupID) int { return g.id.compare(id) })
	if !isFound {
		l.groups = slices.Insert(l.groups, i, &Group{log: l, id: id})
	}
	return l.groups[i]
}

// Health describes the disk as the log sees it.
type Health struct {
	// PendingAge is how long the oldest write that needs an fsync has waited.
	PendingAge time.Duration
	// StallDuration is the part of PendingAge in which no fsync has finished. A write
	// waits for up to four: two of the round in progress, and two of its own.
	StallDuration time.Duration
	// PendingBytes is the size of the records that are not durable. The log does
	// not bound it: its users stop appending when it is large.
	PendingBytes int64
	// Err is the failure of the last round, or nil if that succeeded.
	Err error
}

// GetHealth returns the current health without blocking on the disk.
func (l *Log) GetHealth() Health {
	now := l.config.Runtime.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	health := Health{PendingBytes: l.pending.getSize() + l.writing.getSize(), Err: l.lastError}
	if l.writing.needsSync {
		health.PendingAge = max(0, now-l.writing.waitingSince)
	} else if l.pending.needsSync {
		health.PendingAge = max(0, now-l.pending.waitingSince)
	}
	health.StallDuration = min(health.PendingAge, max(0, now-l.lastProgressAt))
	return health
}

// GetRecentLatency returns the wait of the last round's oldest write, or zero if that round ended before maxAge.
func (l *Log) GetRecentLatency(maxAge time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.config.Runtime.Now()-l.lastSyncAt > maxAge {
		return 0
	}
	return l.lastSyncLatency
}

// Probe starts a synced write if none has finished within idleTime, so that
// GetHealth also reveals a stalled or failed disk on an idle node. The write has a summary.
func (l *Log) Probe(idleTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.writing.needsSync && l.config.Runtime.Now()-l.lastSyncAt >= idleTime {
		l.summaryDueAt = 0
		l.schedule(true, nil)
	}
}
