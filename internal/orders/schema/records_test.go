package schema

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
)

func TestRecordRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		expected := &jorvikv1.Order{
			OrderId: request.OrderId, ShopperId: request.ShopperId, Lines: request.Lines, CouponCode: request.CouponCode,
			SaleId: request.SaleId, Amount: request.Amount, State: StateHeld, CommitTs: 5, PlacedAt: &timestamppb.Timestamp{},
			Metadata: request.Metadata,
		}
		if request.HoldTimeoutMs != 0 {
			expected.ExpiresAt = timestamppb.New(time.UnixMilli(int64(request.HoldTimeoutMs)))
		}
		row := kv.Row{Key: AppendKey(nil, TableOrder, request.OrderId), Value: AppendHeldRecord(nil, request), CommitTS: 5}
		actual, err := DecodeOrderRow(row)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)

		row.Value, row.CommitTS = AppendFinalRecord(nil, row, StateCancelled), 9
		expected.State, expected.StateCommitTs = StateCancelled, 9
		actual, err = DecodeOrderRow(row)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

// FuzzStoredValues checks that whatever a decoder accepts survives re-encoding.
func FuzzStoredValues(f *testing.F) {
	request := &jorvikv1.PlaceOrderRequest{ShopperId: "s", Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1}}}
	f.Add(AppendHeldRecord(nil, request))
	f.Add(AppendHold(nil, "s", 300, AppendFinalRecord(nil, kv.Row{Value: AppendHeldRecord(nil, request)}, StateCaptured)))
	f.Add(EncodeRejectionFence(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, request, "i"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if order, err := DecodeOrder("o", data, 1); err == nil {
			request := order.BuildRequest()
			again, err := DecodeOrder("o", AppendHeldRecord(nil, request), 1)
			require.NoError(t, err)
			require.True(t, HasSameContents(again, request))
		}
		if hold, err := DecodeHoldRow(kv.Row{Key: new(Arena).BuildHoldKey("s", "o"), Value: data}); err == nil {
			require.Equal(t, data[0], byte(hold.State))
		}
		if order, hasCopy, err := DecodeOrderOfHold(kv.Row{Key: new(Arena).BuildHoldKey("s", "o"), Value: data}); err == nil {
			require.Equal(t, hasCopy, len(order.Lines) > 0)
		}
		if outcome, _, err := DecodeFence("o", data); err == nil {
			require.Equal(t, outcome.RejectReason == 0, outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED)
		}
		if initial, err := DecodeInitial("i", data); err == nil {
			require.GreaterOrEqual(t, initial, int64(0))
		}
	})
}
