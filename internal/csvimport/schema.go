package csvimport

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/order"
)

// Schema names the columns of one kind of file. TargetColumn and ValueColumn are optional.
type Schema struct {
	IDColumn        string // Unique within a file.
	TargetColumn    string // A second identifier.
	ValueColumn     string // An integer.
	AllowsNegatives bool
	IsMoney         bool
}

// The kinds of file.
var (
	Items              = Schema{IDColumn: "item_id", ValueColumn: "stock"}
	Accounts           = Schema{IDColumn: "shopper_id", ValueColumn: "balance", IsMoney: true}
	Coupons            = Schema{IDColumn: "coupon_code"}
	StockAdjustments   = Schema{IDColumn: "request_id", TargetColumn: "item_id", ValueColumn: "delta", AllowsNegatives: true}
	BalanceAdjustments = Schema{IDColumn: "request_id", TargetColumn: "shopper_id", ValueColumn: "delta", AllowsNegatives: true, IsMoney: true}
)

func (s Schema) getColumns() []string {
	return slices.DeleteFunc([]string{s.IDColumn, s.TargetColumn, s.ValueColumn}, func(name string) bool { return name == "" })
}

// String returns the schema's header line.
func (s Schema) String() string { return strings.Join(s.getColumns(), ",") }

// Row is one valid row. Its fields correspond to the columns of a Schema.
type Row struct {
	Line   int64 // Of the source file, starting at 1.
	ID     string
	Target string
	Value  int64
}

func parseIdentifier(column, cell string) (string, error) {
	identifier := unescapeText(cell)
	if err := order.ValidateIdentifier(column, identifier); err != nil {
		message := status.Convert(err).Message()
		if !utf8.ValidString(identifier) {
			message += `; save the file as "CSV UTF-8"`
		}
		return "", errors.New(message)
	}
	if isSpreadsheetArtifact(cell) {
		return "", fmt.Errorf("%s %q looks like a rounded number, an error value, a total or a repeated header; if it is the identifier, write it as '%s",
			column, cell, cell)
	}
	return identifier, nil
}

func (s Schema) parseValue(cell string) (int64, error) {
	// Data frames write 5 as 5.0. More zeros could be a thousands group, and money could be in major units.
	digits := cell
	if !s.IsMoney {
		digits = strings.TrimSuffix(cell, ".0")
	}
	value, err := strconv.ParseInt(strings.Replace(digits, "\u2212", "-", 1), 10, 64)
	switch {
	case cell == "":
		return 0, fmt.Errorf("%s is required", s.ValueColumn)
	case errors.Is(err, strconv.ErrRange):
		return 0, fmt.Errorf("%s %.40s does not fit in 64 bits", s.ValueColumn, cell)
	case err != nil:
		return 0, fmt.Errorf("%s %.40q is not a plain integer; remove separators, decimals and units, and write money in minor units (1999 for 19.99)",
			s.ValueColumn, cell)
	case value < 0 && !s.AllowsNegatives:
		return 0, fmt.Errorf("%s is %d, and must not be negative", s.ValueColumn, value)
	}
	return value, nil
}
