package write

import (
	"iter"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// Coordinator is the part of *txn.Coordinator that a Writer uses.
type Coordinator interface {
	IsOverloaded(caller *flow.Caller) bool
	txn.Submitter
	SubmitSequence(maxCount int, transactions iter.Seq[*txn.Transaction])
	LookUp(lookups []*txn.Lookup)
	Fence(key, fence []byte, done func(txn.Result))
	Inspect(key []byte, done func(txn.Result))
	Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
}

// Restores is the part of *restore.Tracker that a late capture uses.
type Restores interface {
	// GetBackupTS returns the snapshot of the backup that the cluster was restored from, or 0.
	GetBackupTS(done func(keyspace.Timestamp, error))
}

// Config holds a Writer's dependencies.
type Config struct {
	Runtime loop.Runtime
	// Loop runs the Writer's timers.
	Loop        loop.Loop
	Coordinator Coordinator
	Restores    Restores
}

// Writer implements the calls that change orders or the catalog, and those that return an order's outcome.
type Writer struct {
	Config
	copies              copyTable
	availabilityChanges keyQueue
}

// NewWriter returns a Writer.
func NewWriter(config Config) *Writer {
	return &Writer{Config: config, copies: copyTable{buckets: new([copyBucketCount]copyBucket)}}
}

// Author implements the calls that write ledger entries, for the holder of one token.
type Author struct {
	writer    *Writer
	tokenName string
}

// NewAuthor returns the Author of tokenName, which is empty on a gateway without tokens.
func (w *Writer) NewAuthor(tokenName string) Author { return Author{w, tokenName} }
