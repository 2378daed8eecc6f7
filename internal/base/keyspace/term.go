package keyspace

// EntryID identifies an entry of a shard's Raft log.
type EntryID struct {
	Index, Term uint64
}

// MaxTermSkip bounds the random number of terms that the first election after S15 skips. A copy of the
// disks that runs by itself starts with such an election, so it commits in no term of the original (S28).
const MaxTermSkip = 1 << 20

// UnseenTermCount is added to a recovery's forced term if voters that its survey lacks may
// have held elections. Routes and the directory ignore a leader with an older term.
const UnseenTermCount = MaxTermSkip << 8
