package csvimport

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

var ignoredTestColumns = CouponColumns{Ignored: []string{"note", "owner", "description", "used"}}

func readAllRows(t require.TestingT, staged *StagedFile) (rows []Row) {
	for batch, err := range staged.ReadBatches(7) {
		require.NoError(t, err)
		rows = append(rows, batch...)
	}
	require.Len(t, rows, int(staged.RowCount))
	return rows
}

func TestStageReadsSpreadsheetVariants(t *testing.T) {
	for name, text := range map[string]string{
		"plain":              "item_id,stock\nlamp,5\ncafé 007,0\n",
		"no final newline":   "item_id,stock\nlamp,5\ncafé 007,0",
		"BOM and CRLF":       "\ufeffitem_id,stock\r\nlamp,5\r\ncafé 007,0\r\n",
		"CR":                 "item_id,stock\rlamp,5\rcafé 007,0\r",
		"UTF-16":             string(encodeUTF16(binary.LittleEndian, "item_id\tstock\r\nlamp\t5\r\ncafé 007\t0\r\n")),
		"semicolons":         "sep=;\nitem_id;stock\nlamp;5\ncafé 007;0\n",
		"tabs":               "note\titem_id\tstock\n\tlamp\t5\n\tcafé 007\t0\n",
		"header spelling":    "Stock,Item ID\n5,lamp\n0,café 007\n",
		"padding and quotes": " \"item_id\", stock \n \"lamp\", +5 \n\u00a0café 007 ,\"0\"\n",
		"empty rows":         "\n,\nitem_id,stock,,\n\nlamp,5,,\n , \ncafé 007,0\n,,,\n",
		"title":              "The \"midnight\" sale; stock, by item\n\nitem_id,stock\nlamp,5\ncafé 007,0\n",
		"other columns":      ",item_id,note,stock\n0,lamp,\"two\nlines\",5\n1,café 007,,0\n",
		"data frame":         "item_id,stock\nlamp,5.0\ncafé 007,0.0\n",
		"exponents":          "item_id,stock\nlamp,5.00E+00\ncafé 007,0E+00\n",
		"equal other cells":  "item_id,location,stock,note\nlamp,Leeds,5\nlamp,Leeds,5,\ncafé 007,Leeds,0\ncafé 007,York,0\n",
		"equal duplicates":   "item_id,stock\nlamp,5\nlamp,5\ncafé 007,0\nlamp,05\n",
	} {
		t.Run(name, func(t *testing.T) {
			staged, err := Stage(t.Context(), iotest.OneByteReader(strings.NewReader(text)), ignoredTestColumns, Items)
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
		{"item_id,location,stock\nW-1,Leeds,50\nW-1,York,50\n", `line 3: duplicate item_id "W-1" differs from line 2 in another column`},
		{"item_id,stock,leeds,york\nW-1,50,x,\nW-1,50,,x\n", `line 3: duplicate item_id "W-1" differs from line 2 in another column`},
		{header + "'7700123,1\n7700123,2\n", `line 5: duplicate item_id "7700123"`},
		{header + "'AB-1,5\n", `line 4: item_id "'AB-1" starts with an apostrophe`},
		{header + "big\u00a0vase,5\n", `line 4: item_id "big\u00a0vase" contains the invisible or replacement character U+00A0`},
		{header + "caf\ufffd,5\n", "line 4: item_id \"caf\\ufffd\" contains the invisible or replacement character U+FFFD"},
		{header + "lamp,1,000\n", "line 4: the row has 3 cells"},
		{header + "lamp\n", "line 4: the row has only 1 of the header's 2 cells"},
		{header + "lamp,\"1,000\"\n", `line 4: stock "1,000" is ambiguous`},
		{header + "lamp,1.000\n", `line 4: stock "1.000" is ambiguous`},
		{header + "lamp,-1\n", "line 4: stock is -1"},
		{header + "lamp,9223372036854775808\n", `line 4: stock "9223372036854775808" does not fit`},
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
		_, err := Stage(t.Context(), strings.NewReader(test.text), ignoredTestColumns, Items)
		assert.ErrorContains(t, err, test.expectedError)
		entries, err := os.ReadDir(temporaryDirectory)
		require.NoError(t, err)
		assert.Empty(t, entries)
	}
}

func TestParseIdentifierRemovesTextMarkers(t *testing.T) {
	for cell, expected := range map[string]string{
		"'7700123": "7700123", "'007": "007", "'12-05": "12-05", `="007"`: "007", "''7700123": "'7700123", "''tis": "'tis", "o'clock": "o'clock",
	} {
		actual, err := parseIdentifier("item_id", cell)
		require.NoError(t, err, cell)
		assert.Equal(t, expected, actual)
	}
}

func encodeUTF16(byteOrder binary.AppendByteOrder, text string, suffix ...uint16) (encoded []byte) {
	for _, unit := range append(utf16.Encode([]rune("\ufeff"+text)), suffix...) {
		encoded = byteOrder.AppendUint16(encoded, unit)
	}
	return encoded
}

func TestStageRefusesMalformedUTF16(t *testing.T) {
	const text = "coupon_code,note\nSALE-12,gift 🎁\n'=SALE-13,"
	for _, byteOrder := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		encoded := encodeUTF16(byteOrder, text)
		staged, err := Stage(t.Context(), bytes.NewReader(encoded), ignoredTestColumns, Coupons)
		require.NoError(t, err)
		assert.Equal(t, []Row{{Line: 2, ID: "SALE-12"}, {Line: 3, ID: "=SALE-13"}}, readAllRows(t, staged))
		staged.Close()

		for length := len(encodeUTF16(byteOrder, "coupon_code,")) + 1; length < len(encoded); length += 2 {
			_, err := Stage(t.Context(), bytes.NewReader(encoded[:length]), ignoredTestColumns, Coupons)
			require.ErrorContains(t, err, "not valid UTF-16", "length %d", length)
		}
		for _, suffix := range [][]uint16{{0xd83d}, {0xd83d, '\n'}, {0xdc00, '\n'}, {0xdc00, 0xd83d, '\n'}} {
			_, err := Stage(t.Context(), bytes.NewReader(encodeUTF16(byteOrder, text, suffix...)), ignoredTestColumns, Coupons)
			require.ErrorContains(t, err, "line 3: the text is not valid UTF-16", "suffix %x", suffix)
		}
	}
}

func TestStageRefusesMoneyWithDecimals(t *testing.T) {
	_, err := Stage(t.Context(), strings.NewReader("shopper_id,balance\nalice,20.0\n"), ignoredTestColumns, Accounts)
	assert.ErrorContains(t, err, "minor units")
}

func TestStageFailsOnReadError(t *testing.T) {
	source := io.MultiReader(strings.NewReader("item_id,stock\n"+strings.Repeat("lamp,5\n", 1<<16)), iotest.ErrReader(io.ErrClosedPipe))
	_, err := Stage(t.Context(), source, ignoredTestColumns, Items)
	assert.ErrorIs(t, err, io.ErrClosedPipe)
}

func TestStageSelectsAdjustmentSchema(t *testing.T) {
	staged, err := Stage(t.Context(), strings.NewReader("delta,shopper_id,request_id\n\u22125,alice,r1\n"), ignoredTestColumns, StockAdjustments, BalanceAdjustments)
	require.NoError(t, err)
	defer staged.Close()
	assert.Equal(t, BalanceAdjustments, staged.Schema)
	assert.Equal(t, []Row{{Line: 2, ID: "r1", Target: "alice", Value: -5}}, readAllRows(t, staged))

	_, err = Stage(t.Context(), strings.NewReader("request_id,item_id,shopper_id,delta\n"), ignoredTestColumns, StockAdjustments, BalanceAdjustments)
	assert.ErrorContains(t, err, "matches both")
	_, err = Stage(t.Context(), strings.NewReader("request_id,item_id,delta\nr1,lamp,1\nr1,rug,1\n"), ignoredTestColumns, StockAdjustments)
	assert.ErrorContains(t, err, "line 3: duplicate request_id")
}

func TestStageKeepsFirstOccurrencesInFileOrder(t *testing.T) {
	const distinctCount = 5000
	text := []byte("coupon_code\n")
	for index := range 2 * distinctCount {
		text = fmt.Appendf(text, "code-%d\n", index%distinctCount)
	}
	staged, err := Stage(t.Context(), bytes.NewReader(text), ignoredTestColumns, Coupons)
	require.NoError(t, err)
	defer staged.Close()
	assert.EqualValues(t, distinctCount, staged.DuplicateCount)
	for index, row := range readAllRows(t, staged) {
		require.Equal(t, Row{Line: int64(index + 2), ID: fmt.Sprintf("code-%d", index)}, row)
	}
}

// requireRoundTrip requires that an export of identifier is imported unchanged.
func requireRoundTrip(t require.TestingT, identifier string) {
	var file bytes.Buffer
	require.NoError(t, csv.NewWriter(&file).WriteAll([][]string{{"coupon_code"}, {EscapeText(identifier)}}))
	reader, err := newRowReader(&file, CouponColumns{}, []Schema{Coupons})
	require.NoError(t, err)
	row, err := reader.readRow()
	require.NoError(t, err)
	require.Equal(t, identifier, row.ID)
	_, err = reader.readRow()
	require.ErrorIs(t, err, io.EOF)
}

func TestEscapedIdentifierIsNoFormulaAndImportsUnchanged(t *testing.T) {
	fragments := []string{
		"a", "7", "'", `"`, "=", "+", "-", "@", "＝", ";", ",", "|", " ", "\u00a0", "\ufeff", "\ufffd", "Total", "sum", " rows", "1E+5", "#N/A", "coupon_code",
	}
	rapid.Check(t, func(t *rapid.T) {
		identifier := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 1, 6).Draw(t, "fragments"), "")
		require.NotRegexp(t, `(^|;) *[=+\-@＝]`, EscapeText(identifier))
		requireRoundTrip(t, identifier)
	})
}

