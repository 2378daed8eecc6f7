package raftlog

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

// bufferedFS hides file descriptors, which keeps the log from enabling direct I/O.
type bufferedFS struct{ vfs.FS }

type bufferedFile struct{ vfs.File }

func (bufferedFile) Fd() uintptr { return vfs.InvalidFd }

func (f bufferedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return bufferedFile{file}, err
}

// BenchmarkAppend starts empty logs on one disk, and appends 100 KB to each once
// per millisecond, open loop. One operation is one millisecond, so use -benchtime 5000x.
func BenchmarkAppend(b *testing.B) {
	for _, logCount := range []int{1, 6} {
		for _, variant := range []struct {
			name          string
			fileSystem    vfs.FS
			retainedCount uint64
		}{
			{"direct/recycling", vfs.Default, 500},
			{"direct/growing", vfs.Default, 1 << 40},
			{"buffered/recycling", bufferedFS{vfs.Default}, 500},
		} {
			b.Run(fmt.Sprintf("logs=%d/%s", logCount, variant.name), func(b *testing.B) {
				latencies := make([]time.Duration, logCount*b.N)
				var logs sync.WaitGroup
				for part := range slices.Chunk(latencies, b.N) {
					l, err := Open(Config{Runtime: loop.NewSystem(), FS: variant.fileSystem, Directory: b.TempDir()})
					require.NoError(b, err)
					logs.Go(func() {
						appendAtFixedRate(l.OpenGroup(newGroupID(1)), variant.retainedCount, part)
						assert.NoError(b, l.Close())
					})
				}
				logs.Wait()
				slices.Sort(latencies)
				for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
					b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, unit)
				}
			})
		}
	}
}

func appendAtFixedRate(g *Group, retainedCount uint64, latencies []time.Duration) {
	data := newEntry(0, 0, 100_000).GetData()
	var pending sync.WaitGroup
	pending.Add(len(latencies))
	start := time.Now()
	for i := range latencies {
		index, scheduledAt := uint64(i+1), start.Add(time.Duration(i)*time.Millisecond)
		time.Sleep(time.Until(scheduledAt))
		write := Write{Entries: []*raftpb.Entry{{Index: &index, Data: data}}, Truncate: max(index, retainedCount) - retainedCount}
		g.Append(write, func() {
			latencies[i] = time.Since(scheduledAt)
			pending.Done()
		})
	}
	pending.Wait()
}
