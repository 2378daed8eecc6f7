package schema

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestDamagedOrderOrHoldIsStorableOnlyIfItDecodes(t *testing.T) {
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: "0b8f2f0e-8c1a-4c56-9d0e-000102030405", ShopperId: "ann", Amount: 3, HoldTimeoutMs: 1000,
		Lines: []*jorvikv1.OrderLine{{ItemId: "lamp", Quantity: 1}, {ItemId: "desk", Quantity: 2}},
	}
	var a Arena
	record := AppendFinalRecord(nil, kv.Row{CommitTS: 5, Value: AppendHeldRecord(nil, request)}, StateCaptured)
	order := kv.Row{Key: a.BuildKey(TableOrder, request.OrderId), Kind: kv.RowValue, CommitTS: 6, Value: record}
	hold := kv.Row{Key: a.BuildHoldKey("ann", request.OrderId), Kind: kv.RowValue, CommitTS: 6, Value: AppendHold(nil, "ann", 3, record)}
	for _, intact := range []kv.Row{order, hold} {
		require.True(t, IsStorableRow(intact))
		refusedCount := 0
		for offset := range intact.Value {
			flipped := bytes.Clone(intact.Value)
			flipped[offset] ^= 0x84
			for _, value := range [][]byte{flipped, intact.Value[:offset]} {
				row := intact
				row.Value = value
				_, err := DecodeOrderRow(row)
				if bytes.Equal(row.Key, hold.Key) {
					_, _, err = DecodeOrderOfHold(row)
				}
				require.Equal(t, err == nil, IsStorableRow(row), "value %x", value)
				if err != nil {
					refusedCount++
				}
			}
		}
		require.Greater(t, refusedCount, len(intact.Value))
	}
}
