package storage

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The store is open while its files are damaged, so its caches hold the intact bytes.
func TestVerifyFindsDamageToAnyFile(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		engine, directory, random := newEngine(vfs.Default), filepath.Join(t.TempDir(), "store"), rand.New(rand.NewPCG(1, 2))
		store := openTestStore(t, engine, directory)
		for range 2 {
			commitCells(t, store, []byte("state"), generateCells(random, 80))
		}
		require.NoError(t, store.Close())
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		for _, path := range paths {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			for trial := range 40 {
				store, err := engine.Open(directory, testOwner)
				require.NoError(t, err)
				require.NoError(t, store.Verify(ignoreRead))
				damaged, offset := bytes.Clone(original), (len(original)-1)*trial/39
				damaged[offset] ^= 1 << random.IntN(8)
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				if trial == 1 {
					require.NoError(t, os.Remove(path))
				}
				err = store.Verify(ignoreRead)
				require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
				require.ErrorContains(t, err, path)
				if _, hasRuns := store.(*runStore); hasRuns {
					_, err = store.Commit(Checkpoint{})
					require.ErrorIs(t, err, ErrCorrupt)
				}
				require.NoError(t, store.Close())
				require.NoError(t, os.WriteFile(path, original, 0o600))
			}
		}
	})
}

func TestVerifyReadsEarlierFormats(t *testing.T) {
	for _, version := range []string{"version1", "version2"} {
		store, readSize := openTestStore(t, NewEngine(Config{IsSynchronous: true}), copyFixture(t, version)), 0
		require.NoError(t, store.Verify(func(byteCount int) error {
			readSize += byteCount
			return nil
		}))
		require.InEpsilon(t, store.Size(), readSize, 0.01)
	}
}

func TestVerifyEndsBesideCheckpointsAndMerges(t *testing.T) {
	store, random := openTestStore(t, newSynchronousEngine(vfs.NewMem()), "/store"), rand.New(rand.NewPCG(1, 2))
	for range 8 {
		commitCells(t, store, nil, generateCells(random, 200))
	}
	require.ErrorIs(t, store.Verify(func(int) error { return context.Canceled }), context.Canceled)
	readCount := 0
	require.NoError(t, store.Verify(func(int) error {
		commitCells(t, store, nil, generateCells(random, 200))
		readCount++
		return nil
	}))
	require.Greater(t, readCount, 3)
}
