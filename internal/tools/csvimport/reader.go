package csvimport

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	readBufferBytes = 256 << 10
	// maxRecordBytes bounds memory when an unclosed quote makes the rest of the file one cell.
	maxRecordBytes = 1 << 20
	// The UTF-16 decoder reports invalid input only by this substitute.
	replacementCharacter = "\ufffd"
)

var (
	errRecordTooLong = fmt.Errorf("the row is longer than %d bytes; check for an unclosed quote", maxRecordBytes)
	errInvalidUTF16  = errors.New("the text is not valid UTF-16: the file is truncated, or has an unpaired surrogate or U+FFFD")
)

// LineError is a problem with one line of a file.
type LineError struct {
	Line  int64
	Cause error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }
func (e *LineError) Unwrap() error { return e.Cause }

// rowReader parses the rows below a header.
type rowReader struct {
	header     Header
	source     *recordLimiter
	records    *csv.Reader
	lastLine   int64
	isUTF16    bool
	footer     footerDetector
	shifts     shiftDetector
	truncation truncationDetector
	hashSeed   maphash.Seed
	// multilineRows counts the rows with a line break in a cell.
	multilineRows MultilineRows
}

func newRowReader(source io.Reader, columns CouponColumns, schemas []Schema) (*rowReader, error) {
	encoded := bufio.NewReader(source)
	byteOrderMark, err := encoded.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	isUTF16 := string(byteOrderMark) == "\xff\xfe" || string(byteOrderMark) == "\xfe\xff"
	text := transform.NewReader(encoded, transform.Chain(unicode.BOMOverride(transform.Nop), newlineNormalizer{}))
	buffered := bufio.NewReaderSize(text, readBufferBytes)
	prefix, err := buffered.Peek(readBufferBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	header, dataOffset, err := findHeader(prefix, schemas)
	if err != nil {
		return nil, err
	}
	if before, _, isInvalid := bytes.Cut(prefix[:dataOffset], []byte(replacementCharacter)); isUTF16 && isInvalid {
		return nil, &LineError{Line: 1 + int64(bytes.Count(before, []byte("\n"))), Cause: errInvalidUTF16}
	}
	if dataOffset > 0 && prefix[dataOffset-1] != '\n' {
		return nil, &LineError{Line: header.Line, Cause: errors.New("the file ends in its header without a line break, so it may be truncated")}
	}
	if header.Schema == Coupons {
		if err := header.assignCouponColumns(columns); err != nil {
			return nil, &LineError{Line: header.Line, Cause: err}
		}
	}
	limiter := &recordLimiter{source: quoteTextFormulas(buffered, header.delimiter)}
	reader := &rowReader{
		header: header, source: limiter, records: newCSVReader(limiter, header.delimiter), lastLine: header.Line,
		isUTF16: isUTF16, footer: footerDetector{header: &header}, hashSeed: maphash.MakeSeed(),
		truncation: truncationDetector{&header, header.listGuardingIndexes()},
	}
	if err := reader.checkNoRowIsAboveHeader(prefix, dataOffset); err != nil {
		return nil, err
	}
	_, err = buffered.Discard(dataOffset)
	return reader, err
}

// readRow returns the next row that is not empty, a *LineError after which reading may continue,
// io.EOF, or another error that ends the file.
func (r *rowReader) readRow() (Row, error) {
	for {
		r.source.byteCount = 0
		cells, err := r.records.Read()
		if err != nil {
			return Row{}, r.convertReadError(err)
		}
		line, _ := r.records.FieldPos(0)
		r.lastLine = r.header.Line + int64(line)
		r.multilineRows.addRow(cells, r.lastLine)
		quotingError := r.checkNoRowIsQuoted(cells) // Trimming removes line breaks.
		if trimCells(cells); !slices.ContainsFunc(cells, isNotEmpty) {
			continue
		}
		row, err := r.parseRow(cells)
		if !errors.Is(err, errInvalidUTF16) { // A truncation explains any other error.
			err = cmp.Or(r.truncation.checkRow(cells, r.source.endsWithinLine(r.records.InputOffset())), err)
		}
		if err == nil {
			err = cmp.Or(quotingError, r.shifts.addRow(&r.header, cells, r.lastLine))
		}
		if err == nil {
			row.Redemption, err = r.header.parseRedemption(cells)
		}
		if err == nil {
			err = cmp.Or(checkRestrictions(r.header.restrictionColumns, cells), checkRestrictionsAreClear(r.header.restrictionColumns, cells))
		}
		if err == nil {
			err = r.footer.addRow(row, cells[r.header.idIndex])
		}
		if err != nil {
			return Row{}, &LineError{Line: r.lastLine, Cause: err}
		}
		return row, nil
	}
}

func (r *rowReader) convertReadError(err error) error {
	if r.source.byteCount > maxRecordBytes {
		err = errRecordTooLong
	} else if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		cause := fmt.Errorf(`%w; enclose a cell that contains a quote in quotes, and double that quote: "12"" pizza"`, parseError.Err)
		return &LineError{Line: r.header.Line + int64(parseError.StartLine), Cause: cause}
	} else if errors.Is(err, io.EOF) {
		if problem := r.shifts.takeProblem(); problem != nil {
			return problem
		}
		if problem := r.footer.takeProblem(); problem != nil {
			return problem
		}
	}
	return fmt.Errorf("after line %d: %w", r.lastLine, err)
}

