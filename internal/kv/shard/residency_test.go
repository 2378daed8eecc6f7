package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/resident"
	"github.com/jorvik-market/jorvik/internal/kv/shard"
)

func TestMachineIsWarmingUntilItsRowsAreResident(t *testing.T) {
	const listCount, listSize, minRowSize = 20, 1000, 20
	h, budget := newHarness(t, 1), resident.NewBudget(64<<20)
	for list := range listCount {
		var rows []kv.Row
		for index := range listSize {
			rows = append(rows, newRestoredValue(fmt.Sprint("row ", list, index)))
		}
		h.restoreList(rows...)
	}
	h.writeCheckpoint()
	record, view, err := h.store.Load()
	require.NoError(t, err)
	restarted, err := shard.NewService(shard.Config{
		Runtime: h.host.Process(), Network: h.host.Process(), ResidentBudget: budget,
		GetResidency: func(keyspace.Table) kv.ResidencyFunc { return func(_, _ []byte) bool { return true } },
	}).OpenMachine(h, record, view)
	require.NoError(t, err)

	require.True(t, h.RunUntil(restarted.IsWarming, time.Second))
	require.True(t, h.RunUntil(func() bool { return !restarted.IsWarming() }, time.Second))
	loadedBytes := budget.GetUsedBytes()
	h.RunFor(time.Second)
	require.Equal(t, loadedBytes, budget.GetUsedBytes())
	require.Greater(t, loadedBytes, int64(listCount*listSize*minRowSize))
}
