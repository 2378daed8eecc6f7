package restore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/query"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// numberedRowVersion is the first byte of a backup row that wraps another with its row number.
const numberedRowVersion = 3

// rowRun is the rows [start, end) of one partition of a backup. Rows that the caller has numbered,
// with first_row_index, have the partitionCount 0.
type rowRun struct {
	partitionCount, partitionIndex uint64
	start, end                     uint64
	// isLast reports that the partition has end rows.
	isLast bool
}

func (r rowRun) isIndexed() bool { return r.partitionCount == 0 }

func (r rowRun) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, r.partitionCount), r.partitionIndex)
	lengthAndFlag := (r.end - r.start) << 1
	if r.isLast {
		lengthAndFlag |= 1
	}
	return wire.AppendUvarint(wire.AppendUvarint(buffer, r.start), lengthAndFlag)
}

func readRowRun(reader *wire.Reader) rowRun {
	run := rowRun{partitionCount: reader.Uvarint(), partitionIndex: reader.Uvarint(), start: reader.Uvarint()}
	lengthAndFlag := reader.Uvarint()
	run.end, run.isLast = run.start+lengthAndFlag>>1, lengthAndFlag&1 == 1
	return run
}

// appendNumberedRow wraps row, which is empty if it only marks the end of its partition.
func appendNumberedRow(buffer []byte, snapshotTS keyspace.Timestamp, number rowRun, row []byte) []byte {
	start := len(buffer)
	buffer = append(number.appendTo(append(buffer, numberedRowVersion)), row...)
	return binary.LittleEndian.AppendUint32(buffer, computeRowChecksum(snapshotTS, buffer[start:]))
}

// splitNumberedRow reverses appendNumberedRow. It returns any other input unchanged, with a zero number.
func splitNumberedRow(snapshotTS keyspace.Timestamp, encoded []byte) (number rowRun, row []byte) {
	if len(encoded) == 0 || encoded[0] != numberedRowVersion || !hasValidChecksum(snapshotTS, encoded) {
		return rowRun{}, encoded
	}
	reader := wire.NewReader(encoded[1 : len(encoded)-crc32.Size])
	number, row = readRowRun(&reader), reader.Rest()
	if reader.Err() != nil || number.partitionIndex >= number.partitionCount || number.partitionCount > jorvikv1.MaxPartitionCount ||
		number.end == 0 || number.end != number.start+1 {
		return rowRun{}, encoded
	}
	return number, row
}

// RemoveRowNumber returns a row of the backup at snapshotTS in the form that a backup file holds. hasData
// is false for a row that only marks the end of its partition.
func RemoveRowNumber(snapshotTS keyspace.Timestamp, encoded []byte) (row []byte, hasData bool) {
	number, row := splitNumberedRow(snapshotTS, encoded)
	return row, len(row) > 0 || number == rowRun{}
}

// numberRows numbers the rows of a page from firstNumber on, and adds the next number to its page token.
func numberRows(request *jorvikv1.BackupRequest, response *jorvikv1.BackupResponse, firstNumber uint64) {
	isLastPage := response.NextPageToken == ""
	if isLastPage && len(response.Rows) == 0 {
		response.Rows = [][]byte{nil}
	}
	var a schema.Arena
	number := rowRun{
		partitionCount: uint64(max(request.GetPartitionCount(), 1)),
		partitionIndex: uint64(request.GetPartitionIndex()),
		end:            firstNumber,
	}
	for index, row := range response.Rows {
		number.start, number.end, number.isLast = number.end, number.end+1, isLastPage && index == len(response.Rows)-1
		response.Rows[index] = a.Commit(appendNumberedRow(a.Buffer, keyspace.Timestamp(response.SnapshotTs), number, row))
	}
	if !isLastPage {
		response.NextPageToken = encodeNumberedToken(response.NextPageToken, number.end)
	}
}

func encodeNumberedToken(token string, rowNumber uint64) string {
	token = fmt.Sprintf("%s.%d", token, rowNumber)
	return fmt.Sprintf("%s.%08x", token, crc32.Checksum([]byte(token), checksumTable))
}

// decodeNumberedToken reverses encodeNumberedToken. The empty token starts at row 0.
func decodeNumberedToken(numbered string) (token string, rowNumber uint64, err error) {
	if numbered == "" {
		return "", 0, nil
	}
	token, suffix, _ := strings.Cut(numbered, ".")
	digits, _, _ := strings.Cut(suffix, ".")
	rowNumber, err = strconv.ParseUint(digits, 10, 64)
	if err != nil || token == "" || encodeNumberedToken(token, rowNumber) != numbered {
		return "", 0, query.ErrMalformedPageToken
	}
	return token, rowNumber, nil
}
