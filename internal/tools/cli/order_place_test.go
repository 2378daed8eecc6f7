package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseOrderLines(f *testing.F) {
	for _, item := range []string{"lamp", "lamp=2", "lamp=010", "size=xl=1", "=1", "lamp=", "lamp=0", "lamp=9223372036854775808"} {
		f.Add(item, "lamp=1")
		f.Add(item, item)
	}
	f.Fuzz(func(t *testing.T, item, limit string) {
		lines, err := parseOrderLines([]string{item}, []string{limit})
		if err != nil {
			return
		}
		line := lines[0]
		require.Positive(t, line.Quantity)
		require.Positive(t, line.PerShopperLimit)
		again, err := parseOrderLines([]string{fmt.Sprintf("%s=%d", line.ItemId, line.Quantity)}, []string{fmt.Sprintf("%s=%d", line.ItemId, line.PerShopperLimit)})
		require.NoError(t, err)
		require.Equal(t, lines, again)
	})
}
