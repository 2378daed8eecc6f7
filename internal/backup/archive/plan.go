package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// These bound the encoded manifests and the objects in memory.
const (
	manifestBatchSize = 256
	objectBatchSize   = 16
)

// Plan lists the objects whose changes add up to one snapshot.
type Plan struct {
	ID ID
	Path
	// History tells the snapshot from one with the same timestamp in a copy of the archive that another history has continued.
	History string
	// SkippedUntilTS is the end of the later changes that a restore of the latest time skips, because they have no base. It is zero without any.
	SkippedUntilTS keyspace.Timestamp
	// Fallbacks lead to the same snapshot from earlier bases, newest first.
	Fallbacks []Path
	// Sorted holds the base's sorted objects, in the order of their keys.
	Sorted, Unsorted []PlannedObject
}

// PlannedObject is an object, of which the changes in Window count.
type PlannedObject struct {
	Object
	Window    Window
	Recipient string
}

// listChain returns the windows of the path, in order.
func (p Path) listChain(ctx context.Context, store objectstore.Store) (chain []Window, err error) {
	if p.SnapshotTS == p.BaseTS {
		return nil, nil
	}
	windows, err := listWindows(ctx, store, changesDirectory, p.BaseTS)
	if err != nil {
		return nil, err
	}
	chain = []Window{p.Last}
	for _, window := range slices.Backward(windows) {
		if window.UntilTS == chain[len(chain)-1].AfterTS {
			chain = append(chain, window)
		}
	}
	if slices.Reverse(chain); chain[0].AfterTS > p.BaseTS {
		return nil, fmt.Errorf("the manifest before %s: %w", chain[0].getManifestName(), objectstore.ErrNotFound)
	}
	return chain, nil
}

// ReadPlan reads and verifies the manifests of a path in the archive id.
func ReadPlan(ctx context.Context, store objectstore.Store, id ID, path Path) (*Plan, error) {
	chain, err := path.listChain(ctx, store)
	if err != nil {
		return nil, err
	}
	plan := &Plan{ID: id, Path: path}
	var reachedTS keyspace.Timestamp
	for batch := range slices.Chunk(slices.Insert(chain, 0, Window{UntilTS: plan.BaseTS}), manifestBatchSize) {
		manifests, err := readManifests(ctx, store, id, batch)
		if err != nil {
			return nil, err
		}
		for _, manifest := range manifests {
			plan.addObjects(&manifest, Window{AfterTS: reachedTS, UntilTS: min(manifest.UntilTS, path.SnapshotTS)})
			reachedTS, plan.History = manifest.UntilTS, fmt.Sprintf("%d-%x", manifest.UntilTS, manifest.ClaimToken)
		}
	}
	slices.SortStableFunc(plan.Sorted, func(a, b PlannedObject) int { return cmp.Compare(a.Start, b.Start) })
	return plan, nil
}

func (p *Plan) addObjects(manifest *Manifest, window Window) {
	for _, object := range manifest.Objects {
		if planned := (PlannedObject{object, window, manifest.Recipient}); object.IsSorted {
			p.Sorted = append(p.Sorted, planned)
		} else {
			p.Unsorted = append(p.Unsorted, planned)
		}
	}
}

// checkObjects lists the store, and names the first object that is missing or has another size.
func (p *Plan) checkObjects(ctx context.Context, store objectstore.Store) error {
	entries, err := store.List(ctx, dataDirectory, Window{UntilTS: p.BaseTS}.getName(dataDirectory))
	if err != nil {
		return err
	}
	for _, object := range slices.Concat(p.Sorted, p.Unsorted) {
		index, isFound := slices.BinarySearchFunc(entries, object.Name, func(entry objectstore.Entry, name string) int {
			return cmp.Compare(entry.Name, name)
		})
		if !isFound {
			return fmt.Errorf("%s: %w", object.Name, objectstore.ErrNotFound)
		}
		if size := entries[index].Size; size != object.Size {
			return fmt.Errorf("%s: %w: it has %d bytes, expected %d", object.Name, ErrDamaged, size, object.Size)
		}
	}
	return nil
}

// listSamples returns the smallest object of each recipient.
func (p *Plan) listSamples() []PlannedObject {
	objects := slices.Concat(p.Sorted, p.Unsorted)
	slices.SortStableFunc(objects, func(a, b PlannedObject) int {
		return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Size, b.Size))
	})
	return slices.CompactFunc(objects, func(a, b PlannedObject) bool { return a.Recipient == b.Recipient })
}

// Select returns the plan of the objects that may have a key in keys.
func (p *Plan) Select(keys keyspace.Range) *Plan {
	selectObjects := func(objects []PlannedObject) (selected []PlannedObject) {
		for index := range objects {
			if objects[index].GetKeys().Overlaps(keys) {
				selected = append(selected, objects[index])
			}
		}
		return selected
	}
	selected := *p
	selected.Sorted, selected.Unsorted = selectObjects(p.Sorted), selectObjects(p.Unsorted)
	return &selected
}

