// Package apierror builds the API's gRPC status errors, and converts those of the transaction layer.
package apierror

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// ErrOverloaded is the API's error for a request that was refused before it
// changed anything.
var ErrOverloaded = status.Error(
	codes.ResourceExhausted,
	"overload, or a needed shard has no leader; this send changed nothing, but an earlier one may have",
)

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

// ConvertFreshReadError is ConvertError for a read whose snapshot the caller did not choose, so a repeat may succeed.
func ConvertFreshReadError(err error) error {
	if errors.Is(err, txn.ErrSnapshotOutOfRange) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return ConvertError(err)
}

// ConvertFailure returns the API's error for a result without an expected status.
func ConvertFailure(result txn.Result) error {
	if result.Err != nil {
		return ConvertError(result.Err)
	}
	return status.Errorf(codes.Internal, "unexpected transaction status %d", result.Status)
}

// NewInvalidError returns an INVALID_ARGUMENT error.
func NewInvalidError(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// NewCorruptionError returns the DATA_LOSS error of a stored row.
func NewCorruptionError(description, identifier string) error {
	return status.Errorf(codes.DataLoss, "the stored %s %q is missing or malformed", description, identifier)
}

// NewReusedIdentifierError returns the ALREADY_EXISTS error of an order ID or a request ID.
func NewReusedIdentifierError(field, identifier string) error {
	return status.Errorf(codes.AlreadyExists, "%s %q belongs to a request with different contents", field, identifier)
}
