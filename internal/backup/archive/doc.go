// Package archive is the format of a continuous backup in an object store, which docs/format.md describes.
// Its functions block, and start no goroutine.
//
// Invariants:
//   - An object is never changed. A manifest is written after all of its objects, and deleted before them.
//   - A manifest lists every change of its window, in all tables. So any manifests whose windows cover
//     the time from a base on give the same snapshots, even if two coordinators have written them.
//   - A manifest has its own checksum, the backup's ID, and the digest of each object.
package archive