// Partition divides tables into ranges that can be restored independently. Each has about targetBytes of sorted
// records, or as many as of unsorted ones, because every part of a shard's range reads all of those.
func (p *Plan) Partition(tables []keyspace.Range, targetBytes int64) (parts []keyspace.Range) {
	for _, table := range tables {
		selected, starts := p.Select(table), []keyspace.Position{table.Start, table.End}
		for index := range selected.Unsorted {
			if object := &selected.Unsorted[index]; !object.ContinuesShard {
				starts = append(starts, object.Start)
			}
		}
		slices.Sort(starts)
		starts = slices.Compact(starts)
		for index, end := range starts[1:] {
			keys := keyspace.Range{Start: starts[index], End: end}
			parts = append(parts, selected.Select(keys).divide(keys, targetBytes)...)
		}
	}
	return parts
}

// divide ends each part at the start of a sorted object.
func (p *Plan) divide(keys keyspace.Range, targetBytes int64) (parts []keyspace.Range) {
	var unsortedBytes, partBytes int64
	for index := range p.Unsorted {
		unsortedBytes += p.Unsorted[index].RecordBytes
	}
	for index := range p.Sorted {
		object := &p.Sorted[index]
		if partBytes >= max(targetBytes, unsortedBytes) && object.Start > keys.Start {
			parts = append(parts, keyspace.Range{Start: keys.Start, End: object.Start})
			keys.Start, partBytes = object.Start, 0
		}
		partBytes += object.RecordBytes
	}
	return append(parts, keys)
}

// VerifySnapshot returns the plan of snapshotTS, or if that is zero of the time until, or else of the latest time. It checks
// that every object exists, and that identity, which is the text of an age identity file, decrypts one of each recipient.
func VerifySnapshot(
	ctx context.Context, store objectstore.Store, until time.Time, snapshotTS keyspace.Timestamp, identity string,
) (*Plan, error) {
	header, err := ReadHeader(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("no backup can be read there: %w", err)
	}
	catalog, err := ReadCatalog(ctx, store)
	if err != nil {
		return nil, err
	}
	if snapshotTS == 0 {
		if snapshotTS, err = catalog.findSnapshot(ctx, store, header.ID, until); err != nil {
			return nil, err
		}
	}
	paths, err := catalog.listPaths(snapshotTS)
	if err != nil {
		return nil, err
	}
	plan, err := VerifyPaths(ctx, store, header.ID, paths, identity)
	if err == nil && until.IsZero() {
		plan.SkippedUntilTS = catalog.findEndWithoutBase(snapshotTS)
	}
	return plan, err
}

// IsDamage reports an error that another path to the snapshot may avoid.
func IsDamage(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, objectstore.ErrNotFound)
}

// VerifyPaths returns the plan of the first of paths that passes the checks of VerifySnapshot. Otherwise it names the first damage.
func VerifyPaths(ctx context.Context, store objectstore.Store, id ID, paths []Path, identity string) (*Plan, error) {
	identities, err := ParseIdentities(identity)
	if err != nil {
		return nil, err
	}
	var damageErr error
	for index, path := range paths {
		plan, err := ReadPlan(ctx, store, id, path)
		if err == nil {
			plan.Fallbacks = paths[index+1:]
			err = plan.checkObjects(ctx, store)
		}
		if err == nil {
			_, err = ReadObjects(ctx, store, plan.listSamples(), identities)
		}
		if !IsDamage(err) {
			return plan, err
		}
		damageErr = cmp.Or(damageErr, err)
	}
	return nil, damageErr
}

// VerifyObjects reads and decrypts every object, and passes the size of each batch to onProgress.
// As in a restore, a damaged base replaces the plan with that of an earlier one.
func (p *Plan) VerifyObjects(ctx context.Context, store objectstore.Store, identity string, onProgress func(count int)) error {
	identities, err := ParseIdentities(identity)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.Concat(p.Sorted, p.Unsorted), objectBatchSize) {
		if _, err := ReadObjects(ctx, store, batch, identities); IsDamage(err) && len(p.Fallbacks) > 0 && p.IsBaseNamedIn(err.Error()) {
			fallback, fallbackErr := VerifyPaths(ctx, store, p.ID, p.Fallbacks, identity)
			if fallbackErr != nil {
				return fmt.Errorf("%w; from an earlier base: %w", err, fallbackErr)
			}
			fallback.SkippedUntilTS = p.SkippedUntilTS
			*p = *fallback
			return p.VerifyObjects(ctx, store, identity, onProgress)
		} else if err != nil {
			return err
		}
		onProgress(len(batch))
	}
	return nil
}

// IsBaseNamedIn reports whether an error's message, which may be another process's, names an object or the manifest of the path's base.
func (p Path) IsBaseNamedIn(message string) bool {
	return strings.Contains(message, Window{UntilTS: p.BaseTS}.getName(""))
}

// checkDigests reads every object. It needs no identity.
func (p *Plan) checkDigests(ctx context.Context, store objectstore.Store) error {
	for batch := range slices.Chunk(slices.Concat(p.Sorted, p.Unsorted), objectBatchSize) {
		_, err := readObjects(ctx, store, batch, func(object *PlannedObject, stored []byte) ([]byte, error) { return nil, object.checkDigest(stored) })
		if err != nil {
			return err
		}
	}
	return nil
}
