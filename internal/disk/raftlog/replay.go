package raftlog

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// replayer rebuilds the groups from frames and the gaps between them. A gap is a
// range of synced frames that cannot be read, and may have held any records.
type replayer struct {
	log    *Log
	groups map[GroupID]*replayedGroup
	// openGap describes the last gap if no frame since has listed all groups.
	openGap    error
	frameCount int
	// hasSummary is false for a log of version 1, which has no owner either.
	hasSummary  bool
	owner       keyspace.NodeID
	lastSummary summaryFingerprint
	// minFileSize is the last file size record. No write or crash shortens a file.
	minFileSize int64
	// hasFileSize means that a segment is of version 3, whose writer creates the END file first.
	hasFileSize bool
}

// replayedGroup is a group with what the replay has proven about it.
type replayedGroup struct {
	*Group
	// gap describes the last gap, while the entries before it may be obsolete.
	gap error
	// suffixStart precedes the entries that were written after gap, if hasSuffix.
	suffixStart EntryID
	hasSuffix   bool
	// commitBeforeGap is the commit index at the first gap since gap was nil.
	commitBeforeGap uint64
	// offsetTerm is the term at entryOffset, or zero if that is unknown.
	offsetTerm uint64
	// lastFrame is the value of frameCount at the group's last record.
	lastFrame int
}

func newReplayer(l *Log) *replayer {
	return &replayer{log: l, groups: map[GroupID]*replayedGroup{}}
}

// addGap takes an error that wraps ErrCorrupt.
func (r *replayer) addGap(gap error) {
	r.openGap = gap
	for _, g := range r.groups {
		if g.gap == nil {
			g.commitBeforeGap = g.hardState.commit
		}
		g.gap, g.hasSuffix = gap, false
	}
}

func (r *replayer) openGroup(id GroupID) *replayedGroup {
	g := r.groups[id]
	if g == nil {
		g = &replayedGroup{Group: r.log.OpenGroup(id), gap: r.openGap}
		g.isStored, r.groups[id] = true, g
	}
	g.lastFrame = r.frameCount
	return g
}

func (r *replayer) dropGroup(g *replayedGroup) {
	g.drop()
	delete(r.groups, g.id)
}

// replayFrame applies a payload that starts at position start.
func (r *replayer) replayFrame(payload []byte, start position, startsSegment bool) error {
	r.frameCount++
	reader := wire.NewReader(payload)
	for reader.Len() > 0 {
		record := payload[len(payload)-reader.Len():]
		kind, id := recordKind(reader.Byte()), readGroupID(&reader)
		if kind == recordSummary {
			r.replaySummary(&reader)
			r.recordSummary(record[:len(record)-reader.Len()])
			continue
		}
		if kind == recordFileSize {
			r.minFileSize, r.hasFileSize = int64(reader.Uint64()), true
			continue
		}
		switch g := r.openGroup(id); kind {
		case recordEntry:
			g.replayEntry(&reader, reader.Uvarint(), start+position(len(payload)))
		case recordVersion1Entry:
			g.replayEntry(&reader, 0, start+position(len(payload)))
		case recordHardState:
			g.hardState = readHardState(&reader)
		case recordTruncate:
			g.replayTruncation(readEntryID(&reader))
			g.truncateFragments()
		case recordReset:
			g.reset(readEntryID(&reader))
			g.gap, g.offsetTerm = nil, g.truncated.Term
		case recordRevert:
			g.replayRevert(readEntryID(&reader), readEntryID(&reader))
		case recordAcceptedLoss:
			g.corruption, g.fragments = nil, nil
		case recordMetadata:
			g.metadata = slices.Clone(reader.Bytes())
		case recordDrop:
			r.dropGroup(g)
		default:
			reader.Fail()
		}
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if startsSegment {
		// Version 1 restates every group here, without its last entry and digest.
		r.closeGap()
	}
	return nil
}

// closeGap runs when the current frame has listed all groups.
func (r *replayer) closeGap() {
	r.openGap = nil
	for _, g := range r.groups {
		if g.lastFrame != r.frameCount {
			r.dropGroup(g)
		}
	}
}

func (r *replayer) replaySummary(reader *wire.Reader) {
	r.hasSummary, r.owner = true, keyspace.NodeID(reader.Uvarint())
	for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
		summary := readGroupSummary(reader)
		r.openGroup(summary.id).applySummary(summary)
	}
	r.closeGap()
}

