package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// rowStore is a coordinator that answers at once from rows.
type rowStore struct {
	Coordinator
	rows     map[string]kv.Row
	keyCount int
}

func (s *rowStore) Read(_ keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	var result txn.ReadResult
	for _, key := range keys {
		row := s.rows[string(key)]
		row.Key = key
		result.Rows = append(result.Rows, row)
	}
	s.keyCount = len(keys)
	done(result)
}

func (s *rowStore) setLedger(table keyspace.Table, identifier string, counter, adjusted, initial int64) {
	keys := schema.AppendLedgerKeys(nil, new(schema.Arena), table, identifier)
	s.rows[string(keys[0])] = kv.Row{Kind: kv.RowCounter, Counter: counter}
	s.rows[string(keys[1])] = kv.Row{Kind: kv.RowCounter, Counter: adjusted}
	s.rows[string(keys[2])] = kv.Row{Kind: kv.RowValue, Value: schema.AppendInitial(nil, initial)}
}

func TestInitialRowOfAnItemIsReadOnce(t *testing.T) {
	store := &rowStore{rows: map[string]kv.Row{}}
	reader := &Reader{Config: Config{Coordinator: store}}
	// requireTotals reads two items and an account, and compares total_supplied and total_funded of those that exist.
	requireTotals := func(expectedKeyCount int, expected ...int64) {
		var actual []int64
		request := &jorvikv1.ReadSnapshotRequest{ItemIds: []string{"lamp", "rug"}, ShopperIds: []string{"lamp"}}
		reader.ReadSnapshot(request, func(response *jorvikv1.ReadSnapshotResponse, err error) {
			require.NoError(t, err)
			for _, item := range response.Items {
				actual = append(actual, item.TotalSupplied)
			}
			for _, account := range response.Accounts {
				actual = append(actual, account.TotalFunded)
			}
		})
		require.Equal(t, expected, actual)
		require.Equal(t, expectedKeyCount, store.keyCount)
	}
	store.setLedger(schema.TableShopper, "lamp", 1, 0, 900)
	store.setLedger(schema.TableStock, "rug", 1, 0, 20)
	requireTotals(9, 20, 900)
	store.setLedger(schema.TableStock, "lamp", 1, 0, 10)
	requireTotals(8, 10, 20, 900)
	store.setLedger(schema.TableStock, "lamp", 6, 5, 10)
	requireTotals(7, 15, 20, 900)
	clear(store.rows) // As at a snapshot from before the items were created.
	requireTotals(7)
}
