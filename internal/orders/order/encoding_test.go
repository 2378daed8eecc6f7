package order

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

var identifiers = rapid.StringOfN(rapid.RuneFrom([]rune("ab /é語")), 1, -1, jorvikv1.MaxIdentifierSize)

func drawRequest(t *rapid.T) *jorvikv1.PlaceOrderRequest {
	optional := rapid.OneOf(rapid.Just(""), identifiers)
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: identifiers.Draw(t, "order"), ShopperId: identifiers.Draw(t, "shopper"),
		CouponCode: optional.Draw(t, "coupon"), SaleId: optional.Draw(t, "sale"), Amount: rapid.Int64Min(0).Draw(t, "amount"),
		HoldTimeoutMs: rapid.OneOf(rapid.Just[uint32](0), rapid.Uint32()).Draw(t, "timeout"),
	}
	request.IsFree = request.Amount == 0
	for _, itemID := range rapid.SliceOfNDistinct(identifiers, 1, 6, rapid.ID).Draw(t, "items") {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{
			ItemId: itemID, Quantity: rapid.Int64Min(1).Draw(t, "quantity"), PerShopperLimit: rapid.Int64Min(0).Draw(t, "limit"),
		})
	}
	return request
}

func TestRecordRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := drawRequest(t)
		require.NoError(t, validatePlacement(request))
		expected := &jorvikv1.Order{
			OrderId: request.OrderId, ShopperId: request.ShopperId, Lines: request.Lines, CouponCode: request.CouponCode,
			SaleId: request.SaleId, Amount: request.Amount, State: stateHeld, CommitTs: 5, PlacedAt: &timestamppb.Timestamp{},
		}
		if request.HoldTimeoutMs != 0 {
			expected.ExpiresAt = timestamppb.New(time.UnixMilli(int64(request.HoldTimeoutMs)))
		}
		row := kv.Row{Key: appendKey(nil, TableOrder, request.OrderId), Value: appendHeldRecord(nil, request), CommitTS: 5}
		actual, err := decodeOrderRow(row)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)

		row.Value, row.CommitTS = appendFinalRecord(nil, row, stateCancelled), 9
		expected.State, expected.StateCommitTs = stateCancelled, 9
		actual, err = decodeOrderRow(row)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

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
		request := drawRequest(t)
		for _, stored := range []txn.Result{
			{Status: kv.StatusExists, Value: appendHeldRecord(nil, request), CommitTS: 5},
			{Status: kv.StatusFenced, Value: (&placement{request: request}).BuildFence(1, kv.StatusOutOfBounds)},
		} {
			expected := decodeDecision(request.OrderId, stored)
			require.NoError(t, expected.err)
			reordered := proto.CloneOf(request)
			slices.Reverse(reordered.Lines)
			actual, err := expected.getAnswer(reordered)
			require.NoError(t, err)
			require.Equal(t, expected.outcome, actual)
			for index, change := range changes {
				changed := proto.CloneOf(request)
				change(changed)
				_, err := expected.getAnswer(changed)
				require.Equal(t, codes.AlreadyExists, status.Code(err), "change %d", index)
			}
		}
	})
}

func TestRejectionsMatchTheirMutations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := drawRequest(t)
		var a arena
		mutations := appendPlacementMutations(nil, &a, request)
		mutationCount, byteCount := measurePlacement(request)
		require.Len(t, mutations, mutationCount)
		require.LessOrEqual(t, len(a.buffer), byteCount)

		var keys arena
		for index, mutation := range mutations {
			var expectedKey []byte
			switch reason, itemID := classifyRejection(request, index, kv.StatusOutOfBounds); reason {
			case jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT:
				expectedKey = keys.buildKey(TableStock, itemID)
			case jorvikv1.RejectReason_REJECT_REASON_COUPON_REDEEMED:
				expectedKey = keys.buildKey(TableCoupon, request.CouponCode)
			case jorvikv1.RejectReason_REJECT_REASON_INSUFFICIENT_FUNDS:
				expectedKey = keys.buildKey(TableShopper, request.ShopperId)
			case jorvikv1.RejectReason_REJECT_REASON_LIMIT_EXCEEDED:
				expectedKey = keys.buildPurchasedKey(request.ShopperId, request.SaleId, itemID)
			default:
				require.Contains(t, []kv.MutationKind{kv.Insert, kv.InsertDependent}, mutation.Kind)
				continue
			}
			require.Equal(t, expectedKey, mutation.Key)
		}
	})
}

