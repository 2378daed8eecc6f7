package csvimport

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestStageRefusesAnExportThatEndsWithinARow(t *testing.T) {
	for schema, text := range map[Schema]string{
		Accounts: "shopper_id,balance,total_funded,blocked\nalice,199900,199900,false\nbob,10,10,false\n",
		Items:    "item_id,stock,total_supplied,shortfall\nlamp,150,150,0\nrug,0,5,12\nvase,10,10,0\n",
		Coupons:  "coupon_code,redeemed_by_order_id,revoked\nAB-12,,false\nAB-123,order-1,false\n",
	} {
		for size := len(schema.String()); size < len(text); size++ {
			expectedError := "truncated"
			// A spreadsheet may omit the last line break.
			if prefix := text[:size]; strings.HasSuffix(prefix, "\n") || text[size] == '\n' && (strings.HasSuffix(prefix, ",0") || strings.HasSuffix(prefix, "false")) {
				expectedError = ""
			}
			checkFiles(t, []fileCase{{schema, text[:size], expectedError}})
		}
	}
}

func TestStageRefusesARowThatMayHaveLostItsEnd(t *testing.T) {
	checkFiles(t, []fileCase{
		{Items, "item_id,stock,paused\nlamp,5,false\nrug,1\n", `line 3: the row ends before column "paused"`},
		{Items, "item_id,stock,paused\nlamp,5,false\nrug,10,", `line 3: the file ends in column "paused"`},
		{Accounts, "shopper_id,balance,name\nalice,5,Alice\nbob,19", `line 3: the file ends in column "balance"`},
		{StockAdjustments, "request_id,item_id,delta,note\nr1,lamp,-1", "may be truncated"},
		{Items, "item_id,stock,paused\nlamp,5,\nrug,10,false", ""},
		{Accounts, "shopper_id,balance,name\nalice,5\nbob,19,", ""},
	})
}

func TestStageRefusesErrorValuesOfAnyLanguage(t *testing.T) {
	for cell := range strings.SplitSeq("#SPILL!|#CALC!|#ERROR!|#NV|#WERT!|#N/D|#¡DIV/0!|#¿NOMBRE?|#Н/Д|#ДЕЛ/0!|#YOK|#HIÁNYZIK|#GETTING_DATA|#n/a|########|"+
		"Err:502|Err :511|Fehler:522|エラー:502|1.23E11|1.5e-07|1E+15", "|") {
		checkFiles(t, []fileCase{
			{Coupons, "coupon_code\nK7Q2\n" + cell + "\nP4ZD\n", fmt.Sprintf("line 3: coupon_code %q looks like", cell)},
			{StockAdjustments, "request_id,item_id,delta\nr1," + cell + ",1\n", fmt.Sprintf("line 2: item_id %q looks like", cell)},
		})
		requireRoundTrip(t, cell)
	}
	checkFiles(t, []fileCase{{Coupons, "coupon_code\n#1001\n#SAVE10\n#BLACKFRIDAY\n#FFFFFF\nuser:502\nSKU:502\n5E12\nWOW!\n#\n", ""}})
}

func TestStageReadsTextFormulas(t *testing.T) {
	for _, delimiter := range []string{",", ";", "\t", "|"} {
		for _, lineBreak := range []string{"\n", "\r\n"} {
			text := strings.NewReplacer("/", delimiter, "\n", lineBreak).Replace(
				"note/stock/item_id\n/5/=\"007\"\n=\"01\"/6/=\"0,8\" \n\"x/=\"\"1\"\"/\"/7/\"=\"\"009\"\"\"\n/8/=\"010\"")
			staged, err := Stage(t.Context(), iotest.OneByteReader(strings.NewReader(text)), CouponColumns{}, Items)
			require.NoError(t, err, text)
			var actual []string
			for _, row := range readAllRows(t, staged) {
				actual = append(actual, row.ID)
			}
			assert.Equal(t, []string{"007", "0,8", "009", "010"}, actual)
			staged.Close()
		}
	}
	checkFiles(t, []fileCase{
		{Revocations, strings.Repeat("=\"0000000007\"\n", 50_000), ""},
		{Items, "item_id,stock\n=\"007\"x,5\n", `line 2: bare "`},
		{Items, "item_id,stock\n=\"007,5\n", `line 2: bare "`},
		{Items, "=\"007\",5\nitem_id,stock\n", "line 1"},
	})
}

func TestEscapedJSONHasItsValueAndNoFormula(t *testing.T) {
	fragments := []string{"a", ";", "'", `"`, `\`, "=", "-", "＠", " ", "\u00a0", "total", "$1"}
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 1, 6).Draw(t, "fragments"), "")
		expected := map[string]string{text: text}
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		cell := EscapeJSON(string(encoded))
		require.NotRegexp(t, `(^|;)[" ]*[=+\-@＠]`, cell)
		var actual map[string]string
		require.NoError(t, json.Unmarshal([]byte(cell), &actual))
		require.Equal(t, expected, actual)
	})
}

func TestFreeTextIsEscapedOnlyBeforeAFormula(t *testing.T) {
	for text, expected := range map[string]string{
		"wrong total": "wrong total", "19,99\u00a0€": "19,99\u00a0€", "'tis ": "'tis ", "": "", "=1": "'=1", " -5": "' -5", "'=1": "''=1", "a;=1": "a;'=1",
	} {
		assert.Equal(t, expected, EscapeFormulas(text))
	}
}
