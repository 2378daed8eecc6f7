package storage

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

const (
	manifestName  = "MANIFEST"
	manifestMagic = "JORVIK STORE"
	// formatVersion is that of new manifests and segments. A manifest may list older segments.
	formatVersion = 3
	// firstKeyListFormat replaced the Bloom filters with key lists.
	firstKeyListFormat = 3
	maxFooterSize      = 1 << 30
)

// manifest lists the contents of a store.
type manifest struct {
	// owner is nil if the manifest was read from format version 1.
	owner *Owner
	state []byte
	runs  []runRecord
}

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

func encodeManifest(m manifest) []byte {
	buffer := wire.AppendBytes(appendOwner(append([]byte(manifestMagic), formatVersion), *m.owner), m.state)
	for _, run := range m.runs {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, run.keys.Start), run.keys.End)
		buffer = wire.AppendUvarint(buffer, len(run.segments))
		for _, segment := range run.segments {
			buffer = append(wire.AppendUvarint(buffer, segment.number), segment.format)
			buffer = wire.AppendUvarint(buffer, uint64(segment.footerOffset))
			buffer = wire.AppendUvarint(buffer, uint64(segment.size-segment.footerOffset))
			buffer = wire.AppendUint64(buffer, segment.getIdentity().checksums)
		}
	}
	return appendChecksum(buffer, 0, 0)
}

func decodeManifest(contents []byte) (m manifest, err error) {
	payload, isValid := stripChecksum(contents, 0)
	payload, hasMagic := bytes.CutPrefix(payload, []byte(manifestMagic))
	if !isValid || !hasMagic {
		return manifest{}, fmt.Errorf("%w: checksum or magic mismatch", ErrCorrupt)
	}
	reader := wire.NewReader(payload)
	version := reader.Byte()
	switch {
	case version > formatVersion:
		return manifest{}, fmt.Errorf("store has format version %d, this program reads versions 1 to %d", version, formatVersion)
	case version == 0:
		reader.Fail()
	case version > 1:
		owner := readOwner(&reader)
		m.owner = &owner
	}
	m.state = reader.Bytes()
	for reader.Len() > 0 {
		run := runRecord{keys: keyspace.Range{Start: keyspace.Position(reader.Uvarint()), End: keyspace.Position(reader.Uvarint())}}
		for count := reader.Uvarint(); count > 0 && reader.Err() == nil; count-- {
			run.segments = append(run.segments, readSegmentRecord(&reader, version))
		}
		m.runs = append(m.runs, run)
	}
	if err := reader.Err(); err != nil {
		return manifest{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return m, nil
}

func readSegmentRecord(reader *wire.Reader, version byte) segmentRecord {
	record := segmentRecord{number: reader.Uvarint(), format: 1}
	if version > 1 {
		if record.format = reader.Byte(); record.format == 0 || record.format > version {
			reader.Fail()
		}
	}
	record.footerOffset = int64(reader.Uvarint())
	footerSize := reader.Uvarint()
	if record.size = record.footerOffset + int64(footerSize); record.footerOffset < 0 || footerSize > maxFooterSize || record.size < 0 {
		reader.Fail()
	}
	if version == 1 {
		record.salt = uint32(record.number * 0x9e3779b1)
	} else {
		identity := reader.Uint64()
		record.salt, record.footerChecksum = uint32(identity), uint32(identity>>32)
	}
	return record
}

// writeManifest is the commit point of every change to a store. The segments of
// m.runs and their directory entries must be durable.
func (e *runEngine) writeManifest(directory string, m manifest) error {
	return e.replaceFile(directory, manifestName, encodeManifest(m))
}

// readManifest returns the manifest in directory, unless it names another owner.
func readManifest(fileSystem vfs.FS, directory string, owner Owner) (manifest, error) {
	path := fileSystem.PathJoin(directory, manifestName)
	contents, err := durable.ReadFile(fileSystem, path)
	if err != nil {
		return manifest{}, classifyReadError(path, err)
	}
	m, err := decodeManifest(contents)
	if err != nil {
		return manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	if m.owner == nil {
		return m, nil
	}
	return m, checkOwner(path, *m.owner, owner)
}