func (g *replayedGroup) replayEntry(reader *wire.Reader, previousTerm uint64, payloadEnd position) {
	index, term, entryType, data := reader.Uvarint(), reader.Uvarint(), reader.Uvarint(), reader.Bytes()
	if index == 0 || index == math.MaxUint64 {
		reader.Fail()
		return
	}
	previous := EntryID{Index: index - 1, Term: previousTerm}
	// Version 1 lacks the previous term, but entries of one term come from one leader's log.
	if current := g.getCurrentFragment(); g.gap != nil && !g.hasSuffix && current.getEntryID(previous.Index).Term != cmp.Or(previousTerm, term) {
		g.keepFragment(current)
		g.restartAfter(previous)
	}
	if index <= g.entryOffset || previous.Index > g.getLastIndex() {
		// The entries before this one were in a gap, or in a segment that has been released.
		g.restartAfter(previous)
	}
	if !g.hasSuffix || previous.Index < g.suffixStart.Index {
		g.suffixStart, g.hasSuffix = previous, true
	}
	g.putEntry(index, indexEntry{
		term: term, position: payloadEnd - position(reader.Len()+len(data)), size: uint32(len(data)),
		checksum: crc32.Checksum(data, castagnoli), entryType: raftpb.EntryType(entryType),
	})
}

func (g *replayedGroup) replayTruncation(through EntryID) {
	g.truncated = through
	g.discardPrefix(through)
}

func (g *replayedGroup) discardPrefix(through EntryID) {
	if through.Index >= g.entryOffset {
		g.discardThrough(through.Index)
		g.offsetTerm = through.Term
	}
}

func (g *replayedGroup) discardBeforeSuffix() {
	if g.entryOffset < g.suffixStart.Index {
		current := g.getCurrentFragment()
		current.suffixIndex = g.suffixStart.Index
		g.keepFragment(current)
	}
	g.discardPrefix(g.suffixStart)
}

func (g *replayedGroup) restartAfter(previous EntryID) {
	g.discard(g.entries)
	g.entries, g.entryOffset, g.offsetTerm = nil, previous.Index, previous.Term
}

func (g *replayedGroup) applySummary(summary groupSummary) {
	if g.gap != nil && g.digest != summary.digest {
		// The gap held entries of this group, which may have replaced earlier ones.
		if g.hasSuffix {
			g.discardBeforeSuffix()
		} else {
			g.keepFragment(g.getCurrentFragment())
			g.restartAfter(summary.last)
		}
	}
	if summary.lostIndex > g.entryOffset || summary.isCorrupt && summary.last.Index != g.getLastIndex() {
		// An earlier start has discarded these entries.
		g.keepFragment(g.getCurrentFragment())
	}
	if g.replayTruncation(summary.truncated); !summary.isCorrupt && summary.lostIndex < summary.truncated.Index {
		g.truncateFragments()
	}
	if len(g.entries) == 0 || g.getLastIndex() != summary.last.Index {
		g.restartAfter(summary.last)
	}
	g.hardState, g.metadata, g.digest, g.lostIndex = summary.hardState, summary.metadata, summary.digest, summary.lostIndex
	g.gap, g.corruption = nil, nil
	if summary.isCorrupt {
		g.corruption = g.newEarlierDamageError()
	}
}

// finish leaves every group either with proven contents, or with an error and the entries of an earlier time.
func (r *replayer) finish() {
	r.log.groupListError = r.openGap
	for _, g := range r.groups {
		g.finish(r.openGap)
	}
}

func (g *replayedGroup) finish(openGap error) {
	corruption := cmp.Or(openGap, g.corruption)
	if g.gap != nil && g.hasSuffix && corruption == nil {
		g.discardBeforeSuffix()
	} else if g.gap != nil {
		// A later commit index may refer to entries that have replaced the remaining ones.
		corruption, g.hardState.commit = cmp.Or(corruption, g.gap), min(g.hardState.commit, g.commitBeforeGap)
	}
	if g.entryOffset < g.truncated.Index {
		corruption = cmp.Or(corruption, fmt.Errorf("%w: group %v in %s is truncated through index %d, but has entry %d",
			ErrCorrupt, g.id, g.log.config.Directory, g.truncated.Index, g.entryOffset+1))
		g.truncated = EntryID{Index: g.entryOffset, Term: g.offsetTerm}
	}
	if g.corruption = corruption; g.entryOffset > g.truncated.Index {
		if g.offsetTerm == 0 && len(g.entries) > 0 {
			// A version 1 entry lacks the previous term, which a truncation point needs.
			g.discardPrefix(EntryID{Index: g.entryOffset + 1, Term: g.entries[0].term})
		}
		g.truncated, g.lostIndex = EntryID{Index: g.entryOffset, Term: g.offsetTerm}, g.entryOffset
	}
}
