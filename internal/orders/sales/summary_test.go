package sales

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/ordertest"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func newRow(itemID string, amount int64) kv.Row {
	request := ordertest.NewRequest("order", amount)
	request.SaleId, request.Lines[0].ItemId = "sale", itemID
	return kv.Row{Kind: kv.RowValue, Key: schema.AppendKey(nil, schema.TableOrder, "order"), Value: schema.AppendHeldRecord(nil, request), CommitTS: 1}
}

func addRows(summary *Summary, rows ...kv.Row) error {
	for len(rows) > 0 {
		page, rowCount := summarizePage("sale", rows)
		if err := summary.AddPage(page); err != nil {
			return err
		}
		rows = rows[rowCount:]
	}
	return nil
}

func TestPagesHaveEachItemOnceAndWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		itemIDs, expected := rapid.SliceOf(rapid.StringMatching("[a-d]{1,2}")).Draw(t, "items"), map[string]int64{}
		for _, itemID := range itemIDs {
			expected[itemID]++
		}
		maxItemCount, maxSize, actual := rapid.IntRange(1, 5).Draw(t, "count"), rapid.IntRange(10, 50).Draw(t, "size"), map[string]int64{}
		for firstItemID, isFirst := "", true; isFirst || firstItemID != ""; isFirst = false {
			summary := NewSummary("sale", firstItemID, maxItemCount)
			for _, itemID := range itemIDs {
				require.NoError(t, addRows(summary, newRow(itemID, 1)))
				require.LessOrEqual(t, len(summary.items), 2*maxItemCount)
			}
			response, nextItemID, err := summary.BuildResponse(maxSize)
			require.NoError(t, err)
			require.EqualValues(t, len(itemIDs), response.Totals.HeldAmount)
			for _, item := range response.Items {
				require.NotContains(t, actual, item.ItemId)
				actual[item.ItemId] = item.HeldUnits
			}
			firstItemID = nextItemID
		}
		require.Equal(t, expected, actual)
	})
}

func TestSumBeyondInt64IsAnError(t *testing.T) {
	for orderCount, expected := range []codes.Code{codes.OK, codes.OK, codes.FailedPrecondition, codes.FailedPrecondition} {
		summary := NewSummary("sale", "", 1)
		for range orderCount {
			require.NoError(t, addRows(summary, newRow("item", math.MaxInt64)))
		}
		_, _, err := summary.BuildResponse(jorvikv1.MaxMessageSize)
		require.Equal(t, expected, status.Code(err), orderCount)
	}
}

func TestMalformedRecordIsAnError(t *testing.T) {
	for _, size := range []int{0, 3, len(newRow("item", 1).Value) - 1} {
		row := newRow("item", 1)
		row.Value = row.Value[:size]
		require.Error(t, addRows(NewSummary("sale", "", 1), row), size)
	}
}

// BenchmarkPage has 4,096 orders of 2,048 items.
func BenchmarkPage(b *testing.B) {
	var rows []kv.Row
	for index := range 4096 {
		rows = append(rows, newRow(fmt.Sprint("item-", index%2048), 1999))
	}
	page, _ := summarizePage("sale", rows)
	summary := NewSummary("sale", "", len(rows))
	for name, run := range map[string]func(){
		"server":  func() { summarizePage("sale", rows) },
		"gateway": func() { _ = summary.AddPage(page) },
		"sale IDs": func() {
			for index := range rows {
				schema.GetSaleID(rows[index].Key, rows[index].Value)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}

// FuzzSummary gives data to a server as an order's record, and to a gateway as the summary of a page.
func FuzzSummary(f *testing.F) {
	row := newRow("item", 5)
	page, _ := summarizePage("sale", []kv.Row{row})
	f.Add(row.Value)
	f.Add(schema.AppendFinalRecord(nil, row, schema.StateCaptured))
	f.Add(page)
	f.Fuzz(func(t *testing.T, data []byte) {
		stored := kv.Row{Kind: kv.RowValue, Key: row.Key, Value: data, CommitTS: 1}
		summary := NewSummary("sale", "", 2)
		addErr := addRows(summary, stored)
		if order, err := schema.DecodeOrderRow(stored); err == nil {
			require.NoError(t, addErr)
			require.Equal(t, order.SaleId, string(schema.GetSaleID(stored.Key, data)))
			require.Equal(t, order.SaleId == "sale", len(summary.items) > 0)
		}
		if summary = NewSummary("sale", "", 2); summary.AddPage(data) == nil {
			response, _, _ := summary.BuildResponse(jorvikv1.MaxMessageSize)
			require.LessOrEqual(t, len(response.GetItems()), 2)
		}
	})
}
