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
		staged, err := Stage(t.Context(), strings.NewReader(file.text), file.schema)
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
		{Coupons, "coupon_code,redeemed,description\nA,no,10% off,\nB,,5% off,\nC,yes,gift,\n", ""},
		{Coupons, "coupon_code,redeemed,redeemed_at,description\nA,no,,10% off,\n", ""},
		{Coupons, "coupon_code,discount,status,note\nA,0,15,redeemed,\nB,0,20,active,\n", "line 2: the row has 5 cells"},
		{Coupons, "coupon_code,times_used,redeemed_at,description\nA,0,,10% off,\nB,0,,5% off,\n", ""},
		{Items, "item_id,stock,paused,note\nlamp,5,,wool,\nrug,7,false,silk,\n", ""},
		{Coupons, "coupon_code,owner,newsletter,redeemed,note\nA,Smith, John,no,yes,\nB,Doe, Jane,no,no,\n", "line 2: the row has 6 cells"},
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
	staged, err := Stage(t.Context(), strings.NewReader("item_id,stock,note\nrug,1,\nlamp,5,\"two\nlines\"\nbed,2,\"two\nmore\"\n"), Items)
	require.NoError(t, err)
	defer staged.Close()
	assert.Equal(t, MultilineRows{Count: 2, FirstLine: 3}, staged.MultilineRows)
}

func TestStageRefusesUnknownWordsForARedemption(t *testing.T) {
	checkFiles(t, []fileCase{
		{Coupons, "coupon_code,redemption_status\nA,open\nB,complete\n", `line 3: column "redemption_status" is "complete"`},
		{Coupons, "coupon_code,Redemption\nA,✓\n", `column "Redemption"`},
		{Coupons, "coupon_code,voucher_redemption_status\nA,complete\n", `column "voucher_redemption_status"`},
		{Coupons, "coupon_code,uses\nA,once\n", `column "uses"`},
		{Coupons, "coupon_code,redemption_status,redeemed_at\nA,complete,2030-01-01\nB,Active - not used yet,\nC,unused,\n", ""},
	})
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

func TestStageRefusesRowsThatMustNotBeSoldOrRedeemed(t *testing.T) {
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,opens_at\nrug,1,\nlamp,5,2030-11-11T00:00:00Z\n", `line 3: column "opens_at"`},
		{Items, "item_id,stock,Closes at (UTC)\nlamp,5,11/11/2030\n", "set-availability"},
		{Items, "item_id,paused,stock\nrug,FALSE,1\nlamp,TRUE,5\n", `line 3: column "paused"`},
		{Coupons, "coupon_code,is_active\nA,1\nB,0\n", `line 3: column "is_active"`},
		{Coupons, "coupon_code,status\nA,active\nB,Revoked\n", `line 3: column "status"`},
		{Items, "item_id,stock,opens_at,closes_at,paused,status\nlamp,5,null,,false,active\nrug,1\n", ""},
	})
}

func TestStageRefusesUnknownWordsThatMayForbidUse(t *testing.T) {
	for name, cells := range map[string]string{
		"active":          "inactive|nie|expired|2030-01-01",
		"is_enabled":      "disabled|-1",
		"status":          "deactivated|gesperrt|0|FALSE|not active|Expired - not used|on hold|KO|ended per policy",
		"code_status":     "expired|blocked",
		"Voucher state":   "void",
		"unused":          "ei|spent|none",
		"remaining_uses":  "none|exhausted|0 of 1|-1",
		"use_count":       "once",
		"redemption_date": "yesterday",
		"order_id":        `NULL|\N`,
	} {
		for cell := range strings.SplitSeq(cells, "|") {
			checkFiles(t, []fileCase{{Coupons, fmt.Sprintf("coupon_code,%s\nA,\nB,%s\n", name, cell), fmt.Sprintf("line 3: column %q is %q", name, cell)}})
		}
	}
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,product_status\nrug,1,recalled\n", `column "product_status" is "recalled", which does not show`},
		{Items, "item_id,stock,active,status,state\nrug,1,Yes,In stock,CA\nlamp,0,active,sold out,new\nbed,2,✓,1,used\nvase,1,,NULL,\n", ""},
		{Coupons, "coupon_code,enabled,status,remaining_uses,unused\nA,x,Issued,unlimited,unused\nB,on,not used yet,1 of 1,TRUE\nC,1,Fully redeemed,0,no\n", ""},
		{Coupons, "coupon_code,status,redeemed_at,email_status\nA,complete,2030-01-01,bounced\nB,valid,,opened\n", ""},
	})
}

