package restore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// maxBackupClockSkew keeps a wrong snapshot_ts from advancing the oracle
// without bound, which cannot be undone.
const maxBackupClockSkew = 365 * 24 * time.Hour

// rowVersion is the first byte of a backup row. Versions 1 and 2 have the same layout, and fewer kinds of contents.
const rowVersion = 4

// maxFirstRowIndex keeps the ends and lengths of runs from overflowing.
const maxFirstRowIndex = 1 << 60

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ValidateBackupSnapshot returns the reason for which Restore refuses snapshotTS at the time now, if any.
func ValidateBackupSnapshot(snapshotTS keyspace.Timestamp, now time.Time) error {
	if snapshotTS == 0 {
		return errors.New("snapshot_ts 0 is not the timestamp of a backup")
	}
	if snapshotTS.Time().After(now.Add(maxBackupClockSkew)) {
		return fmt.Errorf(
			"snapshot_ts %d is %s, more than a year ahead of this machine's clock",
			snapshotTS,
			snapshotTS.Time().UTC().Format(time.RFC3339),
		)
	}
	return nil
}

// AppendBackupRow appends a row of the backup at snapshotTS: rowVersion, the row and a checksum.
func AppendBackupRow(buffer []byte, snapshotTS keyspace.Timestamp, row kv.Row) []byte {
	start := len(buffer)
	buffer = wire.AppendBytes(append(buffer, rowVersion, byte(row.Kind)), row.Key)
	switch row.Kind {
	case kv.RowCounter:
		buffer = append(wire.AppendVarint(buffer, row.Counter), row.Value...)
	case kv.RowValue:
		buffer = append(wire.AppendUint64(buffer, row.CommitTS), row.Value...)
	default:
		buffer = append(buffer, row.Value...)
	}
	return binary.LittleEndian.AppendUint32(buffer, computeRowChecksum(snapshotTS, buffer[start:]))
}

// computeRowChecksum is seeded with the snapshot, so rows of two backups cannot be mixed.
func computeRowChecksum(snapshotTS keyspace.Timestamp, data []byte) uint32 {
	return crc32.Update(uint32(snapshotTS)^uint32(snapshotTS>>32), checksumTable, data)
}

func hasValidChecksum(snapshotTS keyspace.Timestamp, encoded []byte) bool {
	size := len(encoded) - crc32.Size
	return size > 0 && binary.LittleEndian.Uint32(encoded[size:]) == computeRowChecksum(snapshotTS, encoded[:size])
}

// decodeBackupRows returns the rows of request that have data, and the numbers of all.
func decodeBackupRows(request *jorvikv1.RestoreRequest) ([]kv.Row, []rowRun, error) {
	switch err := schema.ValidateBatchSize("rows", len(request.Rows)); {
	case err != nil:
		return nil, nil, err
	case request.RowCount != nil && !request.Finish:
		return nil, nil, apierror.NewInvalidError("row_count needs finish")
	case request.GetFirstRowIndex() > maxFirstRowIndex:
		return nil, nil, apierror.NewInvalidError("first_row_index is %d; the maximum is %d", request.GetFirstRowIndex(), maxFirstRowIndex)
	}
	snapshotTS := keyspace.Timestamp(request.SnapshotTs)
	rows, numbers := make([]kv.Row, 0, len(request.Rows)), make([]rowRun, len(request.Rows))
	for index, encoded := range request.Rows {
		number, encoded := splitNumberedRow(snapshotTS, encoded)
		isNumbered := number != rowRun{}
		if len(encoded) > 0 || !isNumbered {
			row, err := DecodeBackupRow(snapshotTS, encoded)
			if err != nil {
				return nil, nil, apierror.NewInvalidError("rows[%d]: %v", index, err)
			}
			rows = append(rows, row)
		}
		if request.FirstRowIndex != nil {
			start := *request.FirstRowIndex + uint64(index)
			number = rowRun{start: start, end: start + 1}
		} else if !isNumbered {
			return nil, nil, apierror.NewInvalidError(
				"rows[%d] does not carry its index in the backup, so a missing row would go unnoticed; "+
					"set first_row_index, and row_count with finish, or use `jorvik restore`",
				index,
			)
		}
		numbers[index] = number
	}
	return rows, numbers, nil
}

func parseBackupRow(snapshotTS keyspace.Timestamp, encoded []byte) (kv.Row, error) {
	if !hasValidChecksum(snapshotTS, encoded) {
		return kv.Row{}, fmt.Errorf("the row is corrupt, or is not from the backup of snapshot_ts %d", snapshotTS)
	}
	if version := encoded[0]; version < 1 || version > rowVersion || version == numberedRowVersion {
		return kv.Row{}, fmt.Errorf("the row has format version %d; this program reads versions 1, 2 and %d", version, rowVersion)
	}
	reader := wire.NewReader(encoded[1 : len(encoded)-crc32.Size])
	row := kv.Row{Kind: kv.RowKind(reader.Byte()), Key: reader.Bytes()}
	switch row.Kind {
	case kv.RowCounter:
		row.Counter, row.Value = reader.Varint(), append([]byte(nil), reader.Rest()...)
	case kv.RowValue:
		row.CommitTS, row.Value = keyspace.Timestamp(reader.Uint64()), reader.Rest()
	case kv.RowFence:
		row.Value = reader.Rest()
	default:
		reader.Fail()
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return kv.Row{}, errors.New("the row is malformed")
	}
	return row, nil
}

// DecodeBackupRow decodes a row of the backup at snapshotTS, or returns the reason for which Restore refuses it.
func DecodeBackupRow(snapshotTS keyspace.Timestamp, encoded []byte) (kv.Row, error) {
	row, err := parseBackupRow(snapshotTS, encoded)
	if err != nil {
		return kv.Row{}, err
	}
	return row, validateRow(snapshotTS, row)
}

func validateRow(snapshotTS keyspace.Timestamp, row kv.Row) error {
	switch {
	case !kv.IsValidKey(row.Key):
		return fmt.Errorf("the row's key has %d bytes; expected %d to %d", len(row.Key), keyspace.PrefixSize, kv.MaxKeySize)
	case len(row.Value) > kv.MaxRowValueSize:
		return fmt.Errorf("the row's value has %d bytes; the maximum is %d", len(row.Value), kv.MaxRowValueSize)
	case row.Kind == kv.RowValue && (row.CommitTS == 0 || row.CommitTS > snapshotTS):
		return fmt.Errorf("the row's commit_ts is %d; expected 1 to snapshot_ts %d", row.CommitTS, snapshotTS)
	case !schema.IsStorableRow(row):
		return fmt.Errorf("the row with the key %q is not one that a cluster stores", row.Key)
	}
	return nil
}
