package order

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// Coordinator is the part of *txn.Coordinator that the service uses.
type Coordinator interface {
	IsOverloaded() bool
	Submit(transactions []txn.Transaction)
	Fence(key, fence []byte, done func(txn.Result))
	Inspect(key []byte, done func(txn.Result))
	Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult))
	Scan(request txn.ScanRequest, done func(txn.ReadResult))
	Restore(rows []kv.Row, counterTS keyspace.Timestamp, done func(error))
}

// Metadata is the part of *meta.Client that the service uses.
type Metadata interface {
	HoldSnapshot(snapshotTS keyspace.Timestamp, done func(error))
	AdvanceTimestamps(above keyspace.Timestamp, done func(error))
	SetTimestampBand(band keyspace.Band, done func(error))
	// IsForRestore is valid once Coordinator has reached a shard, whose route comes with it.
	IsForRestore() bool
	GetClusterID() meta.ClusterID
	GetFirstTaggedTS() keyspace.Timestamp
	GetRoutes() (routes []keyspace.Route, version uint64)
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime     loop.Runtime
	Coordinator Coordinator
	Metadata    Metadata
	// MaxScanRows, if positive, shortens the pages of scans for changes, so that a simulation reaches their ends.
	MaxScanRows int
}

// Service implements the API's calls. Only a read that allows staleness depends on its state.
type Service struct {
	Config
	// loop decodes large results, which would delay orders on a coordinator loop.
	loop loop.Loop

	// openState is nil until a marker has shown PhaseOpen.
	openState atomic.Pointer[ClusterState]

	copies copyTable
	items  itemCache
	// loop owns these two.
	itemPolls     []itemPoll
	itemsPolledAt time.Duration

	holdMutex sync.Mutex
	heldTS    keyspace.Timestamp
	heldAt    time.Duration
}

// NewService returns a Service.
func NewService(config Config) *Service {
	return &Service{Config: config, loop: config.Runtime.NewLoop("order"), copies: copyTable{buckets: new([copyBucketCount]copyBucket)}}
}

// Close releases the service's loop. Unfinished calls may never be done.
func (s *Service) Close() { s.loop.Close() }

func (s *Service) limitScanRows(rowCount int) int {
	return min(rowCount, cmp.Or(s.MaxScanRows, rowCount))
}

const holdInterval = 10 * time.Second

// holdSnapshot keeps garbage collection behind a snapshot that is still being
// read (S13). A hold also covers every later snapshot. Timestamps may be any
// distance from this clock, so no snapshot is known to be too recent to need a hold.
func (s *Service) holdSnapshot(snapshotTS keyspace.Timestamp) {
	now := s.Runtime.Now()
	s.holdMutex.Lock()
	isCovered := s.heldTS != 0 && s.heldTS <= snapshotTS && now-s.heldAt < holdInterval
	if !isCovered {
		s.heldTS, s.heldAt = snapshotTS, now
	}
	s.holdMutex.Unlock()
	if isCovered {
		return
	}
	s.Metadata.HoldSnapshot(snapshotTS, func(err error) {
		s.holdMutex.Lock()
		defer s.holdMutex.Unlock()
		if err != nil && s.heldTS == snapshotTS {
			s.heldTS = 0 // A hold that failed covers nothing, so the next read sends its own.
		}
	})
}

// ErrOverloaded is the API's error for a request that was refused before it
// changed anything.
var ErrOverloaded = status.Error(codes.ResourceExhausted, "overload, or a needed shard has no leader; this send changed nothing, but an earlier one may have")

// SnapshotError is the API's OUT_OF_RANGE for a snapshot that is not retained, or not reached yet.
type SnapshotError struct{ cause error }

// GRPCStatus implements the interface of status.FromError.
func (e SnapshotError) GRPCStatus() *status.Status {
	return status.New(codes.OutOfRange, "snapshot_ts: "+e.cause.Error())
}

func (e SnapshotError) Error() string { return e.GRPCStatus().String() }

// ConvertError returns the API's error for an error of a lower layer.
func ConvertError(err error) error {
	switch {
	case errors.Is(err, txn.ErrOverloaded):
		return ErrOverloaded
	case errors.Is(err, txn.ErrSnapshotOutOfRange), errors.Is(err, meta.ErrSnapshotExpired):
		return SnapshotError{err}
	case errors.Is(err, kv.ErrInvalidCommand): // Validation has missed it, and a retry would not help.
		return status.Error(codes.Internal, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

// convertFreshReadError is ConvertError for a read whose snapshot the caller did not choose, so a repeat may succeed.
func convertFreshReadError(err error) error {
	if errors.Is(err, txn.ErrSnapshotOutOfRange) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return ConvertError(err)
}

// convertFailure returns the API's error for a result without an expected status.
func convertFailure(result txn.Result) error {
	if result.Err != nil {
		return ConvertError(result.Err)
	}
	return status.Errorf(codes.Internal, "unexpected transaction status %d", result.Status)
}

// unfencedHandler finishes a transaction whose failures are not recorded.
type unfencedHandler func(txn.Result)

func (unfencedHandler) BuildFence(int, kv.Status) []byte { return nil }
func (h unfencedHandler) Finish(result txn.Result)       { h(result) }
