package grpcapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

func TestResultsAreEncodedAsByTheStandardEncoder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual []byte
		var expected jorvikv1.PlaceOrdersResponse
		for range rapid.IntRange(1, 3).Draw(t, "resultCount") {
			result := &jorvikv1.PlaceOrderResult{
				OrderId: rapid.StringN(0, -1, jorvikv1.MaxIdentifierSize).Draw(t, "orderID"), Sequence: rapid.Uint64().Draw(t, "sequence"),
			}
			var outcome order.Outcome
			var err error
			if result.ErrorCode = rapid.Int32Range(0, 2).Draw(t, "code"); result.ErrorCode != 0 {
				result.ErrorMessage = strings.Repeat("x", rapid.IntRange(0, 20_000).Draw(t, "messageSize"))
				err = status.Error(codes.Code(result.ErrorCode), result.ErrorMessage)
			} else {
				outcome = order.Outcome{
					Status:       jorvikv1.OutcomeStatus(rapid.Int32Range(0, 3).Draw(t, "status")),
					RejectReason: jorvikv1.RejectReason(rapid.Int32Range(0, 9).Draw(t, "reason")),
					CommitTS:     keyspace.Timestamp(rapid.Uint64().Draw(t, "commitTS")),
					ItemID:       strings.Repeat("x", rapid.IntRange(0, jorvikv1.MaxIdentifierSize).Draw(t, "itemIDSize")),
					State:        jorvikv1.OrderState(rapid.Int32Range(0, 4).Draw(t, "state")),
				}
				result.Outcome, result.State = outcome.BuildMessage(), outcome.State
			}
			actual = appendResult(actual, result.OrderId, result.Sequence, &outcome, err)
			expected.Results = append(expected.Results, result)
		}
		encoded, err := proto.Marshal(&expected)
		require.NoError(t, err)
		require.Equal(t, encoded, actual)
	})
}
