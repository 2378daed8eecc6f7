package rules

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func TestRecordsAndFencesIdentifyContents(t *testing.T) {
	changes := []func(*jorvikv1.PlaceOrderRequest){
		func(r *jorvikv1.PlaceOrderRequest) { r.ShopperId += "x" },
		func(r *jorvikv1.PlaceOrderRequest) { r.CouponCode += "x" },
		func(r *jorvikv1.PlaceOrderRequest) { r.SaleId += "x" },
		func(r *jorvikv1.PlaceOrderRequest) { r.Amount ^= 1 },
		func(r *jorvikv1.PlaceOrderRequest) { r.HoldTimeoutMs ^= 1 },
		func(r *jorvikv1.PlaceOrderRequest) { r.Lines[0].ItemId += "x" },
		func(r *jorvikv1.PlaceOrderRequest) { r.Lines[0].Quantity ^= 1 },
		func(r *jorvikv1.PlaceOrderRequest) { r.Lines[0].PerShopperLimit ^= 1 },
		func(r *jorvikv1.PlaceOrderRequest) { r.Lines = r.Lines[1:] },
	}
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		for _, stored := range []txn.Result{
			{Status: kv.StatusExists, Value: schema.AppendHeldRecord(nil, request), CommitTS: 5},
			{Status: kv.StatusFenced, Value: BuildRejectionFence(request, 1, kv.StatusOutOfBounds)},
		} {
			expected := DecodeDecision(request.OrderId, stored)
			require.NoError(t, expected.Err)
			reordered := proto.CloneOf(request)
			slices.Reverse(reordered.Lines)
			actual, err := expected.GetAnswer(reordered)
			require.NoError(t, err)
			require.Equal(t, expected.Outcome, actual)
			for index, change := range changes {
				changed := proto.CloneOf(request)
				change(changed)
				_, err := expected.GetAnswer(changed)
				require.Equal(t, codes.AlreadyExists, status.Code(err), "change %d", index)
			}
		}
	})
}

func TestRejectionsMatchTheirMutations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		require.NoError(t, ValidatePlacement(request))
		var a schema.Arena
		mutations := AppendPlacementMutations(nil, &a, request)

		var keys schema.Arena
		for index, mutation := range mutations {
			var expectedKey []byte
			switch reason, itemID := classifyRejection(request, index, kv.StatusOutOfBounds); reason {
			case jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
				expectedKey = keys.BuildKey(schema.TableStock, itemID)
			case jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
				expectedKey = keys.BuildKey(schema.TableCoupon, request.CouponCode)
			case jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
				expectedKey = keys.BuildKey(schema.TableShopper, request.ShopperId)
			case jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
				expectedKey = keys.BuildPurchasedKey(request.ShopperId, request.SaleId, itemID)
			default:
				require.Contains(t, []kv.MutationKind{kv.Insert, kv.InsertDependent}, mutation.Kind)
				continue
			}
			require.Equal(t, expectedKey, mutation.Key)
		}
	})
}
