// Package raftlog is the Raft log of one node: the entries, hard state and
// metadata of all its groups in one sequence of files, with two fsyncs per round.
//
// # Layout
//
// A group's writes are encoded as records. The writer loop takes all pending
// records, writes them as one checksummed, block-aligned frame and syncs it.
// It then syncs the frame's end in the END file, and only then runs the callbacks.
// Frames fill a segment, and a segment lives in a file that is overwritten by a
// later segment once no retained entry is in it. A summary restates everything
// about every group but its entries, so only entries pin old segments. One ends a
// segment's first frame, the frames of Close and Probe, and one frame per second.
//
// # Invariants
//
//   - A crash keeps a prefix of the writes, which includes every write whose
//     callback ran and that needed an fsync.
//   - At most one frame is unsynced, and no synced block of a retained segment
//     changes. An invalid frame that is followed by a valid header is therefore
//     damage.
//   - After a failed write or fsync the segment ends at its last synced frame.
//     The records are written again, from memory, into another segment.
//   - Each segment names its predecessor, the predecessor's length and the
//     oldest segment still needed. A file is reused only after a durable segment
//     has excluded it. A file that had an I/O error is deleted instead.
//   - END never exceeds the synced frames, and covers every record that a callback
//     or Open has reported as durable.
//   - Entries stay in memory until they are durable.
//
// # Damage
//
// Recovery skips damaged, unreadable and missing frames. Such a gap may have held
// any records, and the next summary decides what each group has lost:
//
//   - A group whose digest matches has lost nothing.
//   - Any other keeps only the entries after the gap, and looks truncated.
//     CheckRecoverable says whether a checkpoint covers the rest.
//   - If no summary follows, every group is corrupt, as CheckIntegrity reports.
//
// Later summaries repeat these verdicts until the group is reset or dropped.
//
// A log that ends before the position in its END file has a gap, and so has one that has lost that file.
// So has one whose invalid last frame fits in one sector, or with a file below its recorded size.
// An old copy of both END and the segments cannot be told from a crash. The node then has an old disk, which
// S15 handles. The loss of the whole newest segment is a gap, because its predecessor gets
// a seal soon after its second frame. journal/log-damage.md has the alternatives.
//
// # Locks
//
// The order is Log.ioMutex, Log.mutex, Group.mutex. Only ioMutex is held during
// I/O. A group's fields change under both other mutexes and are read under either.
package raftlog
