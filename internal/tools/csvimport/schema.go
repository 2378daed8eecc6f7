package csvimport

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// Schema names the columns of one kind of file. TargetColumn and ValueColumn are optional.
type Schema struct {
	IDColumn        string // Unique within a file.
	TargetColumn    string // A second identifier.
	ValueColumn     string // An integer.
	ExportColumn    string // The further column of an export, which an import does not write.
	AllowsNegatives bool
	IsMoney         bool
}

// The kinds of file.
var (
	Items    = Schema{IDColumn: "item_id", ValueColumn: "stock", ExportColumn: "total_supplied"}
	Accounts = Schema{IDColumn: "shopper_id", ValueColumn: "balance", ExportColumn: "total_funded", IsMoney: true}
	Coupons  = Schema{IDColumn: "coupon_code", ExportColumn: "redeemed_by_order_id"}
	// Revocations may also be one code a line, without a header.
	Revocations        = Schema{IDColumn: "coupon_code"}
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
	Line       int64 // Of the source file, starting at 1.
	ID         string
	Target     string
	Value      int64
	Redemption Redemption

	ignoredCellsHash uint64
}

func parseIdentifier(column, cell string) (string, error) {
	identifier, err := unescapeText(cell)
	if err != nil {
		return "", fmt.Errorf("%s %.140q %w", column, cell, err)
	}
	if err := schema.ValidateIdentifier(column, identifier); err != nil {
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
	if stray := findStrayCharacter(cell); stray != 0 && cell[0] != '\'' {
		return "", fmt.Errorf("%s %+q contains the invisible or replacement character %U; retype it, or if it is the identifier, put an apostrophe first",
			column, cell, stray)
	}
	return identifier, nil
}

func (s Schema) parseValue(cell string) (int64, error) {
	value, err := parseInteger(cell, s.IsMoney)
	switch {
	case cell == "":
		return 0, fmt.Errorf("%s is required", s.ValueColumn)
	case err != nil:
		return 0, fmt.Errorf("%s %.40q %w", s.ValueColumn, cell, err)
	case value < 0 && !s.AllowsNegatives:
		return 0, fmt.Errorf("%s is %d, and must not be negative", s.ValueColumn, value)
	}
	return value, nil
}
