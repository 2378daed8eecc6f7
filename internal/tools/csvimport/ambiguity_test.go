package csvimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fileCase is a file and a part of its error, which is empty for a valid file.
type fileCase struct {
	schema              Schema
	text, expectedError string
}

func checkFiles(t *testing.T, cases []fileCase) {
	t.Helper()
	for _, file := range cases {
		staged, err := Stage(t.Context(), strings.NewReader(file.text), ignoredTestColumns, file.schema)
		if err == nil {
			staged.Close()
		}
		if file.expectedError == "" {
			assert.NoError(t, err, file.text)
		} else {
			assert.ErrorContains(t, err, file.expectedError, file.text)
		}
	}
}

func TestStageRefusesShiftedCells(t *testing.T) {
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,note\nrug,20,wool\nlamp,1,500,\n", "line 3: the row has 4 cells"},
		{Items, "item_id,stock,note,,\nrug,20,7,,\nlamp,1,500,,,\n", "line 3: the row has 6 cells"},
		{Items, "item_id;stock;note\nlamp;2;500;\n", "line 2: the row has 4 cells"},
		{Accounts, "shopper_id,balance,a,b\nalice,1,250,000,,\n", "line 2: the row has 6 cells"},
		{Accounts, "shopper_id,balance,a,b\nalice,1,250.00,x,\n", "line 2: the row has 5 cells"},
		{Coupons, "owner,coupon_code,note\nSmith, John,X7K2-91,\n", "line 2: the row has 4 cells"},
		{StockAdjustments, "request_id,delta,item_id,note\nr,1,500,lamp,\n", "line 2: the row has 5 cells"},
		{Items, "item_id,stock,note\nlamp,1,500 pcs,\nrug,2,000,\n", "line 2: the row has 4 cells"},
		{Items, "item_id,stock,note\nbulb,40,7,\nrug,20,\n", "line 2: the row has 4 cells"},
		{Items, "item_id,stock,name,status,note\nvase,5,Vase, red,paused,\n", "line 2: the row has 6 cells"},
		{Coupons, "owner,coupon_code,note\nSmith, John,A1,\nDoe, Jane,B2,\n", "line 2: the row has 4 cells"},
		{Coupons, "coupon_code,description\nD1,10% off,\nD2,5% off,\n", ""},
		{Items, "item_id,stock,price\nlamp,5,19.99,\nrug,7,5.00,\n", ""},
		{Items, "item_id;stock;price\nlamp;5;19;\nrug;7;500;\n", ""},
		{Accounts, "shopper_id,balance,note\nalice,19,99,\nbob,250,00,\n", "line 2: the row has 4 cells"},
		{Accounts, "shopper_id,balance,note\nalice,19,9 EUR,\nbob,250,5 EUR,\n", "line 2: the row has 4 cells"},
		{Accounts, "shopper_id,balance,note\ncarol,100,,\ndave,19,99,,\n", "line 3: the row has 5 cells"},
		{Items, "item_id,stock,a,b\nbolt,1,50,000,,\nnut,2,50,000,,\n", "line 2: the row has 6 cells"},
		{Items, "item_id,stock\nlamp,5,\n", ""},
		{Items, "item_id,stock,paused,note\nlamp,5,,wool,\nrug,7,false,silk,\n", ""},
		{Items, "item_id,stock,note\nrug,20,wool,\nlamp,5,,\n", ""},
	})
}

