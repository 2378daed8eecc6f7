package order

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/feed"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/orders/write"
)

// The types and errors of the Service's methods.
type (
	Outcome           = schema.Outcome
	PlacementBatch    = write.PlacementBatch
	DecodedPlacements = write.DecodedPlacements
	Quota             = write.Quota
	RequestBuffer     = write.RequestBuffer
	Author            = write.Author
	Batches           = write.Batches
	BatchReply        = write.BatchReply
	BatchRequest      = write.BatchRequest
	Phase             = restore.Phase
	ClusterState      = restore.ClusterState
	SnapshotError     = apierror.SnapshotError
)

// The phases, and the limits from which a gateway estimates a call's memory.
const (
	PhaseEmpty     = restore.PhaseEmpty
	PhaseRestoring = restore.PhaseRestoring
	PhaseOpen      = restore.PhaseOpen

	MaxBatchConcurrency   = write.MaxBatchConcurrency
	MaxCancellationCost   = write.MaxCancellationCost
	MaxGRPCReplySize      = write.MaxGRPCReplySize
	MaxWatchResponseBytes = feed.MaxWatchResponseBytes
	MinWatchWindowBytes   = feed.MinWindowBytes
)

// ErrOverloaded is the error of a request that was refused before it changed anything.
var ErrOverloaded = apierror.ErrOverloaded

// FailPlacements finishes every order of batch with err.
func FailPlacements(batch PlacementBatch, err error) { write.FailPlacements(batch, 0, err) }

// Coordinator is the part of *txn.Coordinator that the service uses.
type Coordinator interface {
	write.Coordinator
	query.Coordinator
	restore.Coordinator
	ReadForWrite(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
}

// writerCoordinator keeps the reads of writes apart from those of readers.
type writerCoordinator struct{ Coordinator }

func (c writerCoordinator) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	c.ReadForWrite(snapshotTS, keys, done)
}

// Metadata is the part of *meta.Client that the service uses.
type Metadata interface {
	query.Metadata
	feed.Metadata
	restore.Metadata
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime     loop.Runtime
	Coordinator Coordinator
	Metadata    Metadata
	// MaxScanRows, if positive, shortens the pages of scans for changes, so that a simulation reaches their ends.
	MaxScanRows int
}

// Service implements the API's calls.
type Service struct {
	*write.Writer
	// Author serves the callers without a token.
	Author
	*query.Reader
	*feed.Feed
	*restore.Restorer
	Metadata Metadata
	loop     loop.Loop
}

// NewService returns a Service.
func NewService(config Config) *Service {
	runtime, coordinator, metadata := config.Runtime, config.Coordinator, config.Metadata
	sharedLoop := runtime.NewLoop("order")
	tracker := &restore.Tracker{Coordinator: writerCoordinator{coordinator}, Metadata: metadata}
	reader := &query.Reader{Config: query.Config{Runtime: runtime, Loop: sharedLoop, Coordinator: coordinator, Metadata: metadata}}
	writer := write.NewWriter(write.Config{Runtime: runtime, Loop: sharedLoop, Coordinator: writerCoordinator{coordinator}, Restores: tracker})
	return &Service{
		Writer: writer,
		Author: writer.NewAuthor(""),
		Reader: reader,
		Feed: &feed.Feed{
			Runtime:     runtime,
			Coordinator: coordinator,
			Metadata:    metadata,
			Reader:      reader,
			MaxScanRows: config.MaxScanRows,
		},
		Restorer: &restore.Restorer{Tracker: tracker, Runtime: runtime, Reader: reader},
		Metadata: metadata,
		loop:     sharedLoop,
	}
}

// Close releases the service's loop. Unfinished calls may never be done.
func (s *Service) Close() { s.loop.Close() }
