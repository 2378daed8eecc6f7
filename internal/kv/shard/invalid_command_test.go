package shard_test

import (
	"slices"
	"testing"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestInvalidCommandFailsAlone(t *testing.T) {
	oversizedKey := slices.Concat(stockKey, make([]byte, kv.MaxKeySize))
	oversizedRow := newCommand(kv.OpRestore, couponKey, 0)
	oversizedRow.Value = make([]byte, kv.MaxValueSize+1)
	for name, invalid := range map[string]kv.Command{
		"oversized key":       newCommand(kv.OpScan, oversizedKey, 5),
		"empty key":           newCommand(kv.OpRead, nil, 5),
		"oversized value":     oversizedRow,
		"oversized lock":      newPrewrite(10, kv.Mutation{Kind: kv.Insert, Key: oversizedKey}),
		"scan without bounds": newCommand(kv.OpScan, stockKey, 5),
		"commit before start": newCommit(stockKey, 10, 9),
		"unknown operation":   newCommand(63, stockKey, 5),
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 2)
			last := h.send(newDecrement(20, 1), invalid, invalid, newDecrement(21, 1))
			for index, expected := range []kv.Status{kv.StatusOK, kv.StatusInvalid, kv.StatusInvalid, kv.StatusOK} {
				h.requireStatus(expected, last-3+kv.RequestID(index))
			}
		})
	}
}
