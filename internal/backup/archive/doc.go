// Package archive is the format of a continuous backup in an object store, which docs/format.md describes.
// Its functions block, and start no goroutine.
//
// Invariants:
//   - An object is written again only with equivalent contents. A manifest is written after all of its objects, and deleted before them.
//   - A manifest lists every change of its window, in all tables, of the history that wrote it.
//   - A manifest follows its Claim, and only one history acquires each position. So the windows never fork (claim.go).
//   - A restore joins only windows that adjoin exactly. Where release c7968569 has let them fork, it takes
//     the history that wrote first, or refuses (branch.go).
//   - A manifest has its own checksum, the backup's ID, and the digest of each object.
package archive
