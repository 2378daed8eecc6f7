package csvimport

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

const maxTitleLineCount = 50

// Header describes the header line of a file.
type Header struct {
	Schema Schema
	Line   int64 // The lines above it are skipped.
	// IgnoredColumns is empty for coupons, whose ignored columns the caller has named.
	IgnoredColumns []string

	delimiter                        rune
	columnCount                      int
	idIndex, targetIndex, valueIndex int // -1 if the schema has no such column.
	// Only a coupon file has the next two kinds of column.
	unnamedIndexes     []int
	markColumns        []markColumn
	restrictionColumns []restrictionColumn
	// cells also has the unnamed cells after the last column.
	cells []string
	// isPadded reports a space after a delimiter.
	isPadded bool
}

// findHeader returns the first line of prefix that has every column of one of schemas, and the offset
// of the line after it. The header determines the delimiter, so data rows cannot mislead the choice.
func findHeader(prefix []byte, schemas []Schema) (header Header, dataOffset int, err error) {
	if bytes.HasPrefix(prefix, []byte("PK\x03\x04")) {
		return Header{}, 0, errors.New(`the file is a workbook or a ZIP archive; save it as "CSV UTF-8"`)
	}
	lineNumber := int64(0)
	for line := range bytes.Lines(prefix) {
		if lineNumber++; lineNumber > maxTitleLineCount+1 {
			break
		}
		dataOffset += len(line)
		for _, delimiter := range ",;\t|" {
			cells, err := newCSVReader(bytes.NewReader(line), delimiter).Read()
			if err != nil {
				continue
			}
			header, isHeader, err := matchHeader(cells, schemas)
			if err != nil {
				return Header{}, 0, &LineError{Line: lineNumber, Cause: err}
			}
			if isHeader {
				header.Line, header.delimiter, header.isPadded = lineNumber, delimiter, bytes.Contains(line, []byte{byte(delimiter), ' '})
				return header, dataOffset, nil
			}
		}
	}
	if schemas[0] == Revocations {
		return Header{Schema: Revocations, delimiter: ',', columnCount: 1, targetIndex: -1, valueIndex: -1, cells: []string{Revocations.IDColumn}}, 0, nil
	}
	expected := make([]string, len(schemas))
	for index, schema := range schemas {
		expected[index] = fmt.Sprintf("%q", schema)
	}
	firstLine, _, _ := bytes.Cut(prefix, []byte("\n"))
	return Header{}, 0, fmt.Errorf("no header: expected a CSV line with the columns %s, but line 1 is %.80q",
		strings.Join(expected, " or "), bytes.TrimSpace(firstLine))
}

func matchHeader(cells []string, schemas []Schema) (header Header, isHeader bool, err error) {
	names := make([]string, len(cells))
	for index, cell := range cells {
		names[index] = normalizeColumnName(cell)
	}
	findColumn := func(column string) int {
		if column == "" {
			return -1
		}
		return slices.Index(names, normalizeColumnName(column))
	}
	for _, schema := range schemas {
		if slices.ContainsFunc(schema.getColumns(), func(column string) bool { return findColumn(column) < 0 }) {
			continue
		}
		if isHeader {
			return Header{}, false, fmt.Errorf("the header matches both %q and %q; use one file for each", header.Schema, schema)
		}
		isHeader = true
		header = Header{
			Schema: schema, idIndex: findColumn(schema.IDColumn),
			targetIndex: findColumn(schema.TargetColumn), valueIndex: findColumn(schema.ValueColumn),
		}
	}
	if !isHeader {
		return Header{}, false, nil
	}
	usedIndexes := []int{header.idIndex, header.targetIndex, header.valueIndex}
	header.cells, header.restrictionColumns = cells, findRestrictionColumns(header.Schema, cells)
	for index, name := range names {
		if name == "" {
			continue
		}
		header.columnCount = index + 1
		if slices.Contains(usedIndexes, index) {
			continue
		}
		if slices.Contains(usedIndexes, slices.Index(names, name)) {
			return Header{}, false, fmt.Errorf("column %q appears twice", cells[index])
		}
		if header.Schema != Coupons {
			header.IgnoredColumns = append(header.IgnoredColumns, strings.TrimSpace(cells[index]))
		}
	}
	return header, true, nil
}

// isExport reports whether the file has the further column that Jorvik writes.
func (h *Header) isExport() bool {
	return h.Schema.ExportColumn != "" && containsColumn(h.cells, h.Schema.ExportColumn)
}

// normalizeColumnName makes "item_id", "Item ID" and "itemId" equal.
func normalizeColumnName(name string) string {
	return strings.Map(func(r rune) rune {
		if isPadding(r) || r == '_' || r == '-' {
			return -1
		}
		return unicode.ToLower(r)
	}, name)
}

func newCSVReader(source io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma = delimiter
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	reader.TrimLeadingSpace = delimiter != '\t' // It would also trim the tab that ends an empty cell.
	return reader
}
