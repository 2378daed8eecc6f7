package archive

import (
	"context"
	"fmt"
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
// It deletes nothing if an object of that base is missing. It is safe beside a running backup, and to repeat.
func Prune(ctx context.Context, store objectstore.Store, before time.Time) (result PruneResult, err error) {
	if _, err := ReadHeader(ctx, store); err != nil {
		return result, err
	}
	bases, err := ListBases(ctx, store)
	if err != nil {
		return result, err
	}
	if len(bases) == 0 {
		return result, errNoBase
	}
	keptTS := bases[0]
	for _, baseTS := range bases {
		if baseTS.Time().Before(before.Truncate(time.Millisecond)) {
			keptTS = baseTS
		}
	}
	if result.RecoverableFrom = keptTS.Time().UTC(); !result.RecoverableFrom.Before(before) {
		return result, nil
	}
	plan, err := ReadPlan(ctx, store, keptTS)
	if err == nil {
		err = plan.checkObjects(ctx, store)
	}
	if err != nil {
		return result, fmt.Errorf("nothing was deleted, because the base that would remain is incomplete: %w", err)
	}
	for _, directory := range []string{basesDirectory, changesDirectory, dataDirectory} {
		if err := pruneDirectory(ctx, store, directory, keptTS, &result); err != nil {
			return result, err
		}
	}
	return result, nil
}

func pruneDirectory(ctx context.Context, store objectstore.Store, directory string, keptTS keyspace.Timestamp, result *PruneResult) error {
	entries, err := store.List(ctx, directory, "")
	if err != nil {
		return err
	}
	var names []string
	for _, entry := range entries {
		window, isValid := parseWindow(directory, entry.Name)
		if isValid && window.UntilTS <= keptTS && window != (Window{UntilTS: keptTS}) {
			names, result.DeletedBytes = append(names, entry.Name), result.DeletedBytes+entry.Size
		}
	}
	result.DeletedObjectCount += len(names)
	return store.Delete(ctx, names)
}
