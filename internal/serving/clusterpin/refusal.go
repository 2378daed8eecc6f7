// Package clusterpin keeps a caller of the API with one cluster. A call names the cluster that it is meant
// for, and a gateway of another cluster refuses it before any effect.
package clusterpin

import (
	"errors"
	"fmt"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Header is the gRPC metadata key, and the HTTP header, of a cluster ID.
	Header = "jorvik-cluster-id"
	// UnknownID is the ID of a caller that has not reached a cluster yet.
	UnknownID = "0000000000000000"

	refusalReason = "CLUSTER_MISMATCH"
)

// ErrMismatch matches the error of a call that met gateways of two clusters.
var ErrMismatch = errors.New("the gateways belong to different clusters")

// CheckID returns the refusal, if any, of a call for the cluster expectedID by a gateway of the cluster actualID.
// It is not the final result of a write.
func CheckID(expectedID, actualID string) error {
	if expectedID == actualID {
		return nil
	}
	refusal := status.Newf(codes.InvalidArgument, "the call is for cluster %.64q, but the gateway serves cluster %q; this send changed nothing", expectedID, actualID)
	// WithDetails fails only for codes.OK.
	refusal, _ = refusal.WithDetails(&errdetails.ErrorInfo{Reason: refusalReason, Metadata: map[string]string{Header: actualID}})
	return refusal.Err()
}

// ParseRefusal returns the gateway's cluster ID if err comes from CheckID.
func ParseRefusal(err error) (actualID string, isRefusal bool) {
	for _, detail := range status.Convert(err).Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo && info.Reason == refusalReason {
			return info.Metadata[Header], true
		}
	}
	return "", false
}

// NewMismatchError returns an error with code that matches ErrMismatch.
func NewMismatchError(code codes.Code, message string) error {
	return mismatchError{status.New(code, message)}
}

type mismatchError struct{ status *status.Status }

func (e mismatchError) Error() string              { return fmt.Sprintf("%v: %s", ErrMismatch, e.status.Message()) }
func (e mismatchError) GRPCStatus() *status.Status { return e.status }
func (mismatchError) Unwrap() error                { return ErrMismatch }
