package csvimport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"

	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// maxRowBytes is three varints, the redemption flag, and two identifiers with their lengths.
const maxRowBytes = 3*binary.MaxVarintLen64 + 1 + 2*256

// rowFile is a temporary file of rows, which is first written and then read.
type rowFile struct {
	file     *os.File
	writer   *bufio.Writer
	rowCount int64
}

func createRowFile(directory string) (*rowFile, error) {
	file, err := os.CreateTemp(directory, "rows")
	if err != nil {
		return nil, err
	}
	return &rowFile{file: file, writer: bufio.NewWriterSize(file, 32<<10)}, nil
}

func (f *rowFile) appendRow(row Row) error {
	buffer := binary.AppendUvarint(f.writer.AvailableBuffer(), uint64(row.Line))
	buffer = binary.AppendUvarint(buffer, uint64(row.Value))
	buffer = binary.AppendUvarint(buffer, row.ignoredCellsHash)
	buffer = append(buffer, byte(row.Redemption))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, row.ID), row.Target)
	f.rowCount++
	_, err := f.writer.Write(buffer)
	return err
}

// readRows iterates over the rows in the order of appendRow. An error ends the iteration.
func (f *rowFile) readRows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		err := f.writer.Flush()
		if err == nil {
			_, err = f.file.Seek(0, io.SeekStart)
		}
		if err != nil {
			yield(Row{}, err)
			return
		}
		reader := bufio.NewReaderSize(f.file, 64<<10)
		for range f.rowCount {
			row, err := decodeRow(reader)
			if !yield(row, err) || err != nil {
				return
			}
		}
	}
}

func decodeRow(source *bufio.Reader) (Row, error) {
	buffer, err := source.Peek(maxRowBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return Row{}, err
	}
	reader := wire.NewReader(buffer)
	row := Row{
		Line: int64(reader.Uvarint()), Value: int64(reader.Uvarint()), ignoredCellsHash: reader.Uvarint(),
		Redemption: Redemption(reader.Byte()), ID: string(reader.Bytes()), Target: string(reader.Bytes()),
	}
	if err := reader.Err(); err != nil {
		return Row{}, err
	}
	_, err = source.Discard(len(buffer) - len(reader.Rest()))
	return row, err
}

// close discards the file, so its errors do not matter.
func (f *rowFile) close() {
	_ = f.file.Close()
	_ = os.Remove(f.file.Name())
}
