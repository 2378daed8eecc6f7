package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// The fuzz tests add correct checksums, so that their input reaches the decoders.

func FuzzManifest(f *testing.F) {
	version1, err := os.ReadFile("testdata/version1/store/" + manifestName)
	require.NoError(f, err)
	version2 := encodeManifest(manifest{&testOwner, []byte("state"), []runRecord{{allPositions, []segmentRecord{{1, formatVersion, 5000, 5100, 77, 88}}}}})
	for _, seed := range [][]byte{version1, version2, version2[:30]} {
		f.Add(seed[:len(seed)-checksumSize])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		expected, err := decodeManifest(appendChecksum(bytes.Clone(payload), 0, 0))
		if err != nil {
			return
		}
		expected.owner = cmp.Or(expected.owner, &testOwner)
		actual, err := decodeManifest(encodeManifest(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func FuzzStream(f *testing.F) {
	f.Add([]byte{frameState, streamVersion}, appendCell([]byte{frameCells}, Cell{[]byte("abcde"), 1, []byte("value")}), []byte{frameEnd})
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		stream := encodeFrames(first, second, third)
		state, cells, err := decodeMemoryStore(stream)
		if err != nil {
			return
		}
		engine := NewEngine(newSmallConfig(vfs.NewMem(), true))
		require.NoError(t, importStream(engine, "/store", stream, 7))
		actual, err := readDirectory(engine, "/store")
		require.NoError(t, err)
		require.True(t, actual.isEqual(contents{state, cells}))
	})
}

// FuzzSegment reads a segment of one partition with arbitrary contents.
func FuzzSegment(f *testing.F) {
	key := []byte("abcde")
	cell, position := Cell{key, 1, []byte("value")}, keyspace.GetPosition(key)
	blockEntry := binary.LittleEndian.AppendUint64(nil, uint64(position)<<blockOffsetBits)
	keyList := appendKeyList(nil, []keyDigest{digestCell(position, key, cell.Version)}, position)
	// Each earlier format lacks the record's last two fields, which take a byte each here.
	encodeRecord := func(block []byte, format int) []byte {
		seed := partition{dataSize: uint32(len(block) + checksumSize), blockCount: 1, firstPosition: position, versionBounds: [2]uint64{1, 0}, lastKey: key}
		seed.keyListSize, seed.keyCount = uint32(len(keyList)+checksumSize), 1
		record := seed.appendRecord(nil)
		return record[:len(record)-2*(formatVersion-format)]
	}
	block := s2.Encode(nil, appendCell(nil, cell))
	f.Add(byte(0), block, keyList, blockEntry, encodeRecord(block, 1))
	for format := 2; format <= formatVersion; format++ {
		for _, sampleSize := range []int{0, minTemplateRecords} {
			_, templates := trainTemplates(slices.Repeat([][]byte{appendRecord(nil, &cell, 0)}, sampleSize))
			encoder := newBlockEncoder(templates)
			block := encoder.appendCell(nil, &cell, 0, 0)
			f.Add(byte(format-1), block, keyList, blockEntry, append(appendFooterHeader(nil, false, encoder.templates), encodeRecord(block, format)...))
			block = s2.Encode(nil, block)
			f.Add(byte(format-1), block, keyList, blockEntry, append(appendFooterHeader(nil, true, encoder.templates), encodeRecord(block, format)...))
		}
	}
	f.Fuzz(func(t *testing.T, formatIndex byte, block, keyList, blockEntries, footer []byte) {
		record := segmentRecord{number: 1, format: 1 + formatIndex%formatVersion}
		page := bytes.Repeat([]byte{255}, int(record.getPageSize())-checksumSize)
		copy(page[len(page)-blockIndexSize:], blockEntries)
		units := [][]byte{block, keyList, page, footer}
		if record.format < firstKeyListFormat {
			units = slices.Delete(units, 1, 2)
		}
		var file []byte
		for _, unit := range units {
			record.footerOffset = int64(len(file))
			file = appendChecksum(append(file, unit...), len(file), record.getChecksumSeed(record.footerOffset))
		}
		record.size = int64(len(file))
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll("/store", 0o700))
		require.NoError(t, durable.ReplaceFile(disk, "/store/"+getSegmentName(1), file))
		require.NoError(t, durable.ReplaceFile(disk, "/store/"+manifestName, encodeManifest(manifest{&testOwner, nil, []runRecord{{allPositions, []segmentRecord{record}}}})))

		store, err := NewEngine(newSmallConfig(disk, true)).Open("/store", testOwner)
		var view View
		if err == nil {
			_, view, err = store.Load()
		}
		if err == nil {
			err = view.Lookup([][]byte{key}, func(_ int, cell Cell) bool {
				require.Equal(t, key, cell.Key)
				return true
			})
		}
		if err == nil {
			_, err = loadContents(store)
		}
		if err == nil {
			err = view.ScanAfter(nil, []byte{255}, CommitTime, 0, func(Cell) bool { return true })
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

// FuzzTemplates trains on values of one size that are cut from data, and encodes each.
func FuzzTemplates(f *testing.F) {
	f.Add([]byte("1a=x1b=y1c=z1d=w22e=22f=22g=22h=other"), uint8(4))
	f.Add(bytes.Repeat([]byte("seventeen bytes.."), 1000), uint8(240))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		var cells []Cell
		var records [][]byte
		for value := range slices.Chunk(data, max(int(size), 1)) {
			cell := Cell{keyspace.Position(len(cells) * len(cells) * 1000).Key(), uint64(value[0]), value}
			cells, records = append(cells, cell), append(records, appendRecord(nil, &cell, 0))
		}
		byteTemplates, bitTemplates := trainTemplates(records[:len(records)*3/4])
		for _, templates := range []*templateSet{byteTemplates, bitTemplates} {
			reader := wire.NewReader(templates.appendTemplates(nil))
			decoding := readTemplates(&reader, true)
			require.NoError(t, reader.Err())
			require.Equal(t, templates, decoding)
			var block []byte
			var position keyspace.Position
			encoder := newBlockEncoder(templates)
			for _, cell := range cells {
				block, position = encoder.appendCell(block, &cell, keyspace.GetPosition(cell.Key)-position, 0), keyspace.GetPosition(cell.Key)
			}
			var decoder blockDecoder
			decoder.startBlock(slices.Clip(block), decoding, 0)
			for _, expected := range cells {
				require.True(t, decoder.decodeCell(0))
				require.Equal(t, expected, decoder.cell)
			}
		}
	})
}