func TestStageReadsLocalizedBooleans(t *testing.T) {
	for trueCell, falseCell := range map[string]string{"WAHR": "FALSCH", "VRAI": "FAUX", "VERDADERO": "FALSO", "WAAR": "ONWAAR", "ИСТИНА": "ЛОЖЬ", "Ja": "Nein"} {
		checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id;stock;active;paused\nrug;5;%s;%s\n", trueCell, falseCell), ""}})
		checkFiles(t, []fileCase{{Items, fmt.Sprintf("item_id;stock;active\nrug;5;%s\n", falseCell), inactiveRemedy}})
		for text, isRedeemed := range map[string]bool{
			"unused\nA;" + trueCell: false, "unused\nA;" + falseCell: true, "used\nA;" + trueCell: true, "used\nA;" + falseCell: false, "redeemed_by\nA;Faux": true,
		} {
			staged, err := Stage(t.Context(), strings.NewReader("coupon_code;"+text+"\n"), Coupons)
			require.NoError(t, err, text)
			assert.Equal(t, isRedeemed, staged.HasRedeemedRows, text)
			staged.Close()
		}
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

func TestStageFindsRedemptionsUnderSimilarNames(t *testing.T) {
	hasRedeemedRows := func(name, cell string) bool {
		staged, err := Stage(t.Context(), strings.NewReader("coupon_code,"+name+"\nA,"+cell+"\n"), Coupons)
		require.NoError(t, err, name)
		defer staged.Close()
		return staged.HasRedeemedRows
	}
	for names, cells := range map[string][2]string{
		"used_count,redeemed_count,usageCount,USEDCOUNT,num_redemptions,Has been used?":      {"1", "0"},
		"date_redeemed,date_used,redemption_date,redeemed_time,redeemed_at_utc,last_used_at": {"2030-01-01", "never"},
		"redeemed_amount,Amount Redeemed,used_amount,redeemed_value,total_amount_used":       {"500", "$0.00"},
		"coupon_status,Redemption state":          {"Fully redeemed", "not redeemed"},
		"remaining_uses,uses_left,uses_available": {"0", "1"},
	} {
		for name := range strings.SplitSeq(names, ",") {
			assert.True(t, hasRedeemedRows(name, cells[0]), name)
			assert.False(t, hasRedeemedRows(name, cells[1]) || hasRedeemedRows(name, ""), name)
		}
	}
	for name, mark := range map[string]string{"redeemed_by": "Nat", "used_by": "sam.left", "redeemed_by_user_type": "member"} {
		assert.True(t, hasRedeemedRows(name, mark), name)
	}
	for name, mark := range map[string]string{"redeemed_email": "al@example.com", "redeemed_flag": "✓", "used_in_order": "ord-x"} {
		assert.True(t, hasRedeemedRows(name, mark), name)
	}
	for _, cell := range []string{"Not used yet", "not spent", "never been used"} {
		assert.False(t, hasRedeemedRows("status", cell) || hasRedeemedRows("status", "Active - "+cell) || hasRedeemedRows("redeemed", cell), cell)
	}
	for name, cell := range map[string]string{"usage": "1 per customer", "redemption_valid_to": "2030-01-01", "status": "can be used"} {
		assert.False(t, hasRedeemedRows(name, cell), name)
	}
	assert.True(t, hasRedeemedRows("unused", "0") && !hasRedeemedRows("unused", "1"))
	for name, cell := range map[string]string{"last_used": "—", "used_at": "--", "redeemed_flag": "✗", "spent": "unspent"} {
		assert.False(t, hasRedeemedRows(name, cell), name)
	}
	assert.True(t, hasRedeemedRows("redeem_status", "yes") && hasRedeemedRows("redeem_status", "1"))
	assert.False(t, hasRedeemedRows("redeem_status", "no"))
	for _, zero := range []string{"0.0000", "CHF 0.00", "\"0,00\u00a0€\"", "$ -", "0 kr"} {
		assert.False(t, hasRedeemedRows("redeemed_amount", zero), zero)
	}
	assert.True(t, hasRedeemedRows("redeemed_amount", "CHF 0.05") && hasRedeemedRows("redeemed_amount", "-5") && hasRedeemedRows("redeemed_amount", "full"))
	assert.False(t, hasRedeemedRows("usage", "single") || hasRedeemedRows("redemption_channel", "online"))
	for _, name := range []string{"usage_limit", "max_redemptions", "maxUses", "redeem_by", "can_be_used_from", "refused_by", "redemption_url", "user_id"} {
		assert.False(t, hasRedeemedRows(name, "1"), name)
	}
}
