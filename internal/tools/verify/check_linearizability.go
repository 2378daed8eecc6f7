package verify

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
)

const linearizabilityTimeout = time.Minute

// orderState is the sequential model of one order ID.
type orderState struct {
	status jorvikv1.OutcomeStatus // Unspecified until the ID has an outcome.
	owner  *jorvikv1.PlaceOrderRequest
	state  jorvikv1.OrderState // Unspecified unless committed.
}

// orderOperation is a call to the model. Business rules are outside the model, so it is told which
// outcome the ID has in the end.
type orderOperation struct {
	order *orderCalls
	call  *Call // Nil for the order's expiry.
}

var orderModel = porcupine.Model{
	Init: func() any { return orderState{} },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(orderOperation)
		if operation.call == nil {
			next, code := changeState(state.(orderState), jorvikv1.OrderState_ORDER_STATE_EXPIRED)
			return code == codes.OK, next
		}
		next, expected := operation.apply(state.(orderState))
		// A gateway that predates the state field omits it.
		actualState := operation.call.getState()
		isStateCurrent := actualState == jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED || actualState == next.state
		// An unknown call that had no effect is ordered last.
		return operation.call.isUnknown() || operation.call.Code == expected && isStateCurrent, next
	},
}

// codeImpossible is expected of a call that cannot take effect in a state.
const codeImpossible = codes.Code(1000)

// apply returns the state after the operation, and the code of its reply.
func (o orderOperation) apply(s orderState) (orderState, codes.Code) {
	isDecided := s.status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_UNSPECIFIED
	switch request := o.call.Request.(type) {
	case *jorvikv1.PlaceOrderRequest:
		return o.applyPlace(s, request)
	case *jorvikv1.GetOutcomeRequest:
		if !isDecided {
			return s, codes.NotFound
		}
		return s, codes.OK
	case *jorvikv1.ResolveOrderRequest:
		return o.applyResolve(s)
	case *jorvikv1.CaptureOrderRequest:
		if s.state == jorvikv1.OrderState_ORDER_STATE_HELD && o.order.mayRefuseCaptureByTime(o.call) {
			return s, codes.FailedPrecondition
		}
		return changeState(s, jorvikv1.OrderState_ORDER_STATE_CAPTURED)
	case *jorvikv1.CancelOrderRequest:
		if s.status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED || s.state == jorvikv1.OrderState_ORDER_STATE_EXPIRED {
			return o.applyResolve(s)
		}
		return changeState(s, jorvikv1.OrderState_ORDER_STATE_CANCELLED)
	default: // The read of the final snapshot.
		if record := o.order.record; s.state != record.GetState() || record != nil && !bench.MatchesRequest(record, s.owner) {
			return s, codeImpossible
		}
		return s, codes.OK
	}
}

func (o orderOperation) applyPlace(s orderState, request *jorvikv1.PlaceOrderRequest) (orderState, codes.Code) {
	switch status := o.order.getOutcome().GetStatus(); {
	case s.owner != nil && !haveSameContents(s.owner, request):
		return s, codes.AlreadyExists
	case s.status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_UNSPECIFIED:
		return s, codes.OK
	case status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return orderState{status, request, jorvikv1.OrderState_ORDER_STATE_HELD}, codes.OK
	case status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
		return orderState{status: status, owner: request}, codes.OK
	default:
		return s, codeImpossible
	}
}

func (o orderOperation) applyResolve(s orderState) (orderState, codes.Code) {
	switch status := o.order.getOutcome().GetStatus(); {
	case s.status != jorvikv1.OutcomeStatus_OUTCOME_STATUS_UNSPECIFIED:
		return s, codes.OK
	case status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED:
		return orderState{status: status}, codes.OK
	default:
		return s, codeImpossible
	}
}

// haveSameContents ignores the order of the lines, as the API does.
func haveSameContents(a, b *jorvikv1.PlaceOrderRequest) bool {
	return bench.MatchesRequest(&jorvikv1.Order{
		OrderId: a.OrderId, ShopperId: a.ShopperId, Lines: a.Lines, CouponCode: a.CouponCode, Amount: a.Amount, SaleId: a.SaleId,
		ExpiresAt: timestamppb.New(time.UnixMilli(int64(a.HoldTimeoutMs))), Metadata: a.Metadata,
	}, b)
}

func changeState(s orderState, target jorvikv1.OrderState) (orderState, codes.Code) {
	switch s.state {
	case jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED:
		return s, codes.NotFound
	case jorvikv1.OrderState_ORDER_STATE_HELD, target:
		s.state = target
		return s, codes.OK
	default:
		return s, codes.FailedPrecondition
	}
}

// checkLinearizability checks that the calls on each order ID are atomic and respect real time, and
// that refused calls had no effect.
func checkLinearizability(a *analysis, result *Result) {
	for _, order := range a.orders {
		if order.answer == nil || order.finalRead == nil {
			continue // Reported by checkResolution.
		}
		verdict := porcupine.CheckOperationsTimeout(orderModel, listOperations(order), linearizabilityTimeout)
		result.expect(verdict == porcupine.Ok, "%s: final record {%v} after %v", verdict, order.record, order.calls)
	}
}

func listOperations(order *orderCalls) (operations []porcupine.Operation) {
	if order.record.GetState() == jorvikv1.OrderState_ORDER_STATE_EXPIRED {
		operations = append(operations, porcupine.Operation{Input: orderOperation{order: order}, Return: int64(never)})
	}
	for _, call := range append(slices.Clone(order.calls), order.finalRead) {
		operation := porcupine.Operation{Input: orderOperation{order, call}, Call: int64(call.Start), Return: int64(call.End)}
		if call.isUnknown() {
			// Calls are idempotent, so the earliest of equal unknown calls can do all that the others can.
			if slices.ContainsFunc(order.calls, func(other *Call) bool {
				return other.isUnknown() && other.Start < call.Start && proto.Equal(other.Request, call.Request)
			}) {
				continue
			}
			operation.Return = int64(never)
		}
		if !call.isRefused() && !call.isHeldChange() { // Those change no state, and have checkHeldChanges.
			operations = append(operations, operation)
		}
	}
	return operations
}
