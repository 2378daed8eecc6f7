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

// manifestBatchSize bounds the encoded manifests in memory.
const manifestBatchSize = 256

// Plan lists the objects whose changes add up to one snapshot.
type Plan struct {
	ID                 ID
	BaseTS, SnapshotTS keyspace.Timestamp
	// Sorted holds the base's sorted objects, in the order of their keys.
	Sorted, Unsorted []PlannedObject
}

// PlannedObject is an object, of which the changes in Window count.
type PlannedObject struct {
	Object
	Window    Window
	Recipient string
}

// ReadPlan reads and verifies the manifests that the snapshot at snapshotTS needs.
func ReadPlan(ctx context.Context, store objectstore.Store, snapshotTS keyspace.Timestamp) (*Plan, error) {
	header, err := ReadHeader(ctx, store)
	if err != nil {
		return nil, err
	}
	bases, err := ListBases(ctx, store)
	if err != nil {
		return nil, err
	}
	plan := &Plan{ID: header.ID, BaseTS: findBase(bases, snapshotTS), SnapshotTS: snapshotTS}
	if plan.BaseTS == 0 {
		return nil, fmt.Errorf("%w at or before %s", errNoBase, FormatTime(snapshotTS))
	}
	windows, err := listWindows(ctx, store, changesDirectory, plan.BaseTS)
	if err != nil {
		return nil, err
	}
	chain, err := findChain(windows, plan.BaseTS, snapshotTS)
	if err != nil {
		return nil, err
	}
	var reachedTS keyspace.Timestamp
	for batch := range slices.Chunk(slices.Insert(chain, 0, Window{UntilTS: plan.BaseTS}), manifestBatchSize) {
		manifests, err := readManifests(ctx, store, header.ID, batch)
		if err != nil {
			return nil, err
		}
		for _, manifest := range manifests {
			plan.addObjects(&manifest, Window{AfterTS: reachedTS, UntilTS: min(manifest.UntilTS, snapshotTS)})
			reachedTS = manifest.UntilTS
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
			starts = append(starts, selected.Unsorted[index].Start)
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

// VerifySnapshot returns the plan of snapshotTS, or if that is zero of findSnapshot. It checks that every
// object exists, and that identity, which is the text of an age identity file, decrypts one of each recipient.
func VerifySnapshot(
	ctx context.Context, store objectstore.Store, until time.Time, snapshotTS keyspace.Timestamp, identity string,
) (*Plan, error) {
	identities, err := ParseIdentities(identity)
	if err != nil {
		return nil, err
	}
	if _, err := ReadHeader(ctx, store); err != nil {
		return nil, fmt.Errorf("no backup can be read there: %w", err)
	}
	if snapshotTS == 0 {
		if snapshotTS, err = findSnapshot(ctx, store, until); err != nil {
			return nil, err
		}
	}
	plan, err := ReadPlan(ctx, store, snapshotTS)
	if err != nil {
		return nil, err
	}
	if err := plan.checkObjects(ctx, store); err != nil {
		return nil, err
	}
	_, err = ReadObjects(ctx, store, plan.listSamples(), identities)
	return plan, err
}

// VerifyObjects reads and decrypts every object, and passes the size of each batch to onProgress.
func (p *Plan) VerifyObjects(ctx context.Context, store objectstore.Store, identity string, onProgress func(count int)) error {
	const batchSize = 16
	identities, err := ParseIdentities(identity)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.Concat(p.Sorted, p.Unsorted), batchSize) {
		if _, err := ReadObjects(ctx, store, batch, identities); err != nil {
			return err
		}
		onProgress(len(batch))
	}
	return nil
}
