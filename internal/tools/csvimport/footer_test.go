package csvimport

import (
	"fmt"
	"slices"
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
		"item_id,stock\nW-1,100\nColgate Total 75ml,100\nColgate White 75ml,100\nTotal Care 500ml,40\nW-2,25\n",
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

func TestStageRefusesATotalInAnyRow(t *testing.T) {
	rows := []string{"shopper-1,50000\n", "shopper-2,20000\n", "shopper-3,7500\n", "shopper-4,1999\n"}
	for _, label := range []string{"Total balance", "Summe", "Łącznie", "all 4 shoppers", "합계"} {
		for index := range len(rows) + 1 {
			text := "shopper_id,balance\n" + strings.Join(slices.Insert(slices.Clone(rows), index, label+",79499\n"), "")
			checkFiles(t, []fileCase{
				{Accounts, text, fmt.Sprintf("line %d: shopper_id %q looks like a total", index+2, label)},
				{Accounts, strings.Replace(text, label, `="`+label+`"`, 1), ""},
			})
		}
	}
	checkFiles(t, []fileCase{
		{Accounts, "shopper_id,balance\nTotal balance,9\nAccounts,3\ns-1,4\ns-2,3\ns-3,2\n", `line 2: shopper_id "Total balance"`},
		{Accounts, "shopper_id,balance\ns-1,4\ns-2,3\nEU Ergebnis,7\ns-3,2\nUS Ergebnis,2\nGesamtergebnis,9\n", `line 7: shopper_id "Gesamtergebnis"`},
		{Items, "item_id,stock\nSumme,9\nlamp,5\nrug,4\n", `line 2: item_id "Summe"`},
		{Accounts, "shopper_id,balance\nYhteensä,9\nalice,4\nbob,3\ncarol,2\n", `line 2: shopper_id "Yhteensä"`},
		{Items, "item_id,stock\nLeeds total,9\nW-1,5\nW-2,4\nYork total,7\nW-3,6\nW-4,2\n", `line 2: item_id "Leeds total"`},
		{Items, "item_id,stock\nW-0,1\nYork total,8\nW-3,6\nW-4,2\n", `line 3: item_id "York total"`},
		{Items, "item_id,stock\nTotal stock,17\nLeeds total,9\nYork total,8\nW-3,6\nW-1,5\nW-2,4\nW-4,2\n", `line 2: item_id "Total stock"`},
		{Items, "item_id,stock\nTotal stock,13\nW-1,5\nDim Sum,1\nW-2,7\n", `line 2: item_id "Total stock"`},
		{StockAdjustments, "request_id,item_id,delta\nTotal delta,all,-1\nr1,lamp,4\nr2,rug,-5\n", `line 2: request_id "Total delta"`},
	})
}
