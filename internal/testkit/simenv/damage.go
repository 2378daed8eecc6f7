package simenv

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// damage is what the methods in this file have done to an inode. It follows hard
// links and copies of the disk, so a test knows which files are affected.
type damage struct {
	// intactData is what the file would hold without the damage, or nil if its data is unchanged.
	intactData *content
	// unreadableSectors holds the indexes of the sectors whose reads fail until they are written again.
	unreadableSectors []int
	isUnwritable      bool
	// deletedEntries holds what Delete has taken from a directory.
	deletedEntries map[string]*inode
}

// The methods below change a disk from outside any process, at once and durably. A
// running process sees the change through its open files too. They panic if name does not exist.

// Overwrite replaces the bytes of a file from offset on, as a flipped bit, a zeroed
// block or a misdirected write does.
func (d *Disk) Overwrite(name string, data []byte, offset int) {
	d.requireInode(name).damageData(func(c *content) { c.write(data, offset) })
}

// Truncate discards the bytes of a file from size on.
func (d *Disk) Truncate(name string, size int) {
	d.requireInode(name).damageData(func(c *content) { c.truncate(size) })
}

// Delete removes a file, or a directory with its contents.
func (d *Disk) Delete(name string) {
	d.requireInode(name)
	d.deleteEntry(d.requireInode(path.Dir(name)), path.Base(name))
}

// CopyFrom makes the file or directory name equal to sourceName on source, which must have the same type.
func (d *Disk) CopyFrom(name string, source *Disk, sourceName string) {
	d.copyContents(d.requireInode(name), make(inodeCopies).copyInode(source.requireInode(sourceName)))
}

// MakeUnreadable makes the reads that touch the sectors of size bytes at offset fail with EIO.
func (d *Disk) MakeUnreadable(name string, offset, size int) {
	target := d.requireInode(name)
	for sector := offset / sectorSize; sector*sectorSize < offset+size; sector++ {
		target.unreadableSectors = append(target.unreadableSectors, sector)
	}
}

// MakeUnwritable makes every write of a file fail with EIO.
func (d *Disk) MakeUnwritable(name string) { d.requireInode(name).isUnwritable = true }

// IsDamaged reports whether name, or anything below it, has been damaged or deleted by the methods above.
func (d *Disk) IsDamaged(name string) bool {
	if parent := d.findInode(splitPath(path.Dir(name))); parent != nil && parent.deletedEntries[path.Base(name)] != nil {
		return true
	}
	target := d.findInode(splitPath(name))
	return target != nil && target.isDamaged()
}

// UndoDamage restores name and everything below it. Later writes to the files are kept.
func (d *Disk) UndoDamage(name string) { d.undoDamage(d.requireInode(name)) }

// ListFiles returns the sorted paths of the regular files at or below name.
func (d *Disk) ListFiles(name string) (names []string) {
	target := d.findInode(splitPath(name))
	if target == nil {
		return nil
	}
	if !target.isDirectory() {
		return []string{name}
	}
	for _, child := range slices.Sorted(maps.Keys(target.entries)) {
		names = append(names, d.ListFiles(path.Join(name, child))...)
	}
	return names
}

// ReadFile returns the bytes of a file, those of unreadable sectors too, or nil if it does not exist.
func (d *Disk) ReadFile(name string) []byte {
	target := d.findInode(splitPath(name))
	if target == nil {
		return nil
	}
	data := make([]byte, target.data.size)
	target.data.read(data, 0)
	return data
}

func (d *Disk) requireInode(name string) *inode {
	target := d.findInode(splitPath(name))
	if target == nil {
		panic(fmt.Sprintf("simenv: %q does not exist", name))
	}
	return target
}

func (d *Disk) setEntryDurably(directory *inode, name string, target *inode) {
	d.changeEntries(entryChange{directory, name, target})
	d.syncDirectory(directory)
}

func (d *Disk) deleteEntry(directory *inode, name string) {
	if directory.deletedEntries == nil {
		directory.deletedEntries = make(map[string]*inode)
	}
	if deleted := directory.entries[name]; directory.deletedEntries[name] == nil || !deleted.isMisplaced() {
		directory.deletedEntries[name] = deleted
	}
	d.setEntryDurably(directory, name, nil)
}

// isMisplaced reports an entry that CopyFrom has added. Any other is newer than a deleted entry of its name.
func (n *inode) isMisplaced() bool { return n.intactData != nil && n.intactData.size == 0 }

// copyContents overwrites the files that exist in place, as cp does. It takes over source.
func (d *Disk) copyContents(target, source *inode) {
	if !target.isDirectory() {
		target.damageData(func(c *content) { *c = source.data.clone() })
		return
	}
	for _, name := range slices.Sorted(maps.Keys(target.entries)) {
		if source.entries[name] == nil {
			d.deleteEntry(target, name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(source.entries)) {
		if target.entries[name] == nil {
			source.entries[name].intactData = &content{}
			d.setEntryDurably(target, name, source.entries[name])
		} else {
			d.copyContents(target.entries[name], source.entries[name])
		}
	}
}

func (d *Disk) undoDamage(target *inode) {
	for name, deleted := range target.deletedEntries {
		if current := target.entries[name]; current == nil || current.isMisplaced() {
			d.setEntryDurably(target, name, deleted)
		}
	}
	for _, child := range target.entries {
		d.undoDamage(child)
	}
	if target.intactData != nil {
		target.data, target.syncedData = *target.intactData, target.intactData.clone()
	}
	target.damage = damage{}
}

func (n *inode) damageData(change func(*content)) {
	if n.intactData == nil {
		n.intactData = new(n.data.clone())
	}
	change(&n.data)
	change(&n.syncedData)
}

func (n *inode) isDamaged() bool {
	return n.intactData != nil || len(n.unreadableSectors) > 0 || n.isUnwritable || len(n.deletedEntries) > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(n.entries)), (*inode).isDamaged)
}

// isReadable reports whether the bytes from start to end avoid the unreadable sectors.
func (d *damage) isReadable(start, end int) bool {
	return !slices.ContainsFunc(d.unreadableSectors, func(sector int) bool { return start < (sector+1)*sectorSize && sector*sectorSize < end })
}

// recordWrite takes in a process's write. A drive remaps the bad sectors that a write covers.
func (d *damage) recordWrite(data []byte, offset int) {
	if d.intactData != nil {
		d.intactData.write(data, offset)
	}
	d.unreadableSectors = slices.DeleteFunc(d.unreadableSectors, func(sector int) bool {
		return offset <= sector*sectorSize && (sector+1)*sectorSize <= offset+len(data)
	})
}

func (c inodeCopies) copyDamage(original damage) damage {
	clone := damage{
		unreadableSectors: slices.Clone(original.unreadableSectors), isUnwritable: original.isUnwritable,
		deletedEntries: c.copyEntries(original.deletedEntries),
	}
	if original.intactData != nil {
		clone.intactData = new(original.intactData.clone())
	}
	return clone
}
