package raftlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeRandomHistory leaves the node stopped, with every write durable.
func (h *crashHistory) writeRandomHistory() {
	random := h.simulator.Random()
	settle := func() {
		h.log.Probe(0)
		h.simulator.RunFor(100 * time.Millisecond)
	}
	for range 10 + random.IntN(200) {
		for range 1 + random.IntN(3) {
			h.appendRandomWrite()
		}
		switch random.IntN(50) {
		case 0:
			h.faults.failureCount = 1 + random.IntN(2)
		case 1:
			settle()
			h.restartAfterPowerLoss()
		case 2, 3:
			h.simulator.RunFor(summaryInterval)
		}
		h.simulator.RunFor(h.simulator.DrawDuration(0, 2*time.Millisecond))
	}
	h.faults.failureCount = 0
	settle()
	if random.IntN(2) == 0 {
		h.closeAndStop()
		return
	}
	for target := h.completedCount + random.IntN(10); h.durableCount < target; h.simulator.RunFor(10 * time.Millisecond) {
		h.appendRandomWrite()
	}
	h.host.Kill()
}

// damageRandomly damages one segment file, most often at the start of one of frames.
func (n *testNode) damageRandomly(frames []fileRange) {
	random := n.simulator.Random()
	files := slices.DeleteFunc(n.listFiles(), func(file fileRange) bool { return !strings.HasSuffix(file.path, segmentFileSuffix) || file.end == 0 })
	if len(files) == 0 {
		return
	}
	file := files[random.IntN(len(files))]
	start := random.Int64N(file.end)
	if frame := frames[random.IntN(len(frames))]; random.IntN(4) > 0 {
		if i := slices.IndexFunc(files, frame.overlaps); i >= 0 {
			file, start = files[i], min(frame.start+random.Int64N(2*frameHeaderSize), files[i].end-1)
		}
	}
	blocks := fileRange{file.path, alignDown(start), min(alignDown(start)+blockSize<<random.IntN(3), file.end)}
	switch random.IntN(9) {
	case 0, 1:
		n.modifyRange(file.path, start, 1, func(content []byte) { content[0] ^= 1 << random.IntN(8) })
	case 2, 3:
		n.modifyRange(file.path, blocks.start, blocks.end-blocks.start, clearBytes)
	case 4:
		n.faults.unreadable = append(n.faults.unreadable, blocks)
	case 5:
		n.faults.unreadable = append(n.faults.unreadable, file)
	case 6:
		n.writeFile(file.path, n.readFile(file.path)[:start])
	case 7:
		require.NoError(n.t, n.host.Disk().FS().Remove(file.path))
	case 8:
		n.writeFile(file.path, n.readFile(files[random.IntN(len(files))].path))
	}
}

// swapRandomFiles changes nothing that matters, because names say nothing about segments.
func (n *testNode) swapRandomFiles(frames []fileRange) {
	random := n.simulator.Random()
	first, second := frames[random.IntN(len(frames))].path, frames[random.IntN(len(frames))].path
	firstContent, secondContent := n.readFile(first), n.readFile(second)
	n.writeFile(first, secondContent)
	n.writeFile(second, firstContent)
	for i, frame := range frames {
		switch frame.path {
		case first:
			frames[i].path = second
		case second:
			frames[i].path = first
		}
	}
}

// isExplainedBy reports whether every group of l is corrupt, equals its state in
// expected, or lacks a prefix of those entries and says so.
func isExplainedBy(l *Log, actual, expected logModel) bool {
	if len(actual) != len(expected) {
		return false
	}
	for id, group := range actual {
		g := l.OpenGroup(id)
		model, exists := expected[id]
		if exists && g.CheckIntegrity() != nil {
			continue
		}
		if lostCount := len(model.entries) - len(group.entries); lostCount > 0 && g.CheckRecoverable(group.truncated.Index-1) != nil {
			model.truncated, model.entries = model.entries[lostCount-1].id, model.entries[lostCount:]
		}
		if !exists || g.CheckRecoverable(group.truncated.Index) != nil || !(logModel{id: model}).equals(logModel{id: group}) {
			return false
		}
	}
	return true
}

type verdict struct{ isCorrupt, hasLostEntries bool }

func readVerdicts(l *Log) map[GroupID]verdict {
	verdicts := map[GroupID]verdict{}
	for _, id := range l.ListGroups() {
		g := l.OpenGroup(id)
		verdicts[id] = verdict{isCorrupt: g.CheckIntegrity() != nil, hasLostEntries: g.CheckRecoverable(0) != nil}
	}
	return verdicts
}

// After any damage every group has its true state or an error, and keeps both through
// restarts and recycling.
func TestDamageGivesTheTrueStateOrAnError(t *testing.T) {
	verdictCounts := map[verdict]int{}
	for seed := range uint64(3 * *seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &crashHistory{testNode: newTestNode(t, seed), states: []logModel{{}}}
			h.writeRandomHistory()
			frames, allowed := h.listFrames(), h.states[h.durableCount:]
			h.swapRandomFiles(frames)
			for range 1 + h.simulator.Random().IntN(3) {
				h.damageRandomly(frames)
			}
			require.NoError(t, h.open())
			actual, verdicts := readModel(t, h.log), readVerdicts(h.log)
			for _, groupVerdict := range verdicts {
				verdictCounts[groupVerdict]++
				require.True(t, groupVerdict.isCorrupt || h.log.CheckGroupList() == nil)
			}
			require.True(t, h.log.CheckGroupList() != nil ||
				slices.ContainsFunc(allowed, func(expected logModel) bool { return isExplainedBy(h.log, actual, expected) }))

			for _, work := range []func(){func() {}, func() { h.log.Probe(0) }, h.recycleSegments} {
				work()
				h.simulator.RunFor(time.Second)
				h.restartAfterPowerLoss()
				require.True(t, actual.equals(readModel(t, h.log)))
				require.Equal(t, verdicts, readVerdicts(h.log))
			}
		})
	}
	t.Logf("groups by verdict: %+v", verdictCounts)
	require.Len(t, verdictCounts, 3, "the seeds must include whole groups, lost entries and corrupt groups")
}
