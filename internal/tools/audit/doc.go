// Package audit checks one snapshot of a cluster through the public API, in bounded memory.
//
// Each rule says that two tables agree: for every key of a relation, the sum over one table equals
// the sum over the other. The first scan keeps no rows. It adds weight × hash(key) to one of a fixed
// number of buckets for one side and subtracts it for the other, modulo 2^64, so every bucket ends
// at zero if the snapshot is consistent. The hash is seeded at random and odd: one wrong key always
// leaves its bucket non-zero, and several cancel only by chance.
//
// With Config.RunsOnServers, the servers first compute such a sum of their own rows, with one bucket.
// If it is zero, no row leaves them.
//
// Only if a bucket is non-zero is the snapshot scanned again, keeping the keys of those buckets, to
// name the violations.
//
// Purchase limits, refund records and shortfalls are inequalities, whose rows are grouped in temporary files.
package audit
