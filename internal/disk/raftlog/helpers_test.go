package raftlog

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const testDirectory = "raft"

// testNode is a log on a simulated host, with tiny segments and a tiny cache.
type testNode struct {
	t         *testing.T
	simulator *simenv.Simulator
	host      *simenv.Host
	faults    diskFaults
	owner     keyspace.NodeID
	log       *Log
	// replayCacheSize applies from the next open on.
	replayCacheSize int64
	// cacheSize, if not zero, replaces a small one from the next open on.
	cacheSize int64
}

func newTestNode(t *testing.T, seed uint64) *testNode {
	simulator := simenv.New(seed, simenv.Config{})
	n := &testNode{t: t, simulator: simulator, host: simulator.AddHost("node")}
	require.NoError(t, n.open())
	return n
}

func (n *testNode) open() (err error) {
	process := n.host.Start()
	n.log, err = Open(Config{
		Runtime: delayedRuntime{process, &n.faults}, FS: faultyFS{FS: process.FS(), faults: &n.faults}, Logger: process.Logger(), Directory: testDirectory, Owner: n.owner,
		SegmentSize: 32 << 10, SizeBudget: 256 << 10, CacheSize: cmp.Or(n.cacheSize, 8<<10),
		ReplayCacheSize: n.replayCacheSize, RetryInterval: time.Millisecond,
	})
	return err
}

func (n *testNode) restartAfterPowerLoss() {
	n.host.LosePower()
	require.NoError(n.t, n.open())
}

func (n *testNode) appendAndWait(id GroupID, write Write) {
	isDone := false
	n.log.OpenGroup(id).Append(write, func() { isDone = true })
	require.True(n.t, n.simulator.RunUntil(func() bool { return isDone }, time.Minute))
}

// closeAndStop is a clean shutdown.
func (n *testNode) closeAndStop() {
	require.NoError(n.t, n.log.Close())
	n.host.Kill()
}

// recycleSegments writes several times the size budget to a group of its own, which it then drops.
func (n *testNode) recycleSegments() {
	id := newGroupID(1000)
	for index := uint64(1); index <= 80; index++ {
		n.appendAndWait(id, Write{Entries: []*raftpb.Entry{{Index: new(index), Data: make([]byte, 12000)}}, Truncate: index})
		n.simulator.RunFor(time.Millisecond)
	}
	n.log.OpenGroup(id).Drop(nil)
	n.simulator.RunFor(time.Second)
}

// listFiles returns the whole range of every file, sorted by path.
func (n *testNode) listFiles() (files []fileRange) {
	fileSystem := n.host.Disk().FS()
	names, err := fileSystem.List(testDirectory)
	require.NoError(n.t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fileSystem.PathJoin(testDirectory, name)
		info, err := fileSystem.Stat(path)
		require.NoError(n.t, err)
		files = append(files, fileRange{path: path, end: info.Size()})
	}
	return files
}

// listFrames returns the frames of the retained segments, oldest first.
func (n *testNode) listFrames() (frames []fileRange) {
	for _, s := range n.log.segments {
		for i, frame := range s.frames {
			end := s.size
			if i+1 < len(s.frames) {
				end = s.frames[i+1].offset
			}
			frames = append(frames, fileRange{s.file.path, frame.offset, end})
		}
	}
	return frames
}

func (n *testNode) getDiskUsage() (size int64) {
	for _, file := range n.listFiles() {
		size += file.end
	}
	return size
}

func newGroupID(shard int) GroupID { return GroupID{Shard: keyspace.ShardID(shard), Replica: 1} }

// newEntry returns an entry whose data is a function of its index and term.
func newEntry(index, term uint64, size int) *raftpb.Entry {
	data := make([]byte, size)
	random := rand.NewPCG(index, term)
	for i := range data {
		data[i] = byte(random.Uint64())
	}
	return &raftpb.Entry{Index: new(index), Term: new(term), Type: new(raftpb.EntryType(index % 3)), Data: data}
}

func newEntryWrite(index uint64, size int) Write {
	return Write{Entries: []*raftpb.Entry{newEntry(index, 1, size)}}
}