func TestStageRefusesRowsThatStrayQuotesMerge(t *testing.T) {
	const problem = "line 2: a quoted cell spans several lines"
	checkFiles(t, []fileCase{
		{Accounts, "shopper_id,city,balance\nbob,\",200\ncarol,\",900000\n", problem},
		{Accounts, "shopper_id,city,balance\r\nbob,\",12.50\r\n\r\ncarol,\",900000\r\n", problem},
		{Accounts, "shopper_id,city,balance,note\nbob,\",200\ncarol,\",900000\n", problem},
		{Accounts, "shopper_id,balance,city\nbob,200,\"\ncarol,900000,\"\n", problem},
		{Items, "name\titem_id\tstock\n\"Big\tlamp\t3\nPizza 12\"\tpizza\t5000\n", problem},
		{Coupons, "coupon_code,note,used\nA-1,\",yes\nB-2,\",no\n", problem},
		{Accounts, "shopper_id,name,balance\nalice,\"Smith, Al,100\nbob,Jones, Bob\",200\n", problem},
		{Accounts, "shopper_id,balance,name\nerin,100,\"Smith, Erin\nfrank,200,Jones, Frank\"\n", problem},
		{Accounts, "shopper_id,balance,note\ncarol,100,\"vip\nerin,300\"\n", problem},
		{Accounts, "shopper_id,address,balance\nalice,\"Flat 1, High St\nYork, UK\",100\n", ""},
		{Items, "item_id,stock,note\nlamp,5,\"see\naisle, 7\"\n", ""},
		{Accounts, "shopper_id,balance,address\nalice,100,\"Mario Rossi\nVia Roma, 12, Milano, IT\"\n", ""},
		{Accounts, "shopper_id,balance,address\n\"alice\",\"100\",\"Mario Rossi\nVia Roma, 12, Milano, IT\"\n", ""},
		{Accounts, "shopper_id,address,balance\nalice,\"Via Roma, 12\nMilano, IT\",100\n", ""},
		{Accounts, "shopper_id,balance,name\nerin, 100, \"Smith, Erin\nfrank, 200, Jones, Frank\"\n", problem},
		{Items, "item_id,name,stock\nA1,\"TV,5\nA2, TV 40\",7\n", problem},
		{Accounts, "shopper_id, balance, note\ncarol, 100, \"vip\nerin, 300\"\n", problem},
		{Accounts, "shopper_id,balance,name\nerin,100,\"Smith\nfrank,200,Jones, Frank\nguy\"\n", problem},
		{Coupons, "coupon_code,note\nA-1,\"two\nlines\n\"\n", ""},
	})
}

func TestStageCountsRowsOfSeveralLines(t *testing.T) {
	staged, err := Stage(t.Context(), strings.NewReader("item_id,stock,note\nrug,1,\nlamp,5,\"two\nlines\"\nbed,2,\"two\nmore\"\n"), ignoredTestColumns, Items)
	require.NoError(t, err)
	defer staged.Close()
	assert.Equal(t, MultilineRows{Count: 2, FirstLine: 3}, staged.MultilineRows)
}

func TestStageRefusesRowsAboveTheHeader(t *testing.T) {
	checkFiles(t, []fileCase{
		{Items, "Stock\nbed,3\nitem_id,stock\nlamp,5\n", `line 2: "bed,3" looks like a row, but the header is on line 3`},
		{Accounts, "alice;5\nbob;6\nshopper_id;balance\n", "line 1"},
		{Coupons, "A-1\ncoupon_code\nZ-1\n", "line 1"},
		{Coupons, "autumn\ncoupon_code\nwinter\n", "line 1"},
		{Coupons, "BUY 10\ncoupon_code\nSAVE 10\n", "line 1"},
		{Items, "Midnight sale,\nExported,2030-01-01\nRows:,1\nitem_id,stock\nlamp,5\n", ""},
		{Coupons, "sep=,\nCoupons\nMidnight sale 2030\n2030-11-11\n-----\ncoupon_code\nZ-1\n", ""},
	})
}

