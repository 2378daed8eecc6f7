package backupfile

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var sampleRows = [][]byte{[]byte("first"), {0}, bytes.Repeat([]byte("x"), 40)}

func encodeBackup(t testing.TB, snapshotTS uint64, rows [][]byte) []byte {
	var file bytes.Buffer
	_, err := Write(&file, snapshotTS, func(yield func([]byte, error) bool) {
		for _, row := range rows {
			if !yield(row, nil) {
				return
			}
		}
	})
	require.NoError(t, err)
	return file.Bytes()
}

func decodeBackup(file []byte) (summary Summary, rows [][]byte, err error) {
	summary, err = Read(bytes.NewReader(file), func(_ uint64, row []byte) error {
		rows = append(rows, row)
		return nil
	})
	return summary, rows, err
}

func TestReadReturnsWrittenRows(t *testing.T) {
	for _, expectedRows := range [][][]byte{nil, sampleRows} {
		summary, rows, err := decodeBackup(encodeBackup(t, 42, expectedRows))
		require.NoError(t, err)
		assert.Equal(t, Summary{SnapshotTS: 42, RowCount: int64(len(expectedRows))}, summary)
		assert.Equal(t, expectedRows, rows)
	}
}

func TestReadDetectsEveryTruncationAndBitFlip(t *testing.T) {
	file := encodeBackup(t, 42, sampleRows)
	for offset := range file {
		_, _, err := decodeBackup(file[:offset])
		require.Error(t, err, "truncated to %d bytes", offset)
		for bit := range 8 {
			damaged := slices.Clone(file)
			damaged[offset] ^= 1 << bit
			_, _, err := decodeBackup(damaged)
			require.Error(t, err, "bit %d of byte %d flipped", bit, offset)
		}
	}
	_, _, err := decodeBackup(append(file, 0))
	assert.ErrorIs(t, err, ErrCorrupt)
}

func TestReadNamesUnsupportedVersion(t *testing.T) {
	file := encodeBackup(t, 42, nil)
	file[len(magic)+3] = 5
	_, _, err := decodeBackup(file)
	assert.ErrorContains(t, err, "format version 5")
}

func TestWriteReturnsSourceError(t *testing.T) {
	_, err := Write(io.Discard, 42, func(yield func([]byte, error) bool) { yield(nil, io.ErrClosedPipe) })
	assert.ErrorIs(t, err, io.ErrClosedPipe)
}

func FuzzRead(f *testing.F) {
	f.Add(encodeBackup(f, 42, sampleRows))
	f.Fuzz(func(t *testing.T, file []byte) {
		if summary, rows, err := decodeBackup(file); err == nil {
			encoded := encodeBackup(t, summary.SnapshotTS, rows)
			// An earlier version changes the header and the digest.
			require.Equal(t, file[len(magic)+4:len(file)-sha256.Size], encoded[len(magic)+4:len(encoded)-sha256.Size])
		}
	})
}
