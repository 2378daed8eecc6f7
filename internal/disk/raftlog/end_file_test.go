package raftlog

import (
	"fmt"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// powerLossCount repeats a test, because a power loss keeps some unsynced writes at random.
const powerLossCount = 30

func newSeededNodeWithEntries(t *testing.T, seed, entryCount uint64) *testNode {
	n := newTestNode(t, seed)
	for index := uint64(1); index <= entryCount; index++ {
		n.appendAndWait(newGroupID(1), newEntryWrite(index, 3000))
	}
	return n
}

func (n *testNode) zeroLastFrame() {
	frames := n.listFrames()
	last := frames[len(frames)-1]
	n.modifyRange(last.path, last.start, last.end-last.start, clearBytes)
}

func TestZeroedLogEndJustBeforeAPowerLossIsDamage(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		// The ninth entry starts a segment.
		n := newSeededNodeWithEntries(t, seed, 2+seed%9)
		n.host.LosePower()
		n.zeroLastFrame()
		n.requireCorrupt()
	}
}

// crashInRound appends entry index, and reports whether its callback ran before a crash at the given disk operation.
func (n *testNode) crashInRound(index uint64, operationCount int, mode simenv.CrashMode) (isAcknowledged bool) {
	process := n.host.Process()
	n.host.CrashAtDiskOperation(operationCount, mode, nil)
	n.log.OpenGroup(newGroupID(1)).Append(newEntryWrite(index, 3000), func() { isAcknowledged = process.IsAlive() })
	n.simulator.RunUntil(func() bool { return isAcknowledged || !process.IsAlive() }, time.Minute)
	if process.IsAlive() {
		n.host.LosePower()
	}
	return isAcknowledged
}

// A reused file keeps the bad sectors of its earlier segment, which no write has reached yet.
func TestUnreadableBlocksAfterTheRecordedEndAreNoDamage(t *testing.T) {
	const entryCount = 3
	killed := newNodeWithEntries(t, entryCount)
	killed.host.Kill()
	for _, n := range []*testNode{killed, newNodeKilledInLastRound(t, entryCount)} {
		last := n.listFrames()[entryCount-1]
		n.faults.unreadable = []fileRange{{last.path, last.end, last.end + 3*blockSize}}
		require.NoError(t, n.open())
		for range 2 {
			require.NoError(t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity())
			require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), entryCount)
			n.restartAfterPowerLoss()
		}
	}
}

func TestUnreadableBlocksBeforeTheRecordedEndAreDamage(t *testing.T) {
	n := newNodeWithEntries(t, 3)
	n.host.Kill()
	last := n.listFrames()[2]
	n.faults.unreadable = []fileRange{{last.path, last.start, last.end + 3*blockSize}}
	n.requireCorrupt()
}

// A replica acknowledges every entry that Open returns, also one whose round did not finish.
func TestEndFileCoversTheEntriesThatOpenReturns(t *testing.T) {
	recoveredCount := 0
	for seed := range uint64(10 * powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 2)
		isAcknowledged := n.crashInRound(3, 1+int(seed%5), simenv.CrashMode{LosesPower: seed%2 == 0})
		require.NoError(t, n.open())
		require.NoError(t, n.log.OpenGroup(newGroupID(1)).CheckIntegrity(), "a crash is not damage")
		if len(readAllEntries(t, n.log.OpenGroup(newGroupID(1)))) == 3 && !isAcknowledged {
			recoveredCount++
		}
		n.host.LosePower()
		n.zeroLastFrame()
		n.requireCorrupt()
	}
	require.Positive(t, recoveredCount)
}

// Open creates the file for a log without groups, as for one of an earlier version. With free files at hand, nothing else syncs the directory.
func TestNewEndFileSurvivesAPowerLoss(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newTestNode(t, seed)
		n.recycleSegments()
		n.host.Kill()
		n.host.Disk().Delete(n.log.getEndFilePath())
		require.NoError(t, n.open())
		n.appendAndWait(newGroupID(1), newEntryWrite(1, 3000))
		n.appendAndWait(newGroupID(1), newEntryWrite(2, 3000))
		n.host.LosePower()
		afterPowerLoss := n.host.Disk().Clone()
		require.NoError(t, n.open())
		require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 2)

		n.host.Kill()
		n.host.ReplaceDisk(afterPowerLoss)
		n.zeroLastFrame()
		n.requireCorrupt()
	}
}

// endFileLosses destroy every copy in the END file at path.
var endFileLosses = map[string]func(disk *simenv.Disk, path string){
	"deleted":    func(disk *simenv.Disk, path string) { disk.Delete(path) },
	"empty":      func(disk *simenv.Disk, path string) { disk.Truncate(path, 0) },
	"zeroed":     func(disk *simenv.Disk, path string) { disk.Overwrite(path, make([]byte, endCopyCount*blockSize), 0) },
	"unreadable": func(disk *simenv.Disk, path string) { disk.MakeUnreadable(path, 0, endCopyCount*blockSize) },
	"foreign": func(disk *simenv.Disk, path string) {
		disk.Truncate(path, 0)
		disk.Overwrite(path, logEnd{}.encode(1), 0)
	},
}

