package client

import (
	"errors"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// After a send without an answer, a later answer is final only if the cluster has recorded it, or if it describes
// a state that never changes again. Every other answer matches ErrUnknown.

// wrapUnlessSettled returns the error of a write whose last send gave err, and one of whose sends may take effect.
func wrapUnlessSettled(method string, err error) error {
	if err == nil || settlesEarlierSends(method, status.Code(err)) || errors.Is(err, ErrUnknown) {
		return err
	}
	return wrapUnknown(err)
}

// settlesEarlierSends reports whether an error of method proves that no earlier send can take effect.
func settlesEarlierSends(method string, code codes.Code) bool {
	switch method {
	case jorvikv1.OrderService_CaptureOrder_FullMethodName, jorvikv1.OrderService_ExtendHold_FullMethodName:
		// They record nothing for an order that has not committed, so a delayed send may yet find it.
		return isFinalAnswer(code) && code != codes.NotFound
	case jorvikv1.AdminService_RestoreContinuousBackup_FullMethodName:
		return code == codes.DataLoss // Every send finds the same faulty object.
	}
	// The calls for backups and restores record no failure.
	return isFinalAnswer(code) && !strings.HasPrefix(method, "/"+jorvikv1.AdminService_ServiceDesc.ServiceName+"/")
}

// checkResponseIsFinal returns an error that matches ErrUnknown if an earlier send can still contradict response.
func checkResponseIsFinal(response any) error {
	switch response := response.(type) {
	case *jorvikv1.RevokeCouponsResponse:
		if absent := response.NotFound; len(absent) > 0 {
			return wrapUnknown(status.Errorf(codes.NotFound,
				"%d of the codes, such as %q, do not exist, but a send without an answer may yet revoke them if they are created", len(absent), absent[0]))
		}
	case *jorvikv1.ResumeExpiryResponse:
		if response.CommitTs == 0 {
			return wrapUnknown(status.Error(codes.FailedPrecondition,
				"no hold is suspended, but a send without an answer may yet resume the expiry if a restore follows"))
		}
	}
	return nil
}

// mayTakeEffect reports whether a send that failed with code has an unknown effect.
func mayTakeEffect(code codes.Code) bool { return !isRefusal(code) && !isFinalAnswer(code) }

// isFinalAnswer reports whether code describes the stored state.
func isFinalAnswer(code codes.Code) bool {
	return code == codes.NotFound || code == codes.AlreadyExists || code == codes.FailedPrecondition || code == codes.OutOfRange
}
