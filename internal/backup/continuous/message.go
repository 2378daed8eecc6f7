package continuous

import (
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/merge"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

// call is a gateway's request to the coordinator. Without a field it asks for the status.
type call struct {
	Start   *jorvikv1.StartContinuousBackupRequest   `json:",omitzero"`
	IsStop  bool                                     `json:",omitzero"`
	Restore *jorvikv1.RestoreContinuousBackupRequest `json:",omitzero"`
	// IsUnverified asks for the status without a request to the destination.
	IsUnverified bool `json:",omitzero"`
	// RequestID is that of a start or a stop, or 0.
	RequestID uint64 `json:",omitzero"`
}

// response carries a result, or a gRPC status, between processes.
type response[Result any] struct {
	Result  *Result    `json:",omitzero"`
	Code    codes.Code `json:",omitzero"`
	Message string     `json:",omitzero"`
}

func encodeJSON(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("continuous: encode %T: %v", value, err))
	}
	return encoded
}

// newResponder returns a callback that encodes its arguments for respond.
func newResponder[Result any](respond func(json.RawMessage)) func(*Result, error) {
	return func(result *Result, err error) {
		respond(encodeJSON(response[Result]{result, getErrorCode(err), getErrorMessage(err)}))
	}
}

// newReceiver returns a callback that decodes the message of a newResponder for done.
func newReceiver[Result any](done func(*Result, error)) func(json.RawMessage, error) {
	return func(encoded json.RawMessage, err error) {
		var decoded response[Result]
		if err == nil {
			err = json.Unmarshal(encoded, &decoded)
		}
		if err != nil {
			done(nil, status.Error(codes.Unavailable, err.Error()))
			return
		}
		done(decoded.Result, status.Error(decoded.Code, decoded.Message))
	}
}

// getErrorCode gives UNAVAILABLE for every error that a retry may avoid.
func getErrorCode(err error) codes.Code {
	switch converted, isStatus := status.FromError(err); {
	case isStatus:
		return converted.Code()
	case errors.Is(err, objectstore.ErrNotFound), errors.Is(err, archive.ErrDamaged), errors.Is(err, merge.ErrInconsistent):
		return codes.DataLoss
	case errors.Is(err, archive.ErrNotRecoverable):
		return codes.OutOfRange
	case errors.Is(err, archive.ErrNoIdentity):
		return codes.FailedPrecondition
	default:
		return codes.Unavailable
	}
}

func getErrorMessage(err error) string { return status.Convert(err).Message() }

// prefixError keeps the code of err.
func prefixError[Prefix ~string](prefix Prefix, err error) error {
	return status.Errorf(getErrorCode(err), "%s: %s", prefix, getErrorMessage(err))
}
