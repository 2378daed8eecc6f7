package raftlog

import (
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

const testDirectory = "raft"

// testNode is a log on a simulated host, with tiny segments and a tiny cache.
type testNode struct {
	t         *testing.T
	simulator *simenv.Simulator
	host      *simenv.Host
	faults    syncFaults
	log       *Log
	// replayCacheSize applies from the next open on.
	replayCacheSize int64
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
		Runtime: process, FS: faultyFS{FS: process.FS(), faults: &n.faults}, Logger: process.Logger(), Directory: testDirectory,
		SegmentSize: 32 << 10, SizeBudget: 256 << 10, CacheSize: 8 << 10, ReplayCacheSize: n.replayCacheSize, RetryInterval: time.Millisecond,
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

func (n *testNode) getDiskUsage() (size int64) {
	fileSystem := n.host.Disk().FS()
	names, err := fileSystem.List(testDirectory)
	require.NoError(n.t, err)
	for _, name := range names {
		info, err := fileSystem.Stat(fileSystem.PathJoin(testDirectory, name))
		require.NoError(n.t, err)
		size += info.Size()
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
		values = append(values, entryValue{EntryID{entry.GetIndex(), entry.GetTerm()}, entry.GetType(), string(entry.GetData())})
	}
	return values
}

func readAllEntries(t *testing.T, g *Group) []entryValue {
	first, _ := g.FirstIndex()
	last, _ := g.LastIndex()
	entries, err := g.Entries(first, last+1, math.MaxUint64)
	require.NoError(t, err)
	return copyEntries(entries)
}

// syncFaults counts the fsyncs and reads of segment files, and fails the next failureCount fsyncs.
type syncFaults struct {
	syncCount, failureCount, readByteCount int
}

type faultyFS struct {
	vfs.FS
	faults *syncFaults
}

func (f faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, faults: f.faults}, nil
}

// faultyFile loses the last write when an fsync fails, and lets the next fsync
// succeed without it, as Linux does.
type faultyFile struct {
	vfs.File
	faults               *syncFaults
	lastOffset, lastSize int64
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	f.lastOffset, f.lastSize = offset, int64(len(data))
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) ReadAt(data []byte, offset int64) (int, error) {
	f.faults.readByteCount += len(data)
	return f.File.ReadAt(data, offset)
}

func (f *faultyFile) SyncData() error {
	f.faults.syncCount++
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
