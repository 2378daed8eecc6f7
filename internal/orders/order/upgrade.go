package order

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

// deferUntilGatewayVersion2 is requireGatewayVersion2 for a call whose FAILED_PRECONDITION is final.
// The upgrade ends, and another gateway may have seen that and applied the request already.
func (s *Service) deferUntilGatewayVersion2(feature string) error {
	if err := s.requireGatewayVersion2(feature); err != nil {
		return status.Error(codes.ResourceExhausted, status.Convert(err).Message())
	}
	return nil
}

// refuseUndecidedPlacement answers request with refusal, unless another gateway has given it an outcome.
func (s *Service) refuseUndecidedPlacement(request *jorvikv1.PlaceOrderRequest, index int, refusal error, handler PlacementHandler) {
	s.Coordinator.Inspect(appendKey(nil, TableOrder, request.OrderId), func(result txn.Result) {
		switch result.Status {
		case kv.StatusNotFound:
			handler.FinishPlacement(index, Outcome{}, refusal)
		case kv.StatusExists, kv.StatusFenced:
			decided := decodeDecision(request.OrderId, result)
			outcome, err := decided.getAnswer(request)
			handler.FinishPlacement(index, outcome, err)
		default:
			handler.FinishPlacement(index, Outcome{}, ErrOverloaded)
		}
	})
}