func TestStageRefusesItemsThatMustNotBeSold(t *testing.T) {
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,opens_at\nrug,1,\nlamp,5,2030-11-11T00:00:00Z\n", `line 3: column "opens_at"`},
		{Items, "item_id,stock,Closes at (UTC)\nlamp,5,11/11/2030\n", "set-availability"},
		{Items, "item_id,paused,stock\nrug,FALSE,1\nlamp,TRUE,5\n", `line 3: column "paused"`},
		{Items, "item_id,stock,is_active\nA,1,1\nB,1,0\n", `line 3: column "is_active"`},
		{Items, "item_id,stock,status\nA,1,active\nB,1,Revoked\n", `line 3: column "status"`},
		{Items, "item_id,stock,opens_at,closes_at,paused,status\nlamp,5,null,,false,active\nrug,1,,,,\n", ""},
	})
}

func TestStageRefusesExportedAccountsThatAreBlocked(t *testing.T) {
	checkFiles(t, []fileCase{
		{Accounts, "shopper_id,balance,total_funded,blocked\nalice,5,5,false\nbot,9,9,true\n", `line 3: column "blocked" is "true"`},
		{Accounts, "shopper_id,balance,total_funded,blocked\nalice,5,5,false\n", ""},
		{Accounts, "shopper_id,balance,blocked\nalice,500,120\n", ""},
	})
}

func TestStageRefusesUnknownWordsThatMayForbidUse(t *testing.T) {
	for name, cells := range map[string]string{
		"active":      "inactive|nie|expired|2030-01-01",
		"is_enabled":  "disabled|-1",
		"status":      "deactivated|gesperrt|0|FALSE|not active|Expired - not used|on hold|KO|ended per policy",
		"code_status": "expired|blocked",
	} {
		for cell := range strings.SplitSeq(cells, "|") {
			checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id,stock,%s\nA,1,\nB,1,%s\n", name, cell), fmt.Sprintf("line 3: column %q is %q", name, cell)}})
		}
	}
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,product_status\nrug,1,recalled\n", `column "product_status" is "recalled", which does not show`},
		{Items, "item_id,stock,active,status,state\nrug,1,Yes,In stock,CA\nlamp,0,active,sold out,new\nbed,2,✓,1,used\nvase,1,,NULL,\n", ""},
	})
}

func TestStageReadsLocalizedBooleans(t *testing.T) {
	for trueCell, falseCell := range map[string]string{"WAHR": "FALSCH", "VRAI": "FAUX", "VERDADERO": "FALSO", "WAAR": "ONWAAR", "ИСТИНА": "ЛОЖЬ", "Ja": "Nein"} {
		checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id;stock;active;paused\nrug;5;%s;%s\n", trueCell, falseCell), ""}})
		checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id;stock;active\nrug;5;%s\n", falseCell), inactiveRemedy}})
	}
}

func TestStageRefusesInvisibleCharacters(t *testing.T) {
	for _, character := range "\u202a\u202c\u202e\u2066\u2068\u2069\u061c\u2060\u200c\u200d\u200a\u2028\u034f\u3164\ufe0f" {
		identifier := "al" + string(character) + "ice"
		checkFiles(t, []fileCase{{Coupons, "coupon_code\n" + identifier + "\n", fmt.Sprintf("%U", character)}})
		requireRoundTrip(t, identifier)
	}
	for _, identifier := range []string{"می\u200cخرم", "👩\u200d💻", "❤\ufe0f", "山田\u3000太郎"} {
		checkFiles(t, []fileCase{{Coupons, "coupon_code\n" + identifier + "\n", ""}})
	}
}

func TestStageReadsItemsThatAreOnSale(t *testing.T) {
	for name, cells := range map[string]string{
		"State":  "Texas|NSW|Bavaria",
		"status": "instock|IN_STOCK|publish|Pre-order|Active (low stock)",
		"active": "✔\ufe0f|Sim|Si|Wahr|Да|1.00|available",
	} {
		for cell := range strings.SplitSeq(cells, "|") {
			checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id,stock,%s\nrug,5,%s\n", name, cell), ""}})
		}
	}
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,state\nrug,5,Discontinued\n", inactiveRemedy},
		{Items, "item_id,stock,status\nrug,5,active: 0\n", "which does not show"},
	})
}
