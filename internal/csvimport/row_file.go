package csvimport

import (
	"bufio"
	"encoding/binary"
	"io"
	"iter"
	"os"
)

// rowHeaderBytes is the line, the value and the lengths of the two identifiers.
const rowHeaderBytes = 8 + 8 + 1 + 1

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
	buffer := binary.LittleEndian.AppendUint64(f.writer.AvailableBuffer(), uint64(row.Line))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(row.Value))
	buffer = append(buffer, byte(len(row.ID)), byte(len(row.Target)))
	buffer = append(append(buffer, row.ID...), row.Target...)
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
		buffer := make([]byte, 2*256)
		for range f.rowCount {
			row, err := decodeRow(reader, buffer)
			if !yield(row, err) || err != nil {
				return
			}
		}
	}
}

func decodeRow(reader io.Reader, buffer []byte) (Row, error) {
	if _, err := io.ReadFull(reader, buffer[:rowHeaderBytes]); err != nil {
		return Row{}, err
	}
	row := Row{Line: int64(binary.LittleEndian.Uint64(buffer)), Value: int64(binary.LittleEndian.Uint64(buffer[8:]))}
	idLength, textLength := int(buffer[16]), int(buffer[16])+int(buffer[17])
	if _, err := io.ReadFull(reader, buffer[:textLength]); err != nil {
		return Row{}, err
	}
	text := string(buffer[:textLength])
	row.ID, row.Target = text[:idLength], text[idLength:]
	return row, nil
}

// close discards the file, so its errors do not matter.
func (f *rowFile) close() {
	_ = f.file.Close()
	_ = os.Remove(f.file.Name())
}
