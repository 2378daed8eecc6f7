// Package raftlog is the Raft log of one node: the entries, hard state and
// metadata of all its groups in one sequence of files, with one fsync per round.
//
// # Layout
//
// A group's writes are encoded as records. The writer loop takes all pending
// records, writes them as one checksummed, block-aligned frame and syncs it.
// Frames fill a segment, and a segment lives in a file that is overwritten by a
// later segment once no retained entry is in it. The first frame of a segment
// ends with the state of every group, so only entries pin old segments.
//
// # Invariants
//
//   - A crash keeps a prefix of the writes, which includes every write whose
//     callback ran and that needed an fsync.
//   - At most one frame is unsynced, and no synced block of a retained segment
//     changes. An invalid frame that is followed by a valid one is therefore
//     corruption, and one that is not is a torn write.
//   - After a failed write or fsync the segment ends at its last synced frame.
//     The records are written again, from memory, into another segment.
//   - Each segment names its predecessor, the predecessor's length and the
//     oldest segment still needed. A file is reused only after a durable segment
//     has excluded it.
//   - Entries stay in memory until they are durable.
//
// Damage to the very last frame cannot be told from a torn write. The node then
// has an old disk, which S15 handles. Close and Probe append a frame, after
// which such damage is detected.
//
// # Locks
//
// The order is Log.ioMutex, Log.mutex, Group.mutex. Only ioMutex is held during
// I/O. A group's fields change under both other mutexes and are read under either.
package raftlog
