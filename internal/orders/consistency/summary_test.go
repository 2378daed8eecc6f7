package consistency

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// entryCounter counts the entries of summaries.
type entryCounter int

func (c *entryCounter) AddPurchase(string, PurchaseEntry)         { *c++ }
func (c *entryCounter) AddRefund(keyspace.Timestamp, RefundEntry) { *c++ }
func (c *entryCounter) AddShortfall(string, int64)                { *c++ }

func summarizeAll(t *testing.T, rows []kv.Row) (total Summary, summaryCount int, entryCount entryCounter) {
	for ; len(rows) > 0; summaryCount++ {
		encoded, rowCount := SummarizeRows(7, rows)
		require.Less(t, len(encoded), 2*maxEntryBytes)
		summary, err := DecodeSummary(encoded, &entryCount)
		require.NoError(t, err)
		total.Merge(summary)
		rows = rows[rowCount:]
	}
	return total, summaryCount, entryCount
}

func TestLedgerIsConsistentOnlyWithAllItsRows(t *testing.T) {
	var a schema.Arena
	rows := []kv.Row{
		{Kind: kv.RowCounter, Key: a.BuildKey(schema.TableStock, "lamp"), Counter: 5},
		{Kind: kv.RowValue, Key: a.BuildTaggedKey(schema.TableStock, "lamp", schema.TagInitial), Value: schema.AppendInitial(nil, 5)},
	}
	total, _, _ := summarizeAll(t, rows)
	require.True(t, total.IsConsistent())
	require.Equal(t, RowCounts{Items: 1}, total.Counts)

	changed, misplaced := slices.Clone(rows), kv.Row{Kind: kv.RowValue, Key: append(a.BuildKey(schema.TableCoupon, "code"), 's')}
	changed[0].Counter++
	for _, inconsistent := range [][]kv.Row{rows[:1], rows[1:], changed, append(rows, misplaced)} {
		total, _, _ = summarizeAll(t, inconsistent)
		require.False(t, total.IsConsistent())
	}
}

func TestSummaryEndsBeforeItsEntriesExceedAPage(t *testing.T) {
	const orderCount, lineCount = 200, 100
	request := &jorvikv1.PlaceOrderRequest{ShopperId: strings.Repeat("s", 100), SaleId: "sale"}
	for line := range lineCount {
		request.Lines = append(request.Lines, &jorvikv1.OrderLine{ItemId: fmt.Sprint(line), Quantity: 1, PerShopperLimit: 1})
	}
	var rows []kv.Row
	for index := range orderCount {
		key := schema.AppendKey(nil, schema.TableOrder, fmt.Sprint(index))
		rows = append(rows, kv.Row{Kind: kv.RowValue, Key: key, CommitTS: 1, Value: schema.AppendHeldRecord(nil, request)})
	}
	total, summaryCount, entryCount := summarizeAll(t, rows)
	require.Greater(t, summaryCount, 1)
	require.EqualValues(t, orderCount, total.Counts.Orders)
	require.EqualValues(t, orderCount*lineCount, entryCount)
}
