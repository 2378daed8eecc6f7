package csvimport

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/jorvik-market/jorvik/internal/order"
)

func readAllRows(t require.TestingT, staged *StagedFile) (rows []Row) {
	for batch, err := range staged.ReadBatches(7) {
		require.NoError(t, err)
		rows = append(rows, batch...)
	}
	require.Len(t, rows, int(staged.RowCount))
	return rows
}

func TestStageReadsSpreadsheetVariants(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("item_id\tstock\r\nlamp\t5\r\ncafé 007\t0\r\n")
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain":              "item_id,stock\nlamp,5\ncafé 007,0\n",
		"no final newline":   "item_id,stock\nlamp,5\ncafé 007,0",
		"BOM and CRLF":       "\ufeffitem_id,stock\r\nlamp,5\r\ncafé 007,0\r\n",
		"CR":                 "item_id,stock\rlamp,5\rcafé 007,0\r",
		"UTF-16":             utf16,
		"semicolons":         "sep=;\nitem_id;stock\nlamp;5\ncafé 007;0\n",
		"tabs":               "note\titem_id\tstock\n\tlamp\t5\n\tcafé 007\t0\n",
		"header spelling":    "Stock,Item ID\n5,lamp\n0,café 007\n",
		"padding and quotes": " \"item_id\", stock \n \"lamp\", +5 \n\u00a0café 007 ,\"0\"\n",
		"empty rows":         "\n,\nitem_id,stock,,\n\nlamp,5,,\n , \ncafé 007,0\n,,,\n",
		"title":              "The \"midnight\" sale; stock, by item\n\nitem_id,stock\nlamp,5\ncafé 007,0\n",
		"other columns":      ",item_id,note,stock\n0,lamp,\"two\nlines\",5\n1,café 007,,0\n",
		"data frame":         "item_id,stock\nlamp,5.0\ncafé 007,0.0\n",
		"equal duplicates":   "item_id,stock\nlamp,5\nlamp,5\ncafé 007,0\nlamp,05\n",
	} {
		t.Run(name, func(t *testing.T) {
			staged, err := Stage(t.Context(), iotest.OneByteReader(strings.NewReader(text)), Items)
			require.NoError(t, err)
			defer staged.Close()
			var actual []string
			for _, row := range readAllRows(t, staged) {
				actual = append(actual, fmt.Sprintf("%s=%d", row.ID, row.Value))
			}
			assert.Equal(t, []string{"lamp=5", "café 007=0"}, actual)
		})
	}
}

func TestStageNamesLineAndCause(t *testing.T) {
	const header = "title\r\nitem_id,stock\r\nrug,1\r\n"
	for _, test := range []struct{ text, expectedError string }{
		{"", "no header"},
		{"PK\x03\x04\x14", "save it as"},
		{"item_id,stock,name\na,1,\"12 inch\nb,2,foo\nc,3,14\"\n", `line 2: a quoted cell spans several lines, and contains "b,2,foo"`},
		{"item,stock\nlamp,5\n", `expected a CSV line with the columns "item_id,stock"`},
		{"item_id,stock,Stock\n", `line 1: column "Stock" appears twice`},
		{header + "rug,2\n", `line 4: duplicate item_id "rug" has stock 2 here, but stock 1 on line 3`},
		{header + "lamp,1,000\n", "line 4: the row has 3 cells"},
		{header + "lamp\n", "line 4: the row has only 1 of the header's 2 cells"},
		{header + "lamp,\"1,000\"\n", `line 4: stock "1,000" is not a plain integer`},
		{header + "lamp,1.000\n", `line 4: stock "1.000" is not a plain integer`},
		{header + "lamp,-1\n", "line 4: stock is -1"},
		{header + "lamp,9223372036854775808\n", "line 4: stock 9223372036854775808 does not fit"},
		{header + "lamp,\n", "line 4: stock is required"},
		{header + ",5\n", "line 4: item_id is required"},
		{header + "caf\xe9,5\n", `line 4: item_id "caf\xe9" is not valid UTF-8`},
		{header + "\"a\nb\",5\n", `line 4: item_id "a\nb" contains a control character`},
		{header + strings.Repeat("x", 129) + ",5\n", "line 4: item_id has 129 bytes"},
		{header + "1.23457E+11,5\n", `line 4: item_id "1.23457E+11" looks like a rounded number`},
		{header + "Total,1\n", `line 4: item_id "Total" looks like`},
		{header + "\"lamp,5\nvase,6\n", `line 4: extraneous or missing "`},
		{header + "\"" + strings.Repeat("lamp,5\n", 1<<18), "after line 3: the row is longer than"},
		{header + strings.Repeat("lamp,x\n", 25), "and 5 more rows"},
	} {
		temporaryDirectory := t.TempDir()
		t.Setenv("TMPDIR", temporaryDirectory)
		_, err := Stage(t.Context(), strings.NewReader(test.text), Items)
		assert.ErrorContains(t, err, test.expectedError)
		entries, err := os.ReadDir(temporaryDirectory)
		require.NoError(t, err)
		assert.Empty(t, entries)
	}
}