func TestLostEndFileIsALostEnd(t *testing.T) {
	for name, destroy := range endFileLosses {
		t.Run(name, func(t *testing.T) {
			n, id := newNodeWithEntries(t, 3), newGroupID(1)
			n.host.LosePower()
			n.zeroLastFrame()
			destroy(n.host.Disk(), n.log.getEndFilePath())
			damaged := n.host.Disk().Clone()
			n.requireCorrupt()
			require.True(t, n.log.HasLostEnd())

			// The verdict outlasts the replacement of the file, and spares later groups.
			n.appendAndWait(newGroupID(2), newEntryWrite(1, 10))
			n.host.LosePower()
			n.requireCorrupt()
			require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(2))), 1)

			n.host.Kill()
			n.host.ReplaceDisk(damaged)
			require.NoError(t, durable.ReplaceFile(damaged.FS(), n.log.getAcceptLossPath(), nil))
			require.NoError(t, n.open())
			n.restartAfterPowerLoss()
			require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 2)
		})
	}
}

func TestOneCopyInTheEndFileIsEnough(t *testing.T) {
	for index := range endCopyCount {
		for _, isUnreadable := range []bool{false, true} {
			for _, hasLostFrame := range []bool{false, true} {
				n := newNodeWithEntries(t, 3)
				n.host.LosePower()
				if isUnreadable {
					n.host.Disk().MakeUnreadable(n.log.getEndFilePath(), index*blockSize, blockSize)
				} else {
					n.host.Disk().Overwrite(n.log.getEndFilePath(), make([]byte, blockSize), index*blockSize)
				}
				if hasLostFrame {
					n.zeroLastFrame()
					n.requireCorrupt()
				} else {
					require.NoError(t, n.open())
					require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 3)
				}
			}
		}
	}
}

func TestUnwritableEndFileIsReplaced(t *testing.T) {
	for seed := range uint64(10 * powerLossCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newSeededNodeWithEntries(t, seed, 2)
			n.host.Disk().MakeUnwritable(n.log.getEndFilePath())
			isAcknowledged := n.crashInRound(3, 1+int(seed%20), simenv.CrashMode{LosesPower: true})
			require.True(t, isAcknowledged || seed%20 < 19, "the round has fewer than 20 disk operations")
			if isAcknowledged {
				n.zeroLastFrame()
				n.requireCorrupt()
				return
			}
			require.NoError(t, n.open())
			require.GreaterOrEqual(t, len(readAllEntries(t, n.log.OpenGroup(newGroupID(1)))), 2)
		})
	}
}

// The segment has room for the frame, but the disk has none for another END file.
func TestNoCallbackRunsUntilTheEndFileIsSynced(t *testing.T) {
	n, id := newNodeWithEntries(t, 2), newGroupID(1)
	n.simulator.RunFor(time.Second)
	n.faults.isUnwritable = func(path string) bool { return strings.HasSuffix(path, endFileName) }
	n.host.SetDiskFull(true)
	var completed []int
	n.log.OpenGroup(id).Append(newEntryWrite(3, 3000), func() { completed = append(completed, 1) })
	n.simulator.RunFor(2 * time.Millisecond)
	n.log.OpenGroup(id).Append(Write{Truncate: 1}, func() { completed = append(completed, 2) })
	n.simulator.RunFor(2 * time.Millisecond)
	require.ErrorIs(t, n.log.GetHealth().Err, syscall.EIO)
	require.Equal(t, 4*time.Millisecond, n.log.GetHealth().PendingAge)
	require.Greater(t, n.log.GetHealth().StallDuration, 3*time.Millisecond, "the frames of the retries are no progress")
	require.Empty(t, completed)

	n.faults.isUnwritable = nil
	require.True(t, n.simulator.RunUntil(func() bool { return len(completed) == 2 }, time.Second))
	require.Equal(t, []int{1, 2}, completed)
	require.Equal(t, Health{}, n.log.GetHealth())
	n.restartAfterPowerLoss()
	require.Len(t, readAllEntries(t, n.log.OpenGroup(id)), 2)
}

func TestAcceptLossFileOutlastsItsDeletion(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 12)
		n.host.Kill()
		n.host.Disk().Truncate(n.log.segments[len(n.log.segments)-1].file.path, 0)
		require.NoError(t, durable.ReplaceFile(n.host.Disk().FS(), n.log.getAcceptLossPath(), nil))
		require.NoError(t, n.open())

		n.restartAfterPowerLoss()
		require.Len(t, readAllEntries(t, n.log.OpenGroup(newGroupID(1))), 8)
		require.NoError(t, n.log.CheckGroupList())
	}
}

// It would otherwise accept the next loss too.
func TestAcceptLossFileStaysDeletedAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(powerLossCount) {
		n := newSeededNodeWithEntries(t, seed, 3)
		n.host.Kill()
		require.NoError(t, durable.ReplaceFile(n.host.Disk().FS(), n.log.getAcceptLossPath(), nil))
		require.NoError(t, n.open())
		n.host.LosePower()
		_, err := n.host.Disk().FS().Stat(n.log.getAcceptLossPath())
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
