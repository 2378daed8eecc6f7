package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// listWindows returns the windows of the manifests in directory that end above afterTS, sorted by their ends.
func listWindows(ctx context.Context, store objectstore.Store, directory string, afterTS keyspace.Timestamp) ([]Window, error) {
	entries, err := store.List(ctx, directory, Window{UntilTS: afterTS}.getName(directory))
	var windows []Window
	for _, entry := range entries {
		window, isValid := parseWindow(directory, entry.Name)
		if isValid && window.getManifestName() == entry.Name && window.UntilTS > afterTS {
			windows = append(windows, window)
		}
	}
	return windows, err
}

// ListBases returns the timestamps of the complete bases, oldest first.
func ListBases(ctx context.Context, store objectstore.Store) ([]keyspace.Timestamp, error) {
	windows, err := listWindows(ctx, store, basesDirectory, 0)
	timestamps := make([]keyspace.Timestamp, len(windows))
	for index, window := range windows {
		timestamps[index] = window.UntilTS
	}
	return timestamps, err
}

var errNoBase = fmt.Errorf("%w: the directory %s has no complete base", ErrNotRecoverable, basesDirectory)

// Catalog is the names of an archive's manifests. It selects the one history that each time restores.
type Catalog struct {
	// bases is not empty.
	bases    []keyspace.Timestamp
	branches []*branch
	orphans  []Window
}

// Path is the manifests of a snapshot: a base, and the adjoining windows that lead from it to Last.
// It denotes the same ones however the archive grows.
type Path struct {
	BaseTS, SnapshotTS keyspace.Timestamp
	// Last holds SnapshotTS. It is zero if that is BaseTS.
	Last Window
}