func TestValidationNamesTheField(t *testing.T) {
	type request = jorvikv1.PlaceOrderRequest
	for expected, change := range map[string]func(*request){
		"order_id is required":               func(r *request) { r.OrderId = "" },
		"order_id has 129 bytes":             func(r *request) { r.OrderId = strings.Repeat("語", 43) },
		`shopper_id "a\x03b" contains a`:     func(r *request) { r.ShopperId = "a\x03b" },
		`coupon_code "\u0085" contains a`:    func(r *request) { r.CouponCode = "\u0085" },
		`sale_id "\xff" is not valid UTF-8`:  func(r *request) { r.SaleId = "\xff" },
		"amount is -1":                       func(r *request) { r.Amount = -1 },
		"lines must have 1 to 100":           func(r *request) { r.Lines = nil },
		"lines must have 1 to 100 elements":  func(r *request) { r.Lines = slices.Repeat(r.Lines, 101) },
		"lines[0].item_id is required":       func(r *request) { r.Lines[0] = nil },
		"lines[0].quantity is 0":             func(r *request) { r.Lines[0].Quantity = 0 },
		"lines[0].per_shopper_limit is -1":   func(r *request) { r.Lines[0].PerShopperLimit = -1 },
		`lines[1].item_id "i" repeats lines`: func(r *request) { r.Lines = slices.Repeat(r.Lines, 2) },
	} {
		invalid := &request{OrderId: "o", ShopperId: "s", Amount: 1, Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1}}}
		change(invalid)
		err := validatePlacement(invalid)
		require.Equal(t, codes.InvalidArgument, status.Code(err), expected)
		require.ErrorContains(t, err, expected)
	}
}

// FuzzStoredValues checks that whatever a decoder accepts survives re-encoding.
func FuzzStoredValues(f *testing.F) {
	request := &jorvikv1.PlaceOrderRequest{ShopperId: "s", Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1}}}
	f.Add(appendHeldRecord(nil, request))
	f.Add(appendHold(nil, stateCaptured, 300))
	f.Add(encodeRejectionFence(jorvikv1.RejectReason_REJECT_REASON_SOLD_OUT, request, "i"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if order, err := decodeOrder("o", data, 1); err == nil {
			request := &jorvikv1.PlaceOrderRequest{ShopperId: order.ShopperId, CouponCode: order.CouponCode, SaleId: order.SaleId, Amount: order.Amount, Lines: order.Lines}
			again, err := decodeOrder("o", appendHeldRecord(nil, request), 1)
			require.NoError(t, err)
			require.True(t, hasSameContents(again, request))
		}
		if hold, err := decodeHoldRow(kv.Row{Key: new(arena).buildHoldKey("s", "o"), Value: data}); err == nil {
			require.Equal(t, data[0], appendHold(nil, hold.State, hold.Amount)[0])
		}
		if outcome, _, err := decodeFence("o", data); err == nil {
			require.Equal(t, outcome.RejectReason == 0, outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED)
		}
		if initial, err := decodeInitial("i", data); err == nil {
			require.GreaterOrEqual(t, initial, int64(0))
		}
	})
}

func TestPageTokenWithOversizedKeyIsInvalid(t *testing.T) {
	keys := newTableRange("items", TableStock, TableStock)
	key := appendKey(nil, TableStock, strings.Repeat("x", kv.MaxKeySize-keyspace.PrefixSize))
	_, _, err := keys.decodePageToken(keys.encodePageToken(7, key), 0)
	require.NoError(t, err)
	_, _, err = keys.decodePageToken(keys.encodePageToken(7, append(key, 'x')), 0)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// FuzzPageToken also encodes its input as a key, because mutation cannot find a valid checksum.
func FuzzPageToken(f *testing.F) {
	keys := newTableRange("items", TableStock, TableStock)
	for _, key := range [][]byte{appendKey(nil, TableStock, "i"), appendKey(nil, TableOrder, "o"), appendKey(nil, TableStock, strings.Repeat("x", kv.MaxKeySize))} {
		f.Add(keys.encodePageToken(7, key))
		f.Add(string(key))
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, token := range []string{text, keys.encodePageToken(7, []byte(text))} {
			snapshotTS, key, err := keys.decodePageToken(token, 0)
			if err != nil {
				require.Equal(t, codes.InvalidArgument, status.Code(err))
				continue
			}
			require.NotZero(t, snapshotTS)
			require.LessOrEqual(t, len(key), kv.MaxKeySize)
			require.Equal(t, TableStock, keyspace.GetPosition(key).Table())
		}
	})
}
