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

// FuzzSummary gives value to a server in a row of any kind, and to the audit as a summary.
func FuzzSummary(f *testing.F) {
	request := &jorvikv1.PlaceOrderRequest{ShopperId: "s", Lines: []*jorvikv1.OrderLine{{ItemId: "i", Quantity: 1, PerShopperLimit: 1}}}
	record := schema.AppendFinalRecord(nil, kv.Row{Value: schema.AppendHeldRecord(nil, request)}, schema.StateCaptured)
	adjustment := schema.EncodeAdjustment(schema.AdjustmentApplied, schema.TableStock, "i", -1, true)
	summary, _ := SummarizeRows(7, []kv.Row{{Kind: kv.RowValue, Key: schema.AppendKey(nil, schema.TableOrder, "o"), Value: record}})
	f.Add(byte(schema.TableOrder), "o", "", record)
	f.Add(byte(schema.TableShopper), "s", string([]byte{byte(schema.TagHold), 'o'}), schema.AppendHold(nil, "s", 0, record))
	f.Add(byte(schema.TableAdjustment), "r", "", schema.EncodeListedRecord(adjustment, 1))
	f.Add(byte(schema.TableAdjustment), "r", string([]byte{byte(schema.TagRelease)}), schema.EncodeReturn(schema.ReturnApplied, [32]byte{}))
	f.Add(byte(schema.TableCoupon), "c", "", summary)
	f.Fuzz(func(t *testing.T, table byte, identifier, suffix string, value []byte) {
		key := append(schema.AppendKey(nil, keyspace.Table(table), identifier), suffix...)
		if !kv.IsValidKey(key) || len(key) == keyspace.PrefixSize {
			return
		}
		for _, kind := range []kv.RowKind{kv.RowValue, kv.RowCounter, kv.RowFence} {
			summarizeAll(t, []kv.Row{{Kind: kind, Key: key, Value: value, CommitTS: 1}})
		}
		_, _ = DecodeSummary(value, new(entryCounter))
	})
}
