package csvimport

import (
	"bytes"
	"io"
	"regexp"
	"slices"

	"golang.org/x/text/transform"
)

// maxFormulaSize exceeds the formula of every valid identifier.
const maxFormulaSize = 1024

var textFormulaPattern = regexp.MustCompile(`^="([^"\n]*)" *`)

// quoteTextFormulas converts each cell ="007" of source to "=""007""". Programs write the first form to keep
// leading zeros in a spreadsheet, but it is not CSV. csv.Reader.LazyQuotes would accept every other stray quote too.
func quoteTextFormulas(source io.Reader, delimiter rune) io.Reader {
	return transform.NewReader(source, &formulaQuoter{delimiter: byte(delimiter)})
}

type cellPosition byte

const (
	atCellStart cellPosition = iota
	inPlainCell
	inQuotedCell
	afterQuote // It ends a quoted cell, unless another follows.
)

type formulaQuoter struct {
	delimiter byte
	position  cellPosition
}

func (q *formulaQuoter) Reset() { q.position = atCellStart }

func (q *formulaQuoter) Transform(destination, source []byte, atEOF bool) (written, read int, err error) {
	for read < len(source) {
		if source[read] == '=' && q.position == atCellStart {
			rest := source[read:min(read+maxFormulaSize, len(source))]
			if !atEOF && len(rest) < maxFormulaSize && !bytes.Contains(rest, []byte{'\n'}) {
				return written, read, transform.ErrShortSrc
			}
			if quoted, size := q.quoteFormula(rest); size > 0 {
				if copy(destination[written:], quoted) < len(quoted) {
					return written, read, transform.ErrShortDst
				}
				written, read, q.position = written+len(quoted), read+size, inPlainCell
				continue
			}
		}
		if written == len(destination) {
			return written, read, transform.ErrShortDst
		}
		run := source[read:]
		if end := bytes.IndexAny(run, `"=`); end >= 0 {
			run = run[:max(end, 1)]
		}
		run = run[:copy(destination[written:], run)]
		// Without a quote, only the last character before any spaces decides the position.
		q.advance(run[max(len(bytes.TrimRight(run, " "))-1, 0)])
		written, read = written+len(run), read+len(run)
	}
	return written, read, nil
}

// quoteFormula returns the CSV form of the first cell of text and its size there, or 0 unless it is a formula.
func (q *formulaQuoter) quoteFormula(text []byte) (quoted []byte, size int) {
	match := textFormulaPattern.FindSubmatch(text)
	if match == nil || len(match[0]) < len(text) && !slices.Contains([]byte{q.delimiter, '\r', '\n'}, text[len(match[0])]) {
		return nil, 0
	}
	return slices.Concat([]byte(`"=""`), match[1], []byte(`"""`)), len(match[0])
}

func (q *formulaQuoter) advance(character byte) {
	switch {
	case q.position == inQuotedCell:
		if character == '"' {
			q.position = afterQuote
		}
	case character == q.delimiter || character == '\n':
		q.position = atCellStart
	case character == '"' && q.position != inPlainCell:
		q.position = inQuotedCell
	case character != ' ' || q.position != atCellStart:
		q.position = inPlainCell
	}
}
