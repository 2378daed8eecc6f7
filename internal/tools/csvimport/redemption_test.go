package csvimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// checkCouponCells stages a coupon for each pair of a column name and a cell. Both are separated by "|".
func checkCouponCells(t *testing.T, expected redemptionState, cellsByNames map[string]string) {
	t.Helper()
	for names, cells := range cellsByNames {
		for name := range strings.SplitSeq(names, "|") {
			for cell := range strings.SplitSeq(cells, "|") {
				text := fmt.Sprintf("coupon_code,%s\nA,\"%s\"\n", name, cell)
				staged, err := Stage(t.Context(), strings.NewReader(text), Coupons)
				if expected == stateUnknown {
					assert.ErrorContains(t, err, fmt.Sprintf("line 2: column %q is %q, which does not show", name, cell), text)
				} else if assert.NoError(t, err, text) {
					assert.Equal(t, expected == stateRedeemed, staged.HasRedeemedRows, text)
				}
				if err == nil {
					staged.Close()
				}
			}
		}
	}
}

func TestStageRefusesPartlyKnownRedemptionCells(t *testing.T) {
	checkCouponCells(t, stateUnknown, map[string]string{
		"unused|remaining_uses|unused_balance": "no (order 1234)|redeemed 2027-01-05|expired 2026-12-31|2027-01-05|05.01.2027|1 - revoked|available: 0|never",
		"redemption_status|usage|uses|used|redeemed_at|status|state": "Expired - not used|Revoked (never used)|revoked per policy|unused: 0|unused ✗|pending|" +
			"Valid until 2027-12-31|not to be used",
		"redeemed_at|redemption_date": "0001-01-01T00:00:00Z|1970-01-01 00:00:00|12/30/1899|TBD",
		"redeemed_amount":             "pending|0 (revoked)",
		"uses":                        "1 (limit 1)|-1",
		"usage":                       "Limit reached (1/1)",
		"last_redemption":             "5 min ago",
		"redeemed":                    "yes - do not reissue|active",
		"times_used":                  "1 (0 left)",
		"status|gift_status":          "used - not refundable|Can no longer be used",
		"status":                      "sold out",
		"Used for":                    "Shoes",
	})
}

func TestStageRefusesFlagsUnderANameWithBothStates(t *testing.T) {
	const names = "Used (1=used; 0=unused)|Redeemed (0 = not redeemed)|Used / Not used|Redeemed/Unredeemed|unused_used|Used or not|Redeemed (blank if not)|Uses (0 = unused)|Used/Unused/Expired"
	checkCouponCells(t, stateUnknown, map[string]string{names: "1|0|yes|no"})
	checkCouponCells(t, stateRedeemed, map[string]string{names: "Used|redeemed", "not_yet_used|not_been_redeemed|non_redeemed|Un-used|notredeemed|isunredeemed": "no", "Status (valid/redeemed)": "redeemed", "redemption_order_no": "1234"})
	checkCouponCells(t, stateUnredeemed, map[string]string{names: "|Not used|unredeemed", "Can be used if not on sale": "yes|no"})
}

func TestStageRefusesColumnsOfUncertainMeaning(t *testing.T) {
	const names = "Used (1=used; 0=valid)|Used (0 = yes)|Used (max 1)|Customer total spent|Total spent|customer_uses|customer_usage_count|points_redeemed|" +
		"Usage / Limit|usage_limit_reached|Can be used|Can be used again|redeemed_before|used_in_period|redemptions_available_in|redemption_points|" +
		"Uses (of limit)|Uses to limit|Valid (1=yes)|Status (1 = open)|no_uses|ALREADYUSEDUP|claimed|Order #|order_number|remaining|Eingelöst"
	checkCouponCells(t, stateUnknown, map[string]string{
		names:             "1|0|yes|no|500.00|2027-01-05",
		"unused|Not used": "|NULL",
		"valid|Still valid|coupon_valid|available|balance": "0|no",
		"Balance|remaining_uses|remaining|Valid":           "-|#N/A",
		"uses|usage|uses_total|Number of uses":             "1|3 times",
		"redeemed|last_used_at|redeemed_by":                "#N/A",
		"redeemed_by":                                      "(blank)|(not set)|(empty)|<nil>",
		"used_by|redeemed_by":                              "[null]|{NULL}|#REF!|#VALUE!|#NAME?|#NV",
		"current_status":                                   "complete",
		"used_by":                                          "2030-12-31",
		"times_used":                                       "-1",
	})
	checkCouponCells(t, stateUnredeemed, map[string]string{names: "|unused", "Order #|claimed_by|Discount applied": "-|—", "valid|available|balance": "1|yes"})
	checkCouponCells(t, stateRedeemed, map[string]string{names: "redeemed", "used_by": "[0]|#1001|#A7"})
	checkFiles(t, []fileCase{
		{Coupons, "coupon_code,note\nA,Used\n", `line 2: column 2 is "Used"`},
		{Coupons, "coupon_code,,note\nA,redeemed on 5 Jan,\n", `line 2: column 2 is "redeemed on 5 Jan"`},
		{Coupons, "coupon_code,unused\nA,x\nB\n", `line 3: column "unused" is ""`},
		{Coupons, "coupon_code,redeemed,Customer total spent\nA,no,500\n", `delete it or name it "note"`},
		{Coupons, "coupon_code,note\nUSED,Used books\nB,can be used once\n", ""},
		{Coupons, "coupon_code,redeemed,active,claimed_at\nA,yes,no,2027-01-05\nB,no,yes,\n", ""},
		{Coupons, "coupon_code,Eingel\xf6st\nA,ja\n", `save the file as "CSV UTF-8"`},
		{Coupons, "coupon_code,used,order_id\nA,0,0\n", `column "used" is "0", but column "order_id" is "0"`},
		{Coupons, "coupon_code,redeemed,redeemed_at,redeemed_amount,remaining_uses\nA,yes,0,0,0\n", ""},
		{Items, "item_id,stock,condition\nrug,5,used\n", ""},
	})
}

