package rules

import (
	"bytes"
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// ValidateRefund returns an INVALID_ARGUMENT error unless request is well formed.
func ValidateRefund(request *jorvikv1.RefundOrderRequest) error {
	switch err := cmp.Or(schema.ValidateIdentifier("request_id", request.RequestId), schema.ValidateIdentifier("order_id", request.OrderId),
		schema.ValidateReason(request.Reason)); {
	case err != nil:
		return err
	case request.Amount < 0:
		return apierror.NewInvalidError("amount is %d; the minimum is 0", request.Amount)
	case len(request.ReturnedLines) > jorvikv1.MaxLineCount:
		return apierror.NewInvalidError(
			"returned_lines has %d elements; the maximum is %d",
			len(request.ReturnedLines),
			jorvikv1.MaxLineCount,
		)
	case request.Amount == 0 && len(request.ReturnedLines) == 0:
		return apierror.NewInvalidError("amount is 0 and returned_lines is empty; a refund needs one of them")
	}
	for index, line := range request.ReturnedLines {
		if err := schema.ValidateElement("returned_lines[%d].item_id", index, line.GetItemId()); err != nil {
			return err
		}
		if line.Quantity < 1 {
			return apierror.NewInvalidError("returned_lines[%d].quantity is %d; the minimum is 1", index, line.Quantity)
		}
		if jorvikv1.GetReturnedQuantity(request.ReturnedLines[:index], line.ItemId) > 0 {
			return apierror.NewInvalidError("returned_lines[%d].item_id %q repeats an earlier line's", index, line.ItemId)
		}
	}
	return nil
}

// AddRefund adds request to the refunds of order, and reports whether they stay within the order.
func AddRefund(order *jorvikv1.Order, request *jorvikv1.RefundOrderRequest) bool {
	earlierLines, matchedCount := order.ReturnedLines, 0
	order.ReturnedLines = nil
	for _, line := range order.Lines {
		earlier, added := jorvikv1.GetReturnedQuantity(
			earlierLines,
			line.ItemId,
		), jorvikv1.GetReturnedQuantity(
			request.ReturnedLines,
			line.ItemId,
		)
		if added > line.Quantity-earlier {
			return false
		}
		if added > 0 {
			matchedCount++
		}
		if earlier+added > 0 {
			order.ReturnedLines = append(order.ReturnedLines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: earlier + added})
		}
	}
	if matchedCount < len(request.ReturnedLines) || request.Amount > order.Amount-order.RefundedAmount {
		return false
	}
	order.RefundedAmount += request.Amount
	return true
}

// BuildRefund returns the mutations that replace stored with refunded, to which AddRefund has added request.
// record is the refund's own row, at refundKey.
func BuildRefund(
	request *jorvikv1.RefundOrderRequest,
	attribution Attribution,
	stored kv.Row,
	refunded *jorvikv1.Order,
	refundKey, record []byte,
) []kv.Mutation {
	var a schema.Arena
	orderRecord := schema.EncodeRefundedRecord(stored.Value, refunded)
	balance := newAddition(a.BuildKey(schema.TableShopper, refunded.ShopperId), request.Amount)
	balance.Value = schema.AppendHold(nil, refunded.ShopperId, refunded.Amount, orderRecord)
	mutations := []kv.Mutation{
		{
			Kind:     kv.CompareAndPut,
			Key:      a.BuildKey(schema.TableOrder, request.OrderId),
			Expected: stored.Value,
			Value:    orderRecord,
		},
		{Kind: kv.Insert, Key: refundKey, Value: record},
		balance,
	}
	for _, line := range refunded.Lines {
		if quantity := jorvikv1.GetReturnedQuantity(request.ReturnedLines, line.ItemId); quantity > 0 {
			mutations = appendLineReturn(mutations, &a, refunded, line, quantity)
		}
	}
	return attribution.AppendReturnEntry(mutations, 1, jorvikv1.LedgerEntryKind_LEDGER_ENTRY_KIND_REFUND, refunded, request.Amount, request.ReturnedLines)
}

// DecodeRefundFence returns the error that the fence of its request ID gives request.
func DecodeRefundFence(request *jorvikv1.RefundOrderRequest, fence []byte) error {
	requestID, orderID, contentsHash := request.RequestId, request.OrderId, schema.HashRefundContents(request)
	switch {
	case bytes.Equal(fence, schema.EncodeRefund(schema.RefundOrderNotFound, contentsHash)):
		return status.Errorf(codes.NotFound, "request_id %q failed: order_id %q had not committed", requestID, orderID)
	case bytes.Equal(fence, schema.EncodeRefund(schema.RefundOrderNotCaptured, contentsHash)):
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: order_id %q was not captured", requestID, orderID)
	case bytes.Equal(fence, schema.EncodeRefund(schema.RefundExceedsOrder, contentsHash)):
		return status.Errorf(codes.FailedPrecondition, "request_id %q failed: with the earlier refunds, amount or "+
			"returned_lines would have exceeded order_id %q", requestID, orderID)
	default:
		return apierror.NewReusedIdentifierError("request_id", requestID)
	}
}
