// Package storage keeps the checkpoints of one replica on disk: sorted cells
// and an opaque state record, which change together atomically. docs/format.md
// describes the files.
//
// A store is a manifest and a list of immutable sorted runs. Commit writes one
// new run; background merges replace adjacent runs with one and drop garbage.
// There is no write-ahead log and no write buffer: the Raft log and the state
// machine provide both. A key index in memory, which all views of the store share,
// names the runs that hold a key or a position.
//
// Invariants:
//   - Replacing the manifest is the only commit point. Every segment that it
//     lists was synced, with its directory entry, before.
//   - A segment is never modified or truncated, so stores can share it by hard
//     links. It is unlinked only after a durable manifest has dropped it, and
//     closed only after its last view is released.
//   - After a failed manifest write the store refuses changes and deletes
//     nothing, because either manifest may be the durable one.
//   - Every byte read is covered by a checksum, the key lists included, so damage
//     cannot make a key appear absent.
//   - The manifest names the store's owner and holds each segment's checksum salt,
//     so a store, a file or a block that belongs elsewhere is corrupt too.
//   - Nothing repeats a failed read. The caller reopens the store, and decides
//     when an I/O error has lasted.
//   - Results do not depend on the order of runs: any run may hold any version.
//   - The key index may name a run that lacks a key, and never omits one that has
//     it: each part of it says which runs it does not cover.
//   - Nothing uses a store's paths once Close has returned.
//   - An idle engine has no goroutine, and no timer unless a merge waits for a peak to end.
package storage
