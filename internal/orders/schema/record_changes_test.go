package schema

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
)

func TestRecordKeepsEachChangeInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		request := ordertest.DrawRequest(t)
		row := kv.Row{Key: AppendKey(nil, TableOrder, request.OrderId), Value: AppendHeldRecord(nil, request), CommitTS: 1 << 50}
		expected, err := DecodeOrderRow(row)
		require.NoError(t, err)
		lines := []*jorvikv1.ReturnedLine{{ItemId: request.Lines[0].ItemId, Quantity: 1}}
		for _, change := range rapid.SliceOfN(rapid.SampledFrom([]string{"extend", "return", "capture"}), 1, 6).Draw(t, "changes") {
			commitTS := row.CommitTS + 1<<keyspace.LogicalBits
			replace := func(changeTS *uint64) {
				*changeTS = 0
				row.Value, row.CommitTS, *changeTS = EncodeChangedRecord(row.Value, expected), commitTS, uint64(commitTS)
			}
			switch {
			case expected.State == StateCaptured:
				expected.RefundedAmount, expected.ReturnedLines = expected.RefundedAmount+1, lines
				replace(&expected.RefundCommitTs)
			case change == "capture":
				row.Value, row.CommitTS = AppendFinalRecord(nil, row, StateCaptured), commitTS
				expected.State, expected.StateCommitTs = StateCaptured, uint64(commitTS)
			case change == "extend" && expected.ExpiresAt != nil:
				expected.OriginalExpiresAt = cmp.Or(expected.OriginalExpiresAt, expected.ExpiresAt)
				expected.ExpiresAt = timestamppb.New(expected.ExpiresAt.AsTime().Add(time.Duration(rapid.Int64Range(1, 1e12).Draw(t, "ns"))))
				replace(&expected.ExtensionCommitTs)
			default:
				expected.ReleasedAmount, expected.ReleasedLines = expected.ReleasedAmount+2, lines
				replace(&expected.ReleaseCommitTs)
			}
			actual, err := DecodeOrderRow(row)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
			require.True(t, HasSameContents(actual, request))
			require.EqualValues(t, expected.CommitTs, GetPlacementTS(row))
			if expiry, isHeld := GetExpiry(row.Key, row.Value, row.CommitTS); expected.ExpiresAt != nil {
				require.Equal(t, expected.State == StateHeld, isHeld)
				require.WithinRange(t, expected.ExpiresAt.AsTime(), (expiry - 1).Time().Add(1), expiry.Time())
				if !isHeld && expected.RefundCommitTs == 0 {
					require.Equal(t, expiry, GetCaptureDeadline(row.Value))
				}
			}
		}
	})
}
