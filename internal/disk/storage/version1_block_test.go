package storage

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The block has a valid checksum and another key, like that of another shard's segment of the same number.
func TestForeignVersion1BlockIsCorrupt(t *testing.T) {
	for name, readBlock := range map[string]func(Store, []byte) error{
		"lookup": func(store Store, key []byte) error {
			_, view, err := store.Load()
			require.NoError(t, err)
			defer view.Release()
			return view.Lookup([][]byte{key}, func(int, Cell) bool { return true })
		},
		"snapshot": func(store Store, _ []byte) error {
			stream, err := store.Export()
			require.NoError(t, err)
			_, err = io.ReadAll(stream)
			require.NoError(t, stream.Close())
			return err
		},
		"snapshot of segments": func(store Store, _ []byte) error {
			stream, err := store.ExportSegments(nil)
			require.NoError(t, err)
			_, err = io.ReadAll(stream)
			require.NoError(t, stream.Close())
			return err
		},
		"scrubbing": func(store Store, _ []byte) error { return verifyInSteps(store, ignoreStep) },
		"merge": func(store Store, _ []byte) error {
			commitCells(t, store, nil, nil)
			return store.(*runStore).err
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newSmallConfig(nil, true)
			config.tuning.mergeFanIn, config.tuning.minTierSize = 2, 10_000
			directory, engine := copyFixture(t, "version1"), NewEngine(config)
			store := openTestStore(t, engine, directory)
			first := &store.(*runStore).view.runs[0].partitions[0]
			var reader cursor
			require.True(t, reader.seekKey(store.(*runStore).view.runs[0], 0, nil, first.firstPosition))
			key := bytes.Clone(reader.cell.Key)

			path := filepath.Join(directory, getSegmentName(first.segment.number))
			file, err := os.ReadFile(path)
			require.NoError(t, err)
			block := file[:first.getBlockOffset(reader.page, 1)-checksumSize]
			keyOffset := bytes.Index(block, key[:5])
			require.Positive(t, keyOffset)
			block[keyOffset+4]++
			appendChecksum(block, 0, first.segment.getChecksumSeed(0))
			require.NoError(t, os.WriteFile(path, file, 0o600))

			require.ErrorIs(t, readBlock(store, key), ErrCorrupt)
		})
	}
}

// A lookup that trusted such a page would read another block.
func TestForeignVersion1IndexPageIsCorrupt(t *testing.T) {
	directory := copyFixture(t, "version1")
	store := openTestStore(t, NewEngine(Config{IsSynchronous: true}), directory)
	first := &store.(*runStore).view.runs[0].partitions[0]
	var page indexPage
	require.NoError(t, first.readIndexPage(&page))
	for index := range int(first.blockCount) {
		lastPosition, offset := page.getBlock(index)
		page.setBlock(index, lastPosition+1, offset)
	}
	stored := appendChecksum(append(page.filter[:], page.data[:blockIndexSize]...), 0, first.segment.getChecksumSeed(first.pageOffset))
	path := filepath.Join(directory, getSegmentName(first.segment.number))
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(file[first.pageOffset:], stored)
	require.NoError(t, os.WriteFile(path, file, 0o600))

	require.ErrorContains(t, first.readIndexPage(&page), "contradicts the footer")
}
