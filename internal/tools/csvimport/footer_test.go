package csvimport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStageRefusesFooter(t *testing.T) {
	const items, coupons = "item_id,stock\nW-1,5\nW-2,4\nW-3,3\n", "coupon_code\nA-1\nA-2\nA-3\n"
	for _, text := range []string{
		items + "Total units,12\n",
		items + "TOTAL (filtered):,7\n\n,\n",
		items + "Leeds total,12\nW-4,1\n",
		items + "Sum of stock,12",
		items + "Gesamt,12\n",
		items + "Number of items,3\n",
		items + "Łącznie,12\n",
		items + "All 3 warehouses,12\n",
		coupons + "Total: 3\nThanks\n",
		coupons + "(3 rows)\n",
		coupons + "Page 1 of 2\nA-4\n",
		coupons + "Generated on 2026-11-27\n",
		coupons + "-----\n",
	} {
		_, err := Stage(t.Context(), strings.NewReader(text), ignoredTestColumns, Items, Coupons)
		assert.Regexp(t, `^line 5: \w+ ".*" looks like a total.*$`, err, text)
	}
}

func TestStageAcceptsRowsThatOnlyResembleFooter(t *testing.T) {
	for _, text := range []string{
		"item_id,stock\nTotal Recall,0\nDim Sum,4\nlamp,1\n",
		"item_id,stock\nW-1,1\nW-2,2\nbig vase,3\n",
		"item_id,stock\nW-1,1\nW-2,2\nW-3,3\nTOTAL-4,6\n",
		"item_id,stock\nW-1,1\nW-2,2\nW-3,3\n'Total Recall,6\n",
		"item_id,stock,total_supplied\nW-1,1,1\nW-2,2,2\nW-3,3,3\nbig vase,6,6\n",
		"coupon_code\nTOTALLY\nSAVE10\nSUMMER SALE\n",
	} {
		staged, err := Stage(t.Context(), strings.NewReader(text), ignoredTestColumns, Items, Coupons)
		require.NoError(t, err, text)
		assert.EqualValues(t, strings.Count(text, "\n")-1, staged.RowCount, text)
		staged.Close()
	}
}