// ReadCatalog lists the manifests. Without a base, its error is ErrNotRecoverable.
func ReadCatalog(ctx context.Context, store objectstore.Store) (*Catalog, error) {
	windows, err := listWindows(ctx, store, changesDirectory, 0)
	if err != nil {
		return nil, err
	}
	// In this order, the bases include each one that a listed window or a concurrent prune relies on.
	bases, err := ListBases(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(bases) == 0 {
		return nil, errNoBase
	}
	catalog := &Catalog{bases: bases}
	windows = slices.DeleteFunc(windows, func(window Window) bool { return window.UntilTS <= bases[0] })
	catalog.branches, catalog.orphans = buildBranches(bases, windows)
	return catalog, nil
}

// findBranch returns the branch that restores snapshotTS, and the bases from which it can, oldest first.
// After a conflict, a branch needs a base from after the end of the other.
func (c *Catalog) findBranch(snapshotTS keyspace.Timestamp) (found *branch, bases []keyspace.Timestamp, err error) {
	index := slices.IndexFunc(c.branches, func(b *branch) bool { return b.contains(snapshotTS) || slices.Contains(b.bases, snapshotTS) })
	if index < 0 {
		return nil, nil, c.newGapError(snapshotTS)
	}
	found = c.branches[index]
	bases = slices.DeleteFunc(slices.Clone(found.bases), func(baseTS keyspace.Timestamp) bool { return baseTS > snapshotTS })
	for _, rival := range c.branches {
		if found.conflictsAt(snapshotTS, rival) {
			if bases = slices.DeleteFunc(bases, func(baseTS keyspace.Timestamp) bool { return baseTS <= rival.endTS }); len(bases) == 0 {
				return nil, nil, newForkError(snapshotTS, found, rival)
			}
		}
	}
	if len(bases) == 0 {
		return nil, nil, c.newGapError(snapshotTS)
	}
	return found, bases, nil
}

// listPaths returns one path to snapshotTS for each base that reaches it, newest first.
func (c *Catalog) listPaths(snapshotTS keyspace.Timestamp) (paths []Path, err error) {
	found, bases, err := c.findBranch(snapshotTS)
	for _, baseTS := range slices.Backward(bases) {
		path := Path{BaseTS: baseTS, SnapshotTS: snapshotTS}
		if baseTS < snapshotTS {
			path.Last = c.getFirstWritten(found.getWindow(snapshotTS), snapshotTS)
		}
		paths = append(paths, path)
	}
	return paths, err
}

// getFirstWritten returns window, unless an orphan with the same start has made timestamp recoverable earlier.
func (c *Catalog) getFirstWritten(window Window, timestamp keyspace.Timestamp) Window {
	for _, orphan := range c.orphans {
		if orphan.AfterTS == window.AfterTS && timestamp <= orphan.UntilTS && orphan.UntilTS < window.UntilTS {
			return orphan
		}
	}
	return window
}

func (c *Catalog) newGapError(snapshotTS keyspace.Timestamp) error {
	var reachedTS keyspace.Timestamp
	cause := "no backup ran afterwards, or its manifests are missing"
	for _, b := range c.branches {
		if len(b.bases) > 0 && b.endTS < snapshotTS {
			reachedTS = max(reachedTS, b.endTS)
		}
	}
	if reachedTS == 0 {
		return fmt.Errorf("%w at or before %s", errNoBase, FormatTime(snapshotTS))
	}
	if index := slices.IndexFunc(c.branches, func(b *branch) bool { return reachedTS < b.startTS && b.startTS < snapshotTS }); index >= 0 {
		gap := Window{AfterTS: reachedTS, UntilTS: c.branches[index].startTS}
		cause = fmt.Sprintf("the manifest %s, or the base %s, is missing", gap.getManifestName(), Window{UntilTS: gap.UntilTS}.getManifestName())
	}
	return fmt.Errorf("%s is %w: %s; the nearest earlier time that is recoverable is %s", FormatTime(snapshotTS),
		ErrNotRecoverable, cause, FormatTime(reachedTS))
}

// checkFirstWriter fails if b has diverged from a history that was there first. Only an explicit time restores such a branch.
func (c *Catalog) checkFirstWriter(b *branch) error {
	for _, rival := range c.branches {
		if b.overlaps(rival) && rival.getFirstWriteTS() <= b.getFirstWriteTS() {
			return newForkError(b.endTS, b, rival)
		}
	}
	return nil
}

// FindFirstBase returns the oldest base from which every time restores the history that has written a manifest
// until endTS. It fails with ErrForked if a restore does not take that history for the archive's own.
func (c *Catalog) FindFirstBase(endTS keyspace.Timestamp) (keyspace.Timestamp, error) {
	found, bases, err := c.findBranch(endTS)
	if err != nil {
		return 0, err
	}
	for _, rival := range c.branches {
		if found.overlaps(rival) && rival.contains(endTS) && rival.getWindow(endTS).UntilTS == endTS {
			return 0, newForkError(endTS, found, rival)
		}
	}
	return bases[0], c.checkFirstWriter(found)
}

// findLastBranch returns the branch that ends last. It skips those that ended before their first base was complete.
func (c *Catalog) findLastBranch(ctx context.Context, store objectstore.Store, id ID) (*branch, error) {
	branches := slices.SortedStableFunc(slices.Values(c.branches), func(a, b *branch) int { return cmp.Compare(b.endTS, a.endTS) })
	for _, b := range branches {
		if len(b.bases) > 0 {
			return b, nil
		}
		manifests, err := readManifests(ctx, store, id, b.windows[len(b.windows)-1:])
		if err != nil || !manifests[0].AwaitsBase {
			return b, err
		}
	}
	return nil, errNoBase
}

// findEndWithoutBase returns the last end above afterTS of a branch without a base, or zero.
func (c *Catalog) findEndWithoutBase(afterTS keyspace.Timestamp) (endTS keyspace.Timestamp) {
	for _, b := range c.branches {
		if len(b.bases) == 0 && b.endTS > afterTS {
			endTS = max(endTS, b.endTS)
		}
	}
	return endTS
}

// findSnapshot returns the snapshot of the millisecond that holds until, or the latest one if until is zero.
// It may still lie in a gap or in a conflict, which listPaths finds.
func (c *Catalog) findSnapshot(ctx context.Context, store objectstore.Store, id ID, until time.Time) (keyspace.Timestamp, error) {
	if until = until.Truncate(time.Millisecond); !until.IsZero() && !until.Before(c.bases[0].Time()) {
		if snapshotTS := c.selectCoveredSnapshot(until); snapshotTS != 0 {
			return snapshotTS, nil
		}
	}
	last, err := c.findLastBranch(ctx, store, id)
	switch {
	case err != nil:
		return 0, err
	case until.IsZero():
		return last.endTS, c.checkFirstWriter(last)
	case until.Before(c.bases[0].Time()) || until.After(last.endTS.Time()):
		return 0, fmt.Errorf("%s is %w: the backup lasts from %s until %s",
			until.UTC().Format(time.RFC3339Nano), ErrNotRecoverable, FormatTime(c.bases[0]), FormatTime(last.endTS))
	}
	return keyspace.NewTimestamp(until), nil
}

// selectCoveredSnapshot returns the last timestamp of a millisecond in the history that wrote it first, or zero.
func (c *Catalog) selectCoveredSnapshot(millisecond time.Time) (snapshotTS keyspace.Timestamp) {
	var selected *branch
	for _, b := range c.branches {
		// A clock that has been set back lets a later chain start within the same millisecond.
		if millisecond.Before(b.startTS.Time()) || millisecond.After(b.endTS.Time()) || selected != nil && (b.overlaps(selected) || len(b.bases) == 0) {
			continue
		}
		firstTS := max(keyspace.NewTimestamp(millisecond), b.startTS)
		band := b.endTS.GetBand()
		if b.contains(firstTS + 1) { // Later windows must not change the result.
			band = b.getWindow(firstTS + 1).UntilTS.GetBand()
		}
		selected, snapshotTS = b, min(max(GetLastOfMillisecond(millisecond, band), firstTS), b.endTS)
		if b.contains(firstTS) {
			if orphan := c.getFirstWritten(b.getWindow(firstTS), firstTS); orphan != b.getWindow(firstTS) {
				snapshotTS = min(snapshotTS, orphan.UntilTS)
			}
		}
		for _, baseTS := range b.bases {
			if baseTS.Time().Equal(millisecond) {
				snapshotTS = max(snapshotTS, baseTS)
			}
		}
	}
	return snapshotTS
}

// GetLastOfMillisecond returns the timestamp that stands for a millisecond. It has the source's band, so that the
// restored cluster selects another.
func GetLastOfMillisecond(millisecond time.Time, band keyspace.Band) keyspace.Timestamp {
	// The last counter but one of a band is above all that the oracle issues in it, and is no cluster's tag.
	const bandSize = 1 << (keyspace.LogicalBits - 2)
	return keyspace.NewTimestamp(millisecond) + (keyspace.Timestamp(band)+1)*bandSize - 2
}
