// Package backupfile copies one snapshot of a cluster to a stream of bytes, and such a stream into a new cluster.
//
// The version is the cluster version that the rows need. Versions 1, 2 and 4 have this layout, with
// integers in big-endian order:
//
//	"JORVIKBK"  uint32 version  uint64 snapshot timestamp
//	for each row: uint32 length (at least 1), the row
//	uint32 0
//	the SHA-256 digest of all preceding bytes
package backupfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
)

const (
	magic                  = "JORVIKBK"
	minVersion, maxVersion = 1, 4
	headerBytes            = len(magic) + 4 + 8
	maxRowBytes            = 1 << 20
	bufferBytes            = 1 << 20
)

// ErrCorrupt matches the error for a file that is truncated or damaged.
var ErrCorrupt = errors.New("the backup file is corrupt")

// Summary describes a complete backup file.
type Summary struct {
	SnapshotTS uint64 `json:"snapshot_ts,string"`
	RowCount   int64  `json:"row_count"`
	// SuspendedHoldCount counts the holds with a timeout. Only Verify and Restore set it.
	SuspendedHoldCount int64 `json:"suspended_hold_count,omitempty"`
}

// Write writes a backup of rows. After an error, destination holds no valid backup.
func Write(destination io.Writer, snapshotTS uint64, rows iter.Seq2[[]byte, error]) (Summary, error) {
	summary := Summary{SnapshotTS: snapshotTS}
	digest := sha256.New()
	writer := bufio.NewWriterSize(io.MultiWriter(destination, digest), bufferBytes)
	buffer := encodeHeader(maxVersion, snapshotTS)
	for row, err := range rows {
		if err != nil {
			return Summary{}, err
		}
		if len(row) == 0 || len(row) > maxRowBytes {
			return Summary{}, fmt.Errorf("row %d is %d bytes, and must be 1 to %d", summary.RowCount, len(row), maxRowBytes)
		}
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(row))), row...)
		if _, err := writer.Write(buffer); err != nil {
			return Summary{}, err
		}
		buffer = buffer[:0]
		summary.RowCount++
	}
	if _, err := writer.Write(binary.BigEndian.AppendUint32(buffer, 0)); err != nil {
		return Summary{}, err
	}
	if err := writer.Flush(); err != nil {
		return Summary{}, err
	}
	_, err := destination.Write(digest.Sum(nil))
	return summary, err
}

func encodeHeader(version uint32, snapshotTS uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(magic), version), snapshotTS)
}

// Read calls visit for each row, which visit may retain. The digest is checked only at the end.
func Read(source io.Reader, visit func(snapshotTS uint64, row []byte) error) (Summary, error) {
	buffered := bufio.NewReaderSize(source, bufferBytes)
	digest := sha256.New()
	reader := io.TeeReader(buffered, digest)
	snapshotTS, err := readHeader(reader)
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{SnapshotTS: snapshotTS}
	for {
		row, err := readRow(reader)
		if err != nil {
			return Summary{}, fmt.Errorf("row %d: %w", summary.RowCount, err)
		}
		if len(row) == 0 {
			break
		}
		if err := visit(snapshotTS, row); err != nil {
			return Summary{}, fmt.Errorf("row %d: %w", summary.RowCount, err)
		}
		summary.RowCount++
	}
	if err := checkTrailer(buffered, digest.Sum(nil)); err != nil {
		return Summary{}, err
	}
	return summary, nil
}

// checkTrailer fails unless all that remains in reader is digest.
func checkTrailer(reader io.Reader, digest []byte) error {
	trailer, err := io.ReadAll(io.LimitReader(reader, sha256.Size+1))
	if err == nil && !bytes.Equal(trailer, digest) {
		return fmt.Errorf("%w: its SHA-256 digest does not match", ErrCorrupt)
	}
	return err
}

func readHeader(reader io.Reader) (snapshotTS uint64, err error) {
	header := make([]byte, headerBytes)
	err = readExactly(reader, header)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return 0, err
	}
	if !bytes.HasPrefix(header, []byte(magic)) {
		return 0, errors.New("the file is not a Jorvik backup")
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); err == nil && (version < minVersion || version > maxVersion) {
		return 0, fmt.Errorf("the backup has format version %d, and this binary reads versions %d to %d", version, minVersion, maxVersion)
	}
	return binary.BigEndian.Uint64(header[len(magic)+4:]), err
}

// readRow returns an empty row at the end of the rows.
func readRow(reader io.Reader) ([]byte, error) {
	var prefix [4]byte
	if err := readExactly(reader, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length > maxRowBytes {
		return nil, fmt.Errorf("%w: row length %d exceeds %d", ErrCorrupt, length, maxRowBytes)
	}
	row := make([]byte, length)
	return row, readExactly(reader, row)
}

func readExactly(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it is truncated", ErrCorrupt)
	}
	return err
}
