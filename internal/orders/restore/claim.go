package restore

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Claim identifies the one restore that a cluster can have. It is the value of schema.RestoreMarkerKey.
type Claim struct {
	// SnapshotTS is zero while no restore has begun.
	SnapshotTS keyspace.Timestamp
	// ArchiveID is the ID of a continuous backup, and empty for the rows of Restore calls.
	ArchiveID string
	// History differs between copies of an archive that different clusters have continued. It is empty if unknown.
	History string
	// IsLatest reports that the caller named no time, and got the latest.
	IsLatest bool
}

// Up to c7968569 the marker held only the timestamp, and a fence at archiveIDKey the ID of a continuous backup.
var archiveIDKey = slices.Concat(schema.RestoreMarkerKey, []byte{2})

var errNotEmpty = status.Error(codes.FailedPrecondition, "the cluster has received writes; restore needs an empty cluster")

func (c Claim) encode() []byte {
	var isLatest byte
	if c.IsLatest {
		isLatest = 1
	}
	source := c.ArchiveID
	if c.History != "" {
		source += "/" + c.History
	}
	return append(append(wire.AppendUint64(nil, c.SnapshotTS), isLatest), source...)
}

func (c Claim) describe() string {
	if c.ArchiveID == "" {
		return fmt.Sprintf("the backup file of snapshot_ts %d", c.SnapshotTS)
	}
	return fmt.Sprintf("the continuous backup with the ID %s", c.ArchiveID)
}

func (c Claim) formatTime() string { return c.SnapshotTS.Time().UTC().Format(time.RFC3339Nano) }

// checkSame fails unless requested has the rows of c.
func (c Claim) checkSame(requested Claim) error {
	switch {
	case c.ArchiveID != requested.ArchiveID || c.ArchiveID == "" && c.SnapshotTS != requested.SnapshotTS:
		return status.Errorf(codes.FailedPrecondition, "the cluster was restored from a backup other than %s; it has rows of %s, so use a new cluster",
			requested.describe(), c.describe())
	case c.SnapshotTS != requested.SnapshotTS:
		return status.Errorf(codes.FailedPrecondition, "the cluster has rows of %s; resume that restore, or use a new cluster", c.formatTime())
	case c.History != requested.History && c.History != "" && requested.History != "":
		return status.Errorf(codes.FailedPrecondition,
			"the cluster has rows of %s from a copy of this backup with another history; resume that restore, or use a new cluster", c.formatTime())
	}
	return nil
}

// SelectSnapshot returns the snapshot that a restore of archiveID must continue, or zero if it may select one.
// until and snapshotTS are those of the request, and may be zero.
func (c Claim) SelectSnapshot(archiveID string, until time.Time, snapshotTS keyspace.Timestamp) (keyspace.Timestamp, error) {
	if snapshotTS != 0 && !until.IsZero() && !until.Equal(snapshotTS.Time()) {
		return 0, apierror.NewInvalidError("snapshot_ts %d is not at until %s", snapshotTS, until.UTC().Format(time.RFC3339Nano))
	}
	if c.SnapshotTS == 0 {
		return snapshotTS, nil
	}
	switch {
	case snapshotTS != 0:
	case until.Equal(c.SnapshotTS.Time()), until.IsZero() && c.IsLatest:
		snapshotTS = c.SnapshotTS
	case until.IsZero() && c.ArchiveID == archiveID:
		return 0, status.Errorf(codes.FailedPrecondition,
			"the cluster has rows of %[1]s, which may not be the latest time; resume that restore with --until %[1]s, or use a new cluster", c.formatTime())
	}
	return snapshotTS, c.checkSame(Claim{SnapshotTS: snapshotTS, ArchiveID: archiveID})
}

// GetClaim returns the claim of the restore that has begun, or the zero Claim.
func (r *Restorer) GetClaim(done func(Claim, error)) {
	r.Coordinator.Inspect(schema.RestoreMarkerKey, func(result txn.Result) { r.decodeClaim(result, done) })
}

func (r *Restorer) decodeClaim(marker txn.Result, done func(Claim, error)) {
	switch reader := wire.NewReader(marker.Value); marker.Status {
	case kv.StatusExists:
		claim := Claim{SnapshotTS: keyspace.Timestamp(reader.Uint64())}
		if reader.Len() > 0 {
			claim.IsLatest = reader.Byte() == 1
			claim.ArchiveID, claim.History, _ = strings.Cut(string(reader.Rest()), "/")
			done(claim, nil)
			return
		}
		r.Coordinator.Inspect(archiveIDKey, func(result txn.Result) {
			if result.Status != kv.StatusFenced && result.Status != kv.StatusNotFound {
				done(Claim{}, apierror.ConvertFailure(result))
				return
			}
			claim.ArchiveID = string(result.Value)
			done(claim, nil)
		})
	case kv.StatusNotFound:
		done(Claim{}, nil)
	case kv.StatusFenced:
		done(Claim{}, errNotEmpty)
	default:
		done(Claim{}, apierror.ConvertFailure(marker))
	}
}

// ClaimCluster succeeds if the cluster has a claim with the same rows, or has none and now gets
// requested. The oracle passes its snapshot before the marker exists.
func (r *Restorer) ClaimCluster(requested Claim, done func(error)) {
	if err := ValidateBackupSnapshot(requested.SnapshotTS, r.Runtime.WallTime()); err != nil {
		done(apierror.NewInvalidError("%v", err))
		return
	}
	checkClaim := func(stored Claim, err error) {
		if err == nil {
			err = stored.checkSame(requested)
		}
		done(err)
	}
	insertMarker := func(err error) {
		if err != nil {
			done(apierror.ConvertError(err))
			return
		}
		r.Coordinator.Submit([]txn.Transaction{{
			Mutations: []kv.Mutation{{Kind: kv.Insert, Key: schema.RestoreMarkerKey, Value: requested.encode()}},
			Handler: txn.FinishFunc(func(result txn.Result) {
				if result.Status == kv.StatusCommitted {
					done(nil)
					return
				}
				r.decodeClaim(result, checkClaim)
			}),
		}})
	}
	r.GetClaim(func(stored Claim, err error) {
		if err != nil || stored.SnapshotTS != 0 {
			checkClaim(stored, err)
			return
		}
		r.Metadata.AdvanceTimestamps(requested.SnapshotTS, insertMarker)
	})
}
