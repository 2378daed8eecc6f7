package raftlog

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnwritableFilesAreAbandoned(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		// With nine entries, the last frame starts a segment.
		for _, entryCount := range []uint64{9, 10} {
			n, id := newNodeWithEntries(t, entryCount), newGroupID(1)
			n.simulator.RunFor(time.Second)
			expected, files := readModel(t, n.log), n.listFiles()
			n.faults.isUnwritable = func(path string) bool {
				return slices.ContainsFunc(files, func(file fileRange) bool { return file.path == path })
			}
			if restarts {
				n.restartAfterPowerLoss()
				require.Equal(t, expected, readModel(t, n.log))
				n.restartAfterPowerLoss()
			}
			n.recycleSegments()
			writeErrorCount := n.faults.writeErrorCount
			require.Positive(t, writeErrorCount)
			n.recycleSegments()
			require.Equal(t, writeErrorCount, n.faults.writeErrorCount, "no failed file is used again")

			n.restartAfterPowerLoss()
			require.NoError(t, n.log.OpenGroup(id).CheckRecoverable(0))
			require.Equal(t, expected, readModel(t, n.log))
		}
	}
}

func TestFailedDiskGetsFewFilesAndRecovers(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	n.simulator.RunFor(time.Second)
	fileCount := len(n.listFiles())
	n.faults.isUnwritable = func(string) bool { return true }
	n.log.OpenGroup(id).Append(newEntryWrite(4, 10), nil)
	n.simulator.RunFor(time.Second)
	require.ErrorIs(t, n.log.GetHealth().Err, syscall.EIO)
	require.Greater(t, n.faults.writeErrorCount, 100)
	require.LessOrEqual(t, len(n.listFiles()), fileCount+newFileNameCount)

	// Only a file that has failed before has room.
	n.faults.isUnwritable = nil
	n.host.SetDiskFull(true)
	n.appendAndWait(id, newEntryWrite(5, 10))
	n.restartAfterPowerLoss()
	require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 5)
}

func TestOnlyALastingWriteErrorIsReported(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	var reported error
	n.log.config.OnUnwritable = func(err error) { reported = err }
	failWrites := func(duration time.Duration) {
		n.faults.isUnwritable = func(string) bool { return true }
		n.log.OpenGroup(id).Append(Write{Sync: true}, nil)
		n.simulator.RunFor(duration)
		require.ErrorIs(t, n.log.GetHealth().Err, syscall.EIO)
		n.faults.isUnwritable = nil
	}
	for range 3 {
		failWrites(unwritableTimeout - time.Second)
		n.appendAndWait(id, Write{Sync: true})
		require.NoError(t, reported)
	}
	failWrites(unwritableTimeout + time.Second)
	require.ErrorIs(t, reported, syscall.EIO)
	require.ErrorContains(t, reported, segmentFileSuffix)
}

// The files that exist fail with EIO, and a new one would work if the disk had space.
func TestFullDiskIsNotReportedAsUnwritable(t *testing.T) {
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	n.simulator.RunFor(time.Second)
	n.log.config.OnUnwritable = func(err error) { t.Error(err) }
	files := n.listFiles()
	n.faults.isUnwritable = func(path string) bool {
		return slices.ContainsFunc(files, func(file fileRange) bool { return file.path == path })
	}
	n.host.SetDiskFull(true)
	n.log.OpenGroup(id).Append(newEntryWrite(4, 10), nil)
	n.simulator.RunFor(3 * unwritableTimeout)
	require.Error(t, n.log.GetHealth().Err)
	n.host.SetDiskFull(false)
	n.appendAndWait(id, newEntryWrite(5, 10))
}

// Trying each free file in turn would outlast unwritableTimeout, although a new file works.
func TestManyUnwritableFreeFilesDelayNoNewFile(t *testing.T) {
	const freeFileCount, failedRoundCount = 100, 3
	n, id := newNodeWithEntries(t, 3), newGroupID(1)
	n.simulator.RunFor(time.Second)
	for range freeFileCount {
		n.log.writer.lastFileNumber++
		file, err := n.log.createSegmentFile(n.log.writer.lastFileNumber, n.log.getMinSegmentSize())
		require.NoError(t, err)
		n.log.addFreeFile(file)
	}
	files := n.listFiles()
	n.faults.isUnwritable = func(path string) bool {
		return slices.ContainsFunc(files, func(file fileRange) bool { return file.path == path })
	}
	n.log.config.RetryInterval = 100 * time.Millisecond
	startTime := n.simulator.Now()
	n.appendAndWait(id, newEntryWrite(4, 10))
	require.EqualValues(t, failedRoundCount, (n.simulator.Now()-startTime)/n.log.config.RetryInterval)
	n.restartAfterPowerLoss()
	require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 4)
}
