// Package snapshot holds the two ends of a snapshot's transfer, without I/O. Package replica reads and
// writes the stores, sends the messages, and decides who may get a snapshot.
//
// A transfer is a sequence of chunks, in rounds. A round carries the files of one checkpoint that the receiver
// lacks, and its acknowledgement lists those that it has. The first round is empty, so a transfer continues
// with the files of an interrupted one. The receiver installs the checkpoint of the last round.
//
// Only Limiter is safe for concurrent use.
package snapshot
