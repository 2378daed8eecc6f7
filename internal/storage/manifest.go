package storage

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/durable"
	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/wire"
)

const (
	manifestName  = "MANIFEST"
	manifestMagic = "JORVIK STORE"
	// formatVersion covers the manifest and the segments that it lists.
	formatVersion = 1
	maxFooterSize = 1 << 30
)

// runRecord is what the manifest holds of a run.
type runRecord struct {
	keys     keyspace.Range
	segments []segmentRecord
}

func getRunRecords(runs []*run) (records []runRecord) {
	for _, run := range runs {
		records = append(records, run.getRecord())
	}
	return records
}

func encodeManifest(state []byte, runs []runRecord) []byte {
	buffer := wire.AppendBytes(append([]byte(manifestMagic), formatVersion), state)
	for _, run := range runs {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, run.keys.Start), run.keys.End)
		buffer = wire.AppendUvarint(buffer, len(run.segments))
		for _, segment := range run.segments {
			buffer = wire.AppendUvarint(buffer, segment.number)
			buffer = wire.AppendUvarint(buffer, uint64(segment.footerOffset))
			buffer = wire.AppendUvarint(buffer, uint64(segment.size-segment.footerOffset))
		}
	}
	return appendChecksum(buffer, 0, 0)
}

func decodeManifest(contents []byte) (state []byte, runs []runRecord, err error) {
	payload, isValid := stripChecksum(contents, 0)
	payload, hasMagic := bytes.CutPrefix(payload, []byte(manifestMagic))
	if !isValid || !hasMagic {
		return nil, nil, fmt.Errorf("%w: checksum or magic mismatch", ErrCorrupt)
	}
	reader := wire.NewReader(payload)
	if version := reader.Byte(); version != formatVersion {
		return nil, nil, fmt.Errorf("store has format version %d, this program reads version %d", version, formatVersion)
	}
	state = reader.Bytes()
	for reader.Len() > 0 {
		run := runRecord{keys: keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())}}
		for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
			number, footerOffset, footerSize := reader.Uvarint(), int64(reader.Uvarint()), reader.Uvarint()
			if footerOffset < 0 || footerSize > maxFooterSize {
				reader.Fail()
			}
			run.segments = append(run.segments, segmentRecord{number, footerOffset, footerOffset + int64(footerSize)})
		}
		runs = append(runs, run)
	}
	if err := reader.Err(); err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return state, runs, nil
}

// writeManifest is the commit point of every change to a store. The segments of
// runs and their directory entries must be durable.
func writeManifest(fileSystem vfs.FS, directory string, state []byte, runs []runRecord) error {
	return durable.ReplaceFile(fileSystem, fileSystem.PathJoin(directory, manifestName), encodeManifest(state, runs))
}

func readManifest(fileSystem vfs.FS, directory string) (state []byte, runs []runRecord, err error) {
	path := fileSystem.PathJoin(directory, manifestName)
	contents, err := durable.ReadFile(fileSystem, path)
	if err != nil {
		return nil, nil, markMissingAsCorrupt(err)
	}
	if state, runs, err = decodeManifest(contents); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return state, runs, nil
}
