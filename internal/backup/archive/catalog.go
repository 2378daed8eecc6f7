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

// findBase returns the newest of bases that is at most snapshotTS, or zero.
func findBase(bases []keyspace.Timestamp, snapshotTS keyspace.Timestamp) keyspace.Timestamp {
	count, _ := slices.BinarySearch(bases, snapshotTS+1)
	if count == 0 {
		return 0
	}
	return bases[count-1]
}

var errNoBase = fmt.Errorf("%w: the directory %s has no complete base", ErrNotRecoverable, basesDirectory)

// findSnapshot returns the snapshot of the millisecond that holds until, or the latest one if until is zero.
// That of a time may still lie in a gap, which ReadPlan finds.
func findSnapshot(ctx context.Context, store objectstore.Store, until time.Time) (keyspace.Timestamp, error) {
	bases, err := ListBases(ctx, store)
	if err != nil {
		return 0, err
	}
	if len(bases) == 0 {
		return 0, errNoBase
	}
	latestTS := bases[len(bases)-1]
	listedTS := latestTS
	if until = until.Truncate(time.Millisecond); until.Before(latestTS.Time()) && !until.Before(bases[0].Time()) {
		listedTS = keyspace.NewTimestamp(until) - 1
	}
	windows, err := listWindows(ctx, store, changesDirectory, listedTS)
	if err != nil {
		return 0, err
	}
	if len(windows) > 0 {
		latestTS = max(latestTS, windows[len(windows)-1].UntilTS)
	}
	if until.IsZero() {
		return latestTS, nil
	}
	if until.Before(bases[0].Time()) || until.After(latestTS.Time()) {
		return 0, fmt.Errorf("%s is %w: the backup lasts from %s until %s",
			until.UTC().Format(time.RFC3339Nano), ErrNotRecoverable, FormatTime(bases[0]), FormatTime(latestTS))
	}
	for _, baseTS := range bases {
		windows = append(windows, Window{AfterTS: baseTS - 1, UntilTS: baseTS})
	}
	return selectSnapshot(windows, until, latestTS.GetBand()), nil
}

// selectSnapshot returns the last timestamp of a millisecond that one of windows covers. It has the
// source's band, so that the restored cluster selects another.
func selectSnapshot(windows []Window, millisecond time.Time, band keyspace.Band) keyspace.Timestamp {
	// The last counter but one of a band is above all that the oracle issues in it, and is no cluster's tag.
	const bandSize = 1 << (keyspace.LogicalBits - 2)
	firstTS := keyspace.NewTimestamp(millisecond)
	lastTS := firstTS + (keyspace.Timestamp(band)+1)*bandSize - 2
	var coveredTS keyspace.Timestamp
	for _, window := range windows {
		if window.UntilTS >= firstTS && !(window.AfterTS + 1).Time().After(millisecond) {
			coveredTS = max(coveredTS, min(max(lastTS, window.AfterTS+1), window.UntilTS))
		}
	}
	return cmp.Or(coveredTS, lastTS)
}

// findChain returns windows that cover the timestamps from baseTS to snapshotTS. windows is sorted by UntilTS.
func findChain(windows []Window, baseTS, snapshotTS keyspace.Timestamp) (chain []Window, err error) {
	windows = slices.Clone(windows)
	slices.SortStableFunc(windows, func(a, b Window) int { return cmp.Compare(a.AfterTS, b.AfterTS) })
	for reachedTS := baseTS; reachedTS < snapshotTS; reachedTS = chain[len(chain)-1].UntilTS {
		var longest Window
		for ; len(windows) > 0 && windows[0].AfterTS <= reachedTS; windows = windows[1:] {
			if windows[0].UntilTS > longest.UntilTS {
				longest = windows[0]
			}
		}
		if longest.UntilTS <= reachedTS {
			return nil, newGapError(windows, reachedTS, snapshotTS)
		}
		chain = append(chain, longest)
	}
	return chain, nil
}

func newGapError(laterWindows []Window, reachedTS, snapshotTS keyspace.Timestamp) error {
	cause := "no backup ran afterwards, or its manifests are missing"
	if len(laterWindows) > 0 && laterWindows[0].AfterTS < snapshotTS {
		gap := Window{AfterTS: reachedTS, UntilTS: laterWindows[0].AfterTS}
		cause = fmt.Sprintf("the manifest %s, or the base %s, is missing",
			gap.getManifestName(), Window{UntilTS: gap.UntilTS}.getManifestName())
	}
	return fmt.Errorf("%s is %w: %s; the nearest earlier time that is recoverable is %s", FormatTime(snapshotTS),
		ErrNotRecoverable, cause, FormatTime(reachedTS))
}