// "Wykorzystany" is Polish for "used".
func TestKnownBugFlagUnderAnUnknownWordIsIgnored(t *testing.T) {
	checkCouponCells(t, stateUnredeemed, map[string]string{"Wykorzystany|Done": "yes|1"})
}

func TestStageIgnoresRulesAndUnrelatedColumns(t *testing.T) {
	checkCouponCells(t, stateUnredeemed, map[string]string{
		"usage_limit_per_user|limit_usage_to_x_items|individual_use|uses_per_coupon|Usage Limit Per Code|single_use|terms_of_use|Use by|min_order_amount|min_spend|" +
			"reusable|sort_order|user_id|warehouses|disclaimer|applied_to|consumer|description": "1|0|yes|2027-01-05",
	})
}

func TestStageRefusesPlaceholderDates(t *testing.T) {
	checkCouponCells(t, stateUnknown, map[string]string{
		"redeemed_at|usedAt|date_used|redemption_date": "2000-01-01|2001-01-01 00:00:00|2038-01-19 03:14:07|2099-12-31|1904-01-01|01-JAN-70|1/1/70|12/31/99|99-12-31|01/01/01|" +
			"00/00/00|1/0/1900|Jan 1, 1970|Thu Jan  1 00:00:00 UTC 1970|25569|19700101|99991231|2147483647|253402300799|-62135596800|-1",
	})
	checkCouponCells(t, stateRedeemed, map[string]string{"redeemed_at": "1/1/27|2027-01-01|20270105|1799143200000|1", "used_to_date": "3"})
}

func TestStageReadsUnredeemedCoupons(t *testing.T) {
	checkCouponCells(t, stateUnredeemed, map[string]string{
		"uses|usage|times_used|redemptions":   "0/1|0 of 1|0 / ∞|0 times|0E-02",
		"redemption_date|redeemed_at|used_on": "0000-00-00|0000-00-00 00:00:00|0000-00-00 00:00:00.000000",
		"used_by":                             "[]|(null)|<NA>",
		"used|redeemed":                       "Falsch|Nee|Não|Нет|否",
		"remaining_uses|uses_left":            "1|2/3|∞|No limit",
		"status|state":                        "Generated|Assigned|Activated|Active (unused)|NOT_USED",
		"State":                               "Texas|New York|NSW|CA",
		"Not used with|Available for redemption at|redemption_channel|redeem_code|redemption_to": "Sale items|no|2027-01-01",
	})
}

func TestStageReadsRedeemedCoupons(t *testing.T) {
	checkCouponCells(t, stateRedeemed, map[string]string{
		"times_used|lifetime_uses|successful_redemptions|redemptions_made|Actual uses|uses_so_far|use_count_total": "1/1|2 of 5|1.0|3 times|5.00E+00",
		"redeemed_at|redemption_date|used": "2027-01-05T10:00:00.123+01:00|2027-01-05 10:00:00 +0000 UTC|1/5/27 3:04 PM|05.01.2027 10:00|5. Januar 2027|" +
			"05-JAN-27|Jan 5, 2027 at 3:04 pm|Tue, 05 Jan 2027 10:00:00 GMT|Tue Jan  5 10:00:00 UTC 2027|2027年1月5日|1799143200|46392.5",
		"uses|usage":     "1/1|2 of 5",
		"unused_balance": "$0.00|$ -",
		"used|redeemed":  "Sim|Wahr|✔\ufe0f|Redeemed",
		"redeemed_by|redemption_id|redemption_user|used_in_order":                 "Nie|r-17",
		"unused|unused_codes|available_for_redemption|remaining_redemption_count": "no|0|Falsch|nie",
	})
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