func FuzzEscapeText(f *testing.F) {
	for _, identifier := range []string{"'", "'7700123", "'tis", `="007"`, " a;'=b '", "Total units", "(2 rows)", "a\u00a0b", "caf\ufffd", "#'", "#shoppin'"} {
		f.Add(identifier)
	}
	f.Fuzz(func(t *testing.T, identifier string) {
		if schema.ValidateIdentifier("coupon_code", identifier) == nil {
			requireRoundTrip(t, identifier)
		}
	})
}

func FuzzStage(f *testing.F) {
	f.Add([]byte("\ufefftitle\r\nRequest ID;item_id;delta\r\n'=1;\"a;b\";-5\r\n"))
	f.Add([]byte("item_id,location,stock\n'007,Leeds,4.0E+01\nW-1,\"York\nNorth\",1\u00a0500\n"))
	f.Add([]byte("item_id,stock\nW-1,12\nW-1,12\nTotal units,24\n"))
	f.Add([]byte("coupon_code|redeemed_by_order_id\rA|o-1\rB\r"))
	f.Add(encodeUTF16(binary.BigEndian, "coupon_code\nGIFT-", 0xd83d))
	f.Fuzz(func(t *testing.T, data []byte) {
		staged, err := Stage(t.Context(), bytes.NewReader(data), ignoredTestColumns, StockAdjustments, Items, Coupons)
		if err != nil {
			return
		}
		defer staged.Close()
		isSeen := map[string]bool{}
		for _, row := range readAllRows(t, staged) {
			requireRoundTrip(t, row.ID)
			if staged.Schema == StockAdjustments {
				requireRoundTrip(t, row.Target)
			} else {
				require.GreaterOrEqual(t, row.Value, int64(0))
			}
			require.False(t, isSeen[row.ID])
			isSeen[row.ID] = true
		}
	})
}
