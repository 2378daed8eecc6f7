package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

func TestReturnReservesItsLedgerCopies(t *testing.T) {
	identifier := strings.Repeat("i", jorvikv1.MaxIdentifierSize)
	order := &jorvikv1.Order{OrderId: identifier, ShopperId: identifier, SaleId: identifier}
	attribution := rules.Attribution{TokenName: identifier, Reason: identifier + identifier}
	for _, lineCount := range []int{1, jorvikv1.MaxLineCount} {
		var lines []*jorvikv1.ReturnedLine
		for index := range lineCount {
			lines = append(lines, &jorvikv1.ReturnedLine{ItemId: fmt.Sprintf("%0*d", jorvikv1.MaxIdentifierSize, index), Quantity: 1})
		}
		size, record := 0, kv.Mutation{Key: rules.Return{ReturnRequest: &jorvikv1.RefundOrderRequest{RequestId: identifier}, Kind: rules.Refund}.BuildRequestKey()}
		for _, mutation := range attribution.AppendReturnEntry([]kv.Mutation{record}, 0, 1, order, 1, lines) {
			size += len(mutation.Key) + len(mutation.Value)
		}
		// The transaction and its messages each have a copy.
		require.Greater(t, estimateReadCost(&jorvikv1.RefundOrderRequest{ReturnedLines: lines}), int64(2*size))
		require.Greater(t, estimateReadCost(&jorvikv1.ReleaseOrderRequest{ReturnedLines: lines}), int64(2*size))
	}
}

func TestJSONReadOfManyOrdersIsComplete(t *testing.T) {
	const orderCount = 1000
	f := startSmallFixture(t)
	f.placeOrder(newOrder("o"))
	response := f.sendHTTP("POST", "/v1/snapshot:read", `{"item_ids": ["lamp"], "order_ids": ["o"`+strings.Repeat(`, "o"`, orderCount-1)+"]}")
	require.Equal(t, http.StatusOK, response.statusCode)
	var snapshot jorvikv1.ReadSnapshotResponse
	require.NoError(t, protojson.Unmarshal([]byte(response.body), &snapshot))
	require.Equal(t, []int{1, orderCount}, []int{len(snapshot.Items), len(snapshot.Orders)})
}
