package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// PruneResult describes a Prune.
type PruneResult struct {
	DeletedObjectCount int   `json:"deleted_object_count"`
	DeletedBytes       int64 `json:"deleted_bytes"`
	// RecoverableFrom is the time of the oldest base that remains.
	RecoverableFrom time.Time `json:"recoverable_from"`
}

// Prune deletes what no time from before on needs: everything older than the last base that precedes it.
// It deletes nothing unless it has read all of that base. It is safe beside a running backup, and to repeat.
func Prune(ctx context.Context, store objectstore.Store, before time.Time) (result PruneResult, err error) {
	header, err := ReadHeader(ctx, store)
	if err != nil {
		return result, err
	}
	catalog, err := ReadCatalog(ctx, store)
	if err != nil {
		return result, err
	}
	latestTS, err := catalog.findSnapshot(ctx, store, header.ID, time.Time{})
	if err == nil {
		_, err = catalog.listPaths(latestTS)
	}
	if err != nil {
		return result, fmt.Errorf("nothing was deleted, because %w", err)
	}
	keptTS := catalog.findKeptBase(before)
	if result.RecoverableFrom = keptTS.Time().UTC(); !result.RecoverableFrom.Before(before) {
		return result, nil
	}
	// Without an earlier base, nothing that is deleted can be restored. So only one prune reads each base.
	plan, err := ReadPlan(ctx, store, header.ID, Path{BaseTS: keptTS, SnapshotTS: keptTS})
	if err == nil && keptTS > catalog.bases[0] {
		err = plan.checkDigests(ctx, store)
	} else if err == nil {
		err = plan.checkObjects(ctx, store)
	}
	if err != nil {
		return result, fmt.Errorf("nothing was deleted, because the base that would remain cannot be read: %w", err)
	}
	directories, err := listClaimDirectories(ctx, store, Claim{})
	if err != nil {
		return result, err
	}
	for _, directory := range slices.Concat([]string{basesDirectory, changesDirectory, dataDirectory, progressDirectory}, directories) {
		if err := pruneDirectory(ctx, store, directory, keptTS, &result); err != nil {
			return result, err
		}
	}
	return result, deleteEmptyDirectories(ctx, store, directories[:max(len(directories)-1, 0)])
}

// deleteEmptyDirectories keeps the root of a file system small. A bucket lists no empty directory.
func deleteEmptyDirectories(ctx context.Context, store objectstore.Store, directories []string) error {
	rootEntries, err := store.List(ctx, "", "")
	for _, root := range rootEntries {
		if _, isFound := slices.BinarySearch(directories, root.Name); isFound {
			if entries, err := store.List(ctx, root.Name, ""); err != nil || len(entries) > 0 {
				return err
			}
			// A late claim may have arrived since, and the next prune then deletes the directory.
			_ = store.Delete(ctx, []string{root.Name})
		}
	}
	return err
}

// findKeptBase returns the last base that precedes before and restores its own time, or else the first.
// It skips one that another history spans, because a prune would delete the evidence of their fork.
func (c *Catalog) findKeptBase(before time.Time) keyspace.Timestamp {
	for _, baseTS := range slices.Backward(c.bases) {
		if !baseTS.Time().Before(before.Truncate(time.Millisecond)) {
			continue
		}
		found, bases, err := c.findBranch(baseTS)
		if err == nil && slices.Contains(bases, baseTS) && !slices.ContainsFunc(c.branches, func(b *branch) bool {
			return found.overlaps(b) && b.contains(baseTS)
		}) {
			return baseTS
		}
	}
	return c.bases[0]
}

func isPruned(directory, name string, keptTS keyspace.Timestamp) bool {
	if claim, isValid := parseClaim(directory, name); isValid {
		return claim.UntilTS < keptTS
	}
	window, isValid := parseWindow(directory, name)
	return isValid && window.UntilTS <= keptTS && window != (Window{UntilTS: keptTS})
}

func pruneDirectory(ctx context.Context, store objectstore.Store, directory string, keptTS keyspace.Timestamp, result *PruneResult) error {
	entries, err := store.List(ctx, directory, "")
	if err != nil {
		return err
	}
	var names []string
	for _, entry := range entries {
		if isPruned(directory, entry.Name, keptTS) {
			names, result.DeletedBytes = append(names, entry.Name), result.DeletedBytes+entry.Size
		}
	}
	if result.DeletedObjectCount += len(names); directory != basesDirectory {
		return store.Delete(ctx, names)
	}
	// The oldest base goes last, because it shows which of two histories was there first.
	for _, name := range slices.Backward(names) {
		if err := store.Delete(ctx, []string{name}); err != nil {
			return err
		}
	}
	return nil
}