func TestStageRefusesMoneyWithDecimals(t *testing.T) {
	_, err := Stage(t.Context(), strings.NewReader("shopper_id,balance\nalice,20.0\n"), Accounts)
	assert.ErrorContains(t, err, "minor units")
}

func TestStageFailsOnReadError(t *testing.T) {
	source := io.MultiReader(strings.NewReader("item_id,stock\n"+strings.Repeat("lamp,5\n", 1<<16)), iotest.ErrReader(io.ErrClosedPipe))
	_, err := Stage(t.Context(), source, Items)
	assert.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestStageSelectsAdjustmentSchema(t *testing.T) {
	staged, err := Stage(t.Context(), strings.NewReader("delta,shopper_id,request_id\n\u22125,alice,r1\n"), StockAdjustments, BalanceAdjustments)
	require.NoError(t, err)
	defer staged.Close()
	assert.Equal(t, BalanceAdjustments, staged.Schema)
	assert.Equal(t, []Row{{Line: 2, ID: "r1", Target: "alice", Value: -5}}, readAllRows(t, staged))

	_, err = Stage(t.Context(), strings.NewReader("request_id,item_id,shopper_id,delta\n"), StockAdjustments, BalanceAdjustments)
	assert.ErrorContains(t, err, "matches both")
	_, err = Stage(t.Context(), strings.NewReader("request_id,item_id,delta\nr1,lamp,1\nr1,rug,1\n"), StockAdjustments)
	assert.ErrorContains(t, err, "line 3: duplicate request_id")
}

func TestStageKeepsFirstOccurrencesInFileOrder(t *testing.T) {
	const distinctCount = 5000
	text := []byte("coupon_code\n")
	for index := range 2 * distinctCount {
		text = fmt.Appendf(text, "code-%d\n", index%distinctCount)
	}
	staged, err := Stage(t.Context(), bytes.NewReader(text), Coupons)
	require.NoError(t, err)
	defer staged.Close()
	assert.EqualValues(t, distinctCount, staged.DuplicateCount)
	for index, row := range readAllRows(t, staged) {
		require.Equal(t, Row{Line: int64(index + 2), ID: fmt.Sprintf("code-%d", index)}, row)
	}
}

func TestEscapedIdentifierIsNoFormulaAndImportsUnchanged(t *testing.T) {
	fragments := []string{"a", "7", "'", `"`, "=", "+", "-", "@", "＝", ";", ",", "|", " ", "\u00a0", "\ufeff", "Total", "1E+5", "#N/A", "coupon_code"}
	rapid.Check(t, func(property *rapid.T) {
		identifier := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 1, 6).Draw(property, "fragments"), "")
		cell := EscapeText(identifier)
		require.NotRegexp(property, `(^|;) *[=+\-@＝]`, cell)

		var file bytes.Buffer
		require.NoError(property, csv.NewWriter(&file).WriteAll([][]string{{"coupon_code"}, {cell}}))
		reader, err := newRowReader(&file, []Schema{Coupons})
		require.NoError(property, err)
		row, err := reader.readRow()
		require.NoError(property, err)
		require.Equal(property, identifier, row.ID)
	})
	assert.Equal(t, "'tis", unescapeText("'tis"))
}

func FuzzStage(f *testing.F) {
	f.Add([]byte("\ufefftitle\r\nRequest ID;item_id;delta\r\n'=1;\"a;b\";-5\r\n"))
	f.Add([]byte("\xff\xfer\x00\n\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		staged, err := Stage(t.Context(), bytes.NewReader(data), StockAdjustments)
		if err != nil {
			return
		}
		defer staged.Close()
		isSeen := map[string]bool{}
		for _, row := range readAllRows(t, staged) {
			require.NoError(t, order.ValidateIdentifier("request_id", row.ID))
			require.NoError(t, order.ValidateIdentifier("item_id", row.Target))
			require.Equal(t, row.ID, unescapeText(EscapeText(row.ID)))
			require.False(t, isSeen[row.ID])
			isSeen[row.ID] = true
		}
	})
}
