package mvcc

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestSlotTableAgreesWithAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[kv.LockSlot]uint32{}
	var table slotTable[uint32]
	for step := range uint32(30_000) {
		// The window of slots moves up, and leaves sparse pages behind.
		slot := kv.LockSlot(step/8 + random.Uint32N(300))
		if value, isUsed := expected[slot]; isUsed {
			require.Equal(t, value, *table.find(slot))
			require.Equal(t, value, *table.remove(slot))
			delete(expected, slot)
			continue
		}
		require.Nil(t, table.find(slot))
		*table.add(slot), expected[slot] = step, step
		table.setTag(slot, step%10)
	}
	var selected []kv.LockSlot
	for slot, value := range table.selectByTag(3, 5) {
		require.Equal(t, expected[slot], *value)
		selected = append(selected, slot)
	}
	maps.DeleteFunc(expected, func(_ kv.LockSlot, value uint32) bool { return value%10 < 3 || value%10 > 5 })
	require.Equal(t, slices.Sorted(maps.Keys(expected)), selected)
}