func (r *rowReader) parseRow(cells []string) (row Row, err error) {
	header, schema := &r.header, &r.header.Schema
	if r.isUTF16 && slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, replacementCharacter) }) {
		return Row{}, errInvalidUTF16
	}
	if len(cells) > header.columnCount && slices.ContainsFunc(cells[header.columnCount:], isNotEmpty) {
		return Row{}, header.newCellCountError(cells)
	}
	if len(cells) <= max(header.idIndex, header.targetIndex, header.valueIndex) {
		return Row{}, fmt.Errorf("the row has only %d of the header's %d cells", len(cells), header.columnCount)
	}
	row.Line = r.lastLine
	if row.ID, err = parseIdentifier(schema.IDColumn, cells[header.idIndex]); err != nil {
		return Row{}, err
	}
	if header.targetIndex >= 0 {
		if row.Target, err = parseIdentifier(schema.TargetColumn, cells[header.targetIndex]); err != nil {
			return Row{}, err
		}
	}
	if header.valueIndex >= 0 {
		row.Value, err = schema.parseValue(cells[header.valueIndex])
	}
	// Without a value, adding duplicate rows and keeping one of them have the same result.
	if row.Value != 0 {
		row.ignoredCellsHash = r.hashIgnoredCells(cells)
	}
	return row, err
}

// hashIgnoredCells returns 0 if they are all empty.
func (r *rowReader) hashIgnoredCells(cells []string) (sum uint64) {
	for index, cell := range cells {
		if cell != "" && index != r.header.idIndex && index != r.header.targetIndex && index != r.header.valueIndex {
			sum += maphash.String(r.hashSeed, cell) * uint64(2*index+1) // The odd factor distinguishes columns.
		}
	}
	return sum
}

func trimCells(cells []string) {
	for index, cell := range cells {
		cells[index] = trimPadding(cell)
	}
}

func trimPadding(cell string) string {
	isVisibleASCII := func(character byte) bool { return ' ' < character && character <= '~' }
	if cell == "" || (isVisibleASCII(cell[0]) && isVisibleASCII(cell[len(cell)-1])) {
		return cell
	}
	return strings.TrimFunc(cell, isPadding)
}

func isNotEmpty(cell string) bool { return cell != "" }

// recordLimiter fails once more than maxRecordBytes have been read since byteCount was reset.
type recordLimiter struct {
	source    io.Reader
	byteCount int
	// totalByteCount and lastByte cover all reads.
	totalByteCount int64
	lastByte       byte
}

func (l *recordLimiter) Read(buffer []byte) (int, error) {
	if l.byteCount > maxRecordBytes {
		return 0, errRecordTooLong
	}
	count, err := l.source.Read(buffer)
	l.byteCount += count
	if count > 0 {
		l.totalByteCount, l.lastByte = l.totalByteCount+int64(count), buffer[count-1]
	}
	return count, err
}

// endsWithinLine reports whether the record that ends at endOffset has no line break, which only the last one may lack.
func (l *recordLimiter) endsWithinLine(endOffset int64) bool {
	return endOffset == l.totalByteCount && l.lastByte != '\n'
}

// newlineNormalizer converts a lone CR, the line ending of "CSV (Macintosh)", to LF.
type newlineNormalizer struct{ transform.NopResetter }

func (newlineNormalizer) Transform(destination, source []byte, atEOF bool) (written, read int, err error) {
	count := copy(destination, source)
	if count < len(source) {
		err = transform.ErrShortDst
	} else if !atEOF && count > 0 && source[count-1] == '\r' {
		count, err = count-1, transform.ErrShortSrc
	}
	for index := 0; ; index++ {
		offset := bytes.IndexByte(source[index:count], '\r')
		if offset < 0 {
			break
		}
		if index += offset; index+1 == len(source) || source[index+1] != '\n' {
			destination[index] = '\n'
		}
	}
	return count, count, err
}
