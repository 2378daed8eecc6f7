package csvimport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStageListsEveryUndefinedCouponColumn(t *testing.T) {
	const text = "ID,coupon_code,post_status,Disabled At,redemption_quantity,Done,redeemed\n1,A,draft,,1,,no\n"
	_, err := Stage(t.Context(), strings.NewReader(text), CouponColumns{Ignored: []string{"id"}}, Coupons)
	require.ErrorContains(t, err, `line 1: the columns ["post_status" "Disabled At" "redemption_quantity" "Done" "redeemed"] are not defined`)
	require.ErrorContains(t, err, "--ignore-column")
	require.ErrorContains(t, err, "--redeemed-column")
}

func TestStageReadsNamedCouponColumns(t *testing.T) {
	done := CouponColumns{Redeemed: []string{"done"}}
	for _, test := range []struct {
		text     string
		columns  CouponColumns
		expected []Redemption
	}{
		{"coupon_code,Redeemed By Order ID\nA,0\nB,\nC,\n", CouponColumns{}, []Redemption{MarkedByExport, NotRedeemed, NotRedeemed}},
		{"coupon_code,redeemed_by_order_id,revoked\nA,,true\nB,,false\n", CouponColumns{}, []Redemption{MarkedByExport, NotRedeemed}},
		{"coupon_code,Done\nA,1\nB,TRUE\nC, Yes\n", done, []Redemption{RedeemedByFlag, RedeemedByFlag, RedeemedByFlag}},
		{"Done;coupon_code\n;A\n0;B\nFalse;C\nNO;D\n", done, make([]Redemption, 4)},
		{"coupon_code,done,redeemed_by_order_id\nA,no,o-1\nB,yes,o-2\n", done, []Redemption{MarkedByExport, RedeemedByFlag}},
		{"coupon_code,a,b\nA,1,0\nB,0,1\nC,0,0\n", CouponColumns{Redeemed: []string{"a", "b"}}, []Redemption{RedeemedByFlag, RedeemedByFlag, NotRedeemed}},
		{"coupon_code,Usage Count\nA,redeemed\n", CouponColumns{Ignored: []string{"usage_count", "absent"}}, []Redemption{NotRedeemed}},
		{",coupon_code,\n0,A,x\n", CouponColumns{Ignored: []string{""}}, []Redemption{NotRedeemed}},
		{",coupon_code,,\n,A,,\n", CouponColumns{}, []Redemption{NotRedeemed}},
	} {
		staged, err := Stage(t.Context(), strings.NewReader(test.text), test.columns, Coupons)
		require.NoError(t, err, test.text)
		var actual []Redemption
		for _, row := range readAllRows(t, staged) {
			actual = append(actual, row.Redemption)
		}
		assert.Equal(t, test.expected, actual, test.text)
		staged.Close()
	}
}

func TestStageRefusesCouponColumnsWithoutOneMeaning(t *testing.T) {
	done := CouponColumns{Redeemed: []string{"done"}, Ignored: []string{"note", "owner"}}
	for _, test := range []struct {
		text          string
		columns       CouponColumns
		expectedError string
	}{
		{"coupon_code,done\nA,no\nB,2\n", done, `line 3: column "done" is "2"`},
		{"coupon_code,done\nA,2030-01-01\n", done, `line 2: column "done" is "2030-01-01"`},
		{"coupon_code,done\nA,NULL\n", done, `line 2: column "done" is "NULL"`},
		{"coupon_code,done\nA,no\nA,yes\n", done, `line 3: duplicate coupon_code "A" has a redemption here, but no redemption on line 2`},
		{"coupon_code,owner,done,note\nA,Smith,,yes,\nB,Doe,,no,\n", done, "line 2: the row has 5 cells"},
		{"coupon_code,done\nA,no\nB", done, `line 3: the row ends before column "done"`},
		{"coupon_code,note,done\nA,,no\nB,x\nC,,yes\n", done, `line 3: the row ends before column "done"`},
		{"coupon_code,redeemed_by_order_id\nA,\nB", CouponColumns{}, `line 3: the row ends before column "redeemed_by_order_id"`},
		{"coupon_code,redeemed_by_order_id,revoked\nA,", CouponColumns{}, `line 2: the row ends before column "revoked"`},
		{"coupon_code,revoked\nA,false\n", CouponColumns{}, `the columns ["revoked"] are not defined`},
		{"coupon_code\nA\n", done, `--redeemed-column names column "done"`},
		{",coupon_code\nused,A\n", CouponColumns{}, `line 2: column 1 has no name, but has the value "used"`},
		{"coupon_code,\nA,used\n", CouponColumns{}, "line 2: the row has 2 cells"},
		{"coupon_code,done\n", CouponColumns{Ignored: []string{"Done"}, Redeemed: []string{"done"}}, "both"},
		{"coupon_code,redeemed_by_order_id\n", CouponColumns{Ignored: []string{"redeemed_by_order_id"}}, "has a defined meaning"},
	} {
		_, err := Stage(t.Context(), strings.NewReader(test.text), test.columns, Coupons)
		assert.ErrorContains(t, err, test.expectedError, test.text)
	}
}

func TestNoTruncationMakesARedeemedCouponSpendable(t *testing.T) {
	for _, text := range []string{
		"coupon_code,redeemed_by_order_id\nA10,\nA1,o-1\n",
		"coupon_code,redeemed_by_order_id,revoked\r\nA10,,false\r\nA1,,true\r\nB,o-1,false\r\n",
		"coupon_code; done\nA10; no\nA1; yes\nB; \"true\"\n",
		"done,coupon_code\nno,A10\nyes,A1\n",
		"coupon_code,done,note\nA10,,x\nA1,1,x\n",
	} {
		columns := CouponColumns{Ignored: []string{"note"}}
		if strings.Contains(text, "done") {
			columns.Redeemed = []string{"done"}
		}
		for length := range len(text) + 1 {
			staged, err := Stage(t.Context(), strings.NewReader(text[:length]), columns, Coupons)
			if err != nil {
				require.Less(t, length, len(text)-1, "only the last line break is missing: %v", err)
				continue
			}
			for _, row := range readAllRows(t, staged) {
				assert.Equal(t, row.ID == "A10", row.Redemption == NotRedeemed, "%q", text[:length])
			}
			staged.Close()
		}
	}
}

func TestStageAcceptsALastCouponWithoutLineBreakIfNoMarkCanBeLost(t *testing.T) {
	for _, text := range []string{"coupon_code\nA", "coupon_code,redeemed_by_order_id,revoked\nA,,false", "coupon_code,redeemed_by_order_id\rA,\r"} {
		staged, err := Stage(t.Context(), strings.NewReader(text), CouponColumns{}, Coupons)
		require.NoError(t, err, text)
		assert.Equal(t, []Row{{Line: 2, ID: "A"}}, readAllRows(t, staged), text)
		staged.Close()
	}
}
