package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// generateOrders returns cells with 16 random bytes in the key and 32 random bits in the version.
func generateOrders(count int, formatValue func(*rand.Rand) string) (cells []Cell) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		identifier := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
		key := append(keyspace.AppendPrefix(nil, 1, string(identifier)), identifier...)
		cells = append(cells, Cell{key, 1<<58 + uint64(random.Uint32()), []byte(formatValue(random))})
	}
	return sortCells(cells)
}

// formatFewLayouts has 9 digits on average, and equal sizes for different layouts.
func formatFewLayouts(random *rand.Rand) string {
	return fmt.Sprintf("shopper=%0*d;sale=black-friday;item=%0*d;", 5+random.IntN(2), random.IntN(1e5), 3+random.IntN(2), random.IntN(1e3))
}

func formatManyLayouts(random *rand.Rand) string {
	var value strings.Builder
	for range 1 + random.IntN(12) {
		fmt.Fprintf(&value, "catalog/winter/item=%d;", random.Uint32()>>random.IntN(32))
	}
	return value.String()
}

func TestRunsStoreLittleMoreThanTheVariableBytes(t *testing.T) {
	const cellCount, keyAndVersionSize = 20_000, 16 + 4
	// The position, the template's ID, and a share of the checksum, the index page and the footer.
	const maxOverhead = 8
	for name, test := range map[string]struct {
		formatValue  func(*rand.Rand) string
		maxValueSize int
		isCompressed bool
	}{
		"few layouts":  {formatFewLayouts, 9, false},
		"many layouts": {formatManyLayouts, 70, true},
	} {
		t.Run(name, func(t *testing.T) {
			store, expected := openTestStore(t, NewEngine(Config{FS: vfs.NewMem()}), "/store"), generateOrders(cellCount, test.formatValue)
			commitCells(t, store, nil, expected)
			actual, err := loadContents(store)
			require.NoError(t, err)
			requireCells(t, expected, actual.cells)
			require.LessOrEqual(t, float64(store.Size())/cellCount, float64(keyAndVersionSize+test.maxValueSize+maxOverhead))
			require.Equal(t, test.isCompressed, store.(*runStore).view.runs[0].segments[0].isCompressed)
		})
	}
}