// entryValue is a comparable copy of an entry.
type entryValue struct {
	id        EntryID
	entryType raftpb.EntryType
	data      string
}

func copyEntries(entries []*raftpb.Entry) (values []entryValue) {
	for _, entry := range entries {
		values = append(values, entryValue{EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}, entry.GetType(), string(entry.GetData())})
	}
	return values
}

// readAllEntries returns nil for an incomplete group, so that none passes for a whole one.
func readAllEntries(t *testing.T, g *Group) []entryValue {
	if g.IsIncomplete() {
		return nil
	}
	return readRemainingEntries(t, g)
}

func readRemainingEntries(t *testing.T, g *Group) []entryValue {
	first, _ := g.FirstIndex()
	last, _ := g.LastIndex()
	entries, err := g.Entries(first, last+1, math.MaxUint64)
	require.NoError(t, err)
	return copyEntries(entries)
}

// fileRange is the bytes [start, end) of a file.
type fileRange struct {
	path       string
	start, end int64
}

func (r fileRange) overlaps(other fileRange) bool {
	return r.path == other.path && r.start < other.end && other.start < r.end
}

// diskFaults counts the fsyncs and reads of segment files, and the fsyncs of END. It fails the next failureCount fsyncs.
type diskFaults struct {
	syncCount, failureCount, readByteCount int
	readErrorCount, writeErrorCount        int
	unreadable                             []fileRange
	// isUnwritable may be nil. It also applies to deletions.
	isUnwritable func(path string) bool
	// duringSync may be nil. It can add to syncTime, because the simulator's clock stands still within a task.
	duringSync func()
	syncTime   time.Duration
}

// delayedRuntime adds the time that fsyncs have taken to the clock.
type delayedRuntime struct {
	loop.Runtime
	faults *diskFaults
}

func (r delayedRuntime) Now() time.Duration { return r.Runtime.Now() + r.faults.syncTime }

func (f *diskFaults) rejectsWrite(path string) bool {
	return f.isUnwritable != nil && f.isUnwritable(path)
}

// remapSectors makes written readable again, as a disk does.
func (f *diskFaults) remapSectors(written fileRange) {
	var remaining []fileRange
	for _, bad := range f.unreadable {
		if bad.overlaps(written) {
			remaining = append(remaining, fileRange{bad.path, bad.start, written.start})
			bad.start = written.end
		}
		remaining = append(remaining, bad)
	}
	f.unreadable = slices.DeleteFunc(remaining, func(bad fileRange) bool { return bad.start >= bad.end })
}

type faultyFS struct {
	vfs.FS
	faults *diskFaults
}

func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, path: name, faults: f.faults}, nil
}

func (f faultyFS) Remove(name string) error {
	if f.faults.rejectsWrite(name) {
		return syscall.EIO
	}
	return f.FS.Remove(name)
}

// faultyFile loses the last write when an fsync fails, and lets the next fsync
// succeed without it, as Linux does.
type faultyFile struct {
	vfs.File
	path                 string
	faults               *diskFaults
	lastOffset, lastSize int64
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.faults.rejectsWrite(f.path) {
		f.faults.writeErrorCount++
		return 0, syscall.EIO
	}
	f.faults.remapSectors(fileRange{f.path, offset, offset + int64(len(data))})
	f.lastOffset, f.lastSize = offset, int64(len(data))
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) ReadAt(data []byte, offset int64) (int, error) {
	if slices.ContainsFunc(f.faults.unreadable, fileRange{f.path, offset, offset + int64(len(data))}.overlaps) {
		f.faults.readErrorCount++
		return 0, syscall.EIO
	}
	f.faults.readByteCount += len(data)
	return f.File.ReadAt(data, offset)
}

func (f *faultyFile) SyncData() error {
	f.faults.syncCount++
	if f.faults.duringSync != nil {
		f.faults.duringSync()
	}
	if f.faults.failureCount == 0 {
		return f.File.SyncData()
	}
	f.faults.failureCount--
	// Every other failure is reported although the data is intact.
	if f.faults.syncCount%2 == 0 {
		_, _ = f.File.WriteAt(make([]byte, f.lastSize), f.lastOffset)
	}
	return syscall.EIO
}
