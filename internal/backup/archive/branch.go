package archive

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// branch is a sequence of adjoining windows, which one history has written. Branches overlap only
// if release c7968569 has let two histories write, because it had no claims.
type branch struct {
	startTS, endTS keyspace.Timestamp
	windows        []Window
	// bases are those from which windows continue, oldest first.
	bases []keyspace.Timestamp
	// isFork is set if another branch continues from startTS with a window that ends earlier.
	isFork bool
}

// buildBranches returns the branches in the order of their first writes. An orphan is a window that no other follows,
// beside a branch that goes on. A failover leaves one, or else a history that ended at once. windows is sorted by UntilTS.
func buildBranches(bases []keyspace.Timestamp, windows []Window) (branches []*branch, orphans []Window) {
	lastEnds := make(map[keyspace.Timestamp]keyspace.Timestamp, len(windows))
	for _, window := range windows {
		lastEnds[window.AfterTS] = window.UntilTS
	}
	// An entry is nil once a branch has continued from its timestamp.
	branchesByEnd := make(map[keyspace.Timestamp]*branch, len(windows))
	for _, window := range windows {
		if lastEnds[window.UntilTS] == 0 && lastEnds[window.AfterTS] > window.UntilTS {
			orphans = append(orphans, window)
			continue
		}
		extended, isKnown := branchesByEnd[window.AfterTS]
		if extended == nil {
			extended = &branch{startTS: window.AfterTS, isFork: isKnown}
			branches = append(branches, extended)
		}
		extended.windows, extended.endTS = append(extended.windows, window), window.UntilTS
		if _, isShared := branchesByEnd[window.UntilTS]; isShared {
			extended = nil // Two histories chose one timestamp, so a later window may be that of either.
		}
		branchesByEnd[window.AfterTS], branchesByEnd[window.UntilTS] = nil, extended
	}
	for _, baseTS := range bases {
		branches = addBase(branches, bases, baseTS)
	}
	// A deposed coordinator can write one window after its successor has written some.
	branches = slices.DeleteFunc(slices.Clone(branches), func(b *branch) bool {
		return len(b.windows) == 1 && !slices.Contains(b.bases, b.startTS) && slices.ContainsFunc(branches, func(other *branch) bool {
			return other.startTS < b.endTS && b.endTS < other.endTS
		})
	})
	slices.SortStableFunc(branches, func(a, b *branch) int { return cmp.Compare(a.getFirstWriteTS(), b.getFirstWriteTS()) })
	return branches, orphans
}

// addBase gives baseTS to the branch that has it between two windows, or else to a branch of its own.
func addBase(branches []*branch, bases []keyspace.Timestamp, baseTS keyspace.Timestamp) []*branch {
	var spanning []*branch
	for _, b := range branches {
		if baseTS == b.startTS && !b.isFork || b.contains(baseTS) && b.getWindow(baseTS).UntilTS == baseTS {
			b.bases = append(b.bases, baseTS)
			return branches
		}
		if b.contains(baseTS) {
			spanning = append(spanning, b)
		}
	}
	if len(spanning) == 0 {
		return append(branches, &branch{startTS: baseTS, endTS: baseTS, bases: []keyspace.Timestamp{baseTS}})
	}
	// A failover of c7968569 could leave a base within the next leader's window, at whose end that leader wrote
	// the base again. Its prune may have deleted all earlier ones.
	if b := spanning[0]; len(spanning) == 1 && baseTS == bases[0] && slices.Contains(bases, b.getWindow(baseTS).UntilTS) {
		b.bases = append(b.bases, baseTS)
	}
	return branches
}

// contains reports whether a window holds timestamp.
func (b *branch) contains(timestamp keyspace.Timestamp) bool {
	return b.startTS < timestamp && timestamp <= b.endTS
}

func (b *branch) overlaps(other *branch) bool {
	return b != other && b.startTS < other.endTS && other.startTS < b.endTS
}

// findWindow returns the index of the first window that ends at timestamp or later.
func (b *branch) findWindow(timestamp keyspace.Timestamp) int {
	index, _ := slices.BinarySearchFunc(b.windows, timestamp, func(window Window, timestamp keyspace.Timestamp) int {
		return cmp.Compare(window.UntilTS, timestamp)
	})
	return index
}

// getWindow returns the window that holds timestamp, which the branch must contain.
func (b *branch) getWindow(timestamp keyspace.Timestamp) Window {
	return b.windows[b.findWindow(timestamp)]
}

// getWriteTS returns the end of the count-th window after afterTS, which is about when it was written.
func (b *branch) getWriteTS(afterTS keyspace.Timestamp, count int) keyspace.Timestamp {
	if index := b.findWindow(afterTS+1) + count - 1; index < len(b.windows) {
		return b.windows[index].UntilTS
	}
	return math.MaxUint64
}

// getFirstWriteTS ignores the start of a fork, which is as old as the disks that it ran on.
func (b *branch) getFirstWriteTS() keyspace.Timestamp {
	if b.isFork {
		return b.windows[0].UntilTS
	}
	return b.startTS
}

// isOriginalOf reports whether b was evidently being written before rival was, and also after it.
func (b *branch) isOriginalOf(rival *branch) bool {
	if len(b.bases) == 0 || b.bases[0] >= rival.getFirstWriteTS() || b.endTS <= rival.endTS {
		return false
	}
	if rival.isFork {
		return b.getWriteTS(rival.startTS, 2) < rival.getFirstWriteTS()
	}
	return b.getWriteTS(rival.startTS, 1) < rival.getWriteTS(rival.startTS, 2)
}

// conflictsAt reports whether b cannot stand for the archive's history until timestamp, because of rival.
func (b *branch) conflictsAt(timestamp keyspace.Timestamp, rival *branch) bool {
	switch {
	case !b.overlaps(rival) || b.isOriginalOf(rival):
		return false
	case b.getFirstWriteTS() >= rival.getFirstWriteTS():
		return true
	default:
		return timestamp >= rival.startTS && b.getWindow(timestamp).UntilTS >= rival.getFirstWriteTS()
	}
}

// describe names the manifest that starts the branch's own part after forkTS.
func (b *branch) describe(forkTS keyspace.Timestamp) string {
	first := Window{UntilTS: b.startTS}
	if b.startTS != forkTS || b.isFork || !slices.Contains(b.bases, forkTS) {
		first = b.getWindow(forkTS + 1)
	}
	return fmt.Sprintf("%s and lasts until %s", first.getManifestName(), FormatTime(b.endTS))
}

func newForkError(snapshotTS keyspace.Timestamp, first, second *branch) error {
	if second.getFirstWriteTS() < first.getFirstWriteTS() {
		first, second = second, first
	}
	forkTS := max(first.startTS, second.startTS)
	return fmt.Errorf("%s is %w: %w at %s, because a cluster and its copy or its old disks have both written to it. The first history continues with %s, "+
		"and the second with %s. Name a time that only the first had written, or move the manifests of the other history out of the destination",
		FormatTime(snapshotTS), ErrNotRecoverable, ErrForked, FormatTime(forkTS), first.describe(forkTS), second.describe(forkTS))
}
