package csvimport

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
	"pgregory.net/rapid"
)

var numberCases = []struct {
	cell                          string
	expected                      int64
	expectedErr, expectedMoneyErr error // A nil expectedMoneyErr means expectedErr.
}{
	{cell: "+007", expected: 7},
	{cell: "\u22125", expected: -5},
	{cell: "'50", expected: 50},
	{cell: "４０", expected: 40},
	{cell: "4.0E+01", expected: 40},
	{cell: "-1,999e3", expected: -1999},
	{cell: "0E+00", expected: 0},
	{cell: "9.223372036854775807E+18", expected: math.MaxInt64},
	{cell: "1\u00a0500", expected: 1500},
	{cell: "1\u202f500", expected: 1500},
	{cell: "1’500", expected: 1500},
	{cell: "1,250,000", expected: 1250000},
	{cell: "1.250.000", expected: 1250000},
	{cell: "5.0", expected: 5, expectedMoneyErr: errMajorUnits},
	{cell: "5,00", expected: 5, expectedMoneyErr: errMajorUnits},
	{cell: "1,500.00", expected: 1500, expectedMoneyErr: errMajorUnits},
	{cell: "4.00E+01", expected: 40, expectedMoneyErr: errMajorUnits},
	{cell: "19.99", expectedErr: errNotInteger, expectedMoneyErr: errMajorUnits},
	{cell: "4.05E+01", expectedErr: errNotInteger, expectedMoneyErr: errMajorUnits},
	{cell: "1,000", expectedErr: errAmbiguousGroup},
	{cell: "-1.500", expectedErr: errAmbiguousGroup},
	{cell: "1E+03", expectedErr: errRoundedNumber},
	{cell: "1.23457E+11", expectedErr: errRoundedNumber},
	{cell: "9 223 372 036 854 775 808", expectedErr: errIntegerRange},
	{cell: "1 50", expectedErr: errNotInteger},
	{cell: "0 500", expectedErr: errNotInteger},
	{cell: "1,000,00", expectedErr: errNotInteger},
	{cell: "1 000.0E+01", expectedErr: errNotInteger},
	{cell: "4E-01", expectedErr: errNotInteger},
	{cell: "0x10", expectedErr: errNotInteger},
	{cell: "(3)", expectedErr: errNotInteger},
	{cell: "NaN", expectedErr: errNotInteger},
}

func TestParseIntegerAcceptsOnlyUnambiguousNumbers(t *testing.T) {
	for _, test := range numberCases {
		for _, isMoney := range []bool{false, true} {
			expectedErr := test.expectedErr
			if isMoney && test.expectedMoneyErr != nil {
				expectedErr = test.expectedMoneyErr
			}
			actual, err := parseInteger(test.cell, isMoney)
			if assert.Equal(t, expectedErr, err, "%q, isMoney %v", test.cell, isMoney) && err == nil {
				assert.Equal(t, test.expected, actual, test.cell)
			}
		}
	}
}

func TestParseIntegerReadsLocalizedNumberOrReportsAmbiguity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Int64().Draw(t, "value")
		locale := rapid.SampledFrom([]string{"en", "de", "fr", "sv", "de-CH"}).Draw(t, "locale")
		actual, err := parseInteger(message.NewPrinter(language.Make(locale)).Sprintf("%d", expected), true)
		if digitCount := len(strings.TrimPrefix(strconv.FormatInt(expected, 10), "-")); (locale == "en" || locale == "de") && digitCount > 3 && digitCount < 7 {
			require.ErrorIs(t, err, errAmbiguousGroup)
			return
		}
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzParseInteger(f *testing.F) {
	for _, test := range numberCases {
		f.Add(test.cell)
	}
	decimalPattern := regexp.MustCompile(`^[+-]?\d+(\.\d+)?([Ee]\+?\d+)?$`)
	f.Fuzz(func(t *testing.T, cell string) {
		value, err := parseInteger(cell, false)
		if money, moneyErr := parseInteger(cell, true); moneyErr == nil {
			require.NoError(t, err)
			require.Equal(t, value, money)
		}
		if err == nil && decimalPattern.MatchString(cell) {
			expected, _ := new(big.Rat).SetString(cell)
			require.Equal(t, expected.RatString(), fmt.Sprint(value))
		}
	})
}
