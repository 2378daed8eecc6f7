package simenv

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is a file tree that knows which of its content is durable. File data is
// durable after the file's Sync, and a name after its directory's Sync.
type Disk struct {
	root *inode
	// unsyncedOperations are the directory operations that are not durable, oldest first.
	unsyncedOperations []directoryOperation
}

type inode struct {
	// entries and syncedEntries are nil for a regular file.
	entries, syncedEntries map[string]*inode

	data, syncedData content
	damage
}

// directoryOperation is atomic under power loss. A rename has two changes.
type directoryOperation []entryChange

type entryChange struct {
	directory *inode
	name      string
	target    *inode // Nil removes the entry.
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{root: newDirectory()} }

// FS returns access to the disk from outside any process, free of the host's faults.
func (d *Disk) FS() vfs.FS { return &fileSystem{disk: d} }

// Clone returns an independent copy, in which the same content is unsynced.
func (d *Disk) Clone() *Disk {
	copies := make(inodeCopies)
	clone := &Disk{root: copies.copyInode(d.root)}
	for _, operation := range d.unsyncedOperations {
		operation = slices.Clone(operation)
		for i, change := range operation {
			operation[i] = entryChange{copies.copyInode(change.directory), change.name, copies.copyInode(change.target)}
		}
		clone.unsyncedOperations = append(clone.unsyncedOperations, operation)
	}
	return clone
}

// CloneAfterPowerLoss returns what a power loss would leave: the durable
// content, a random subset of the unsynced sectors, and a random prefix of each
// directory's unsynced operations. Half of all calls keep nothing unsynced.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand) *Disk {
	survivalRate := max(0, 2*random.Float64()-1)
	survives := func() bool { return random.Float64() < survivalRate }
	clone := d.Clone()
	truncated := make(directorySet)
	for _, operation := range clone.unsyncedOperations {
		if truncated.overlaps(operation) || !survives() {
			truncated.add(operation)
		} else {
			operation.persist()
		}
	}
	clone.unsyncedOperations = nil
	clone.root.discardUnsynced(survives)
	return clone
}

func (d *Disk) findInode(components []string) *inode {
	current := d.root
	for _, component := range components {
		if current = current.entries[component]; current == nil {
			return nil
		}
	}
	return current
}

func (d *Disk) changeEntries(operation ...entryChange) {
	for _, change := range operation {
		change.applyTo(change.directory.entries)
	}
	d.unsyncedOperations = append(d.unsyncedOperations, operation)
}

// syncDirectory persists the operations on directory. A rename between
// directories also persists the earlier operations on the other one.
func (d *Disk) syncDirectory(directory *inode) {
	synced := directorySet{directory: true}
	var persisted, remaining []directoryOperation
	for _, operation := range slices.Backward(d.unsyncedOperations) {
		if synced.overlaps(operation) {
			synced.add(operation)
			persisted = append(persisted, operation)
		} else {
			remaining = append(remaining, operation)
		}
	}
	for _, operation := range slices.Backward(persisted) {
		operation.persist()
	}
	slices.Reverse(remaining)
	d.unsyncedOperations = remaining
}

func (o directoryOperation) persist() {
	for _, change := range o {
		change.applyTo(change.directory.syncedEntries)
	}
}

func (c entryChange) applyTo(entries map[string]*inode) {
	if c.target == nil {
		delete(entries, c.name)
	} else {
		entries[c.name] = c.target
	}
}

type directorySet map[*inode]bool

func (s directorySet) add(operation directoryOperation) {
	for _, change := range operation {
		s[change.directory] = true
	}
}

func (s directorySet) overlaps(operation directoryOperation) bool {
	return slices.ContainsFunc(operation, func(change entryChange) bool { return s[change.directory] })
}

func newDirectory() *inode {
	return &inode{entries: make(map[string]*inode), syncedEntries: make(map[string]*inode)}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) discardUnsynced(survives func() bool) {
	n.syncedData.copySectors(n.data, survives)
	n.data = n.syncedData.clone()
	n.entries = maps.Clone(n.syncedEntries)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].discardUnsynced(survives)
	}
}

// inodeCopies maps originals to their copies, which preserves hard links.
type inodeCopies map[*inode]*inode

func (c inodeCopies) copyInode(original *inode) *inode {
	if original == nil || c[original] != nil {
		return c[original]
	}
	clone := &inode{data: original.data.clone(), syncedData: original.syncedData.clone()}
	c[original] = clone
	clone.damage = c.copyDamage(original.damage)
	clone.entries, clone.syncedEntries = c.copyEntries(original.entries), c.copyEntries(original.syncedEntries)
	return clone
}

func (c inodeCopies) copyEntries(entries map[string]*inode) map[string]*inode {
	clone := maps.Clone(entries)
	for name, target := range entries {
		clone[name] = c.copyInode(target)
	}
	return clone
}
