package storage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// verifyInSteps runs a whole pass in the smallest steps, and calls afterStep between them.
func verifyInSteps(store Store, afterStep func(VerifyProgress)) error {
	for cursor := (VerifyCursor{}); ; {
		progress, err := store.Verify(cursor, 1)
		if cursor = progress.Next; err != nil || cursor == (VerifyCursor{}) {
			return err
		}
		afterStep(progress)
	}
}

func ignoreStep(VerifyProgress) {}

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
				require.NoError(t, verifyInSteps(store, ignoreStep))
				damaged, offset := bytes.Clone(original), (len(original)-1)*trial/39
				damaged[offset] ^= 1 << random.IntN(8)
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				if trial == 1 {
					require.NoError(t, os.Remove(path))
				}
				err = verifyInSteps(store, ignoreStep)
				require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
				require.ErrorContains(t, err, path)
				require.NoError(t, store.Close())
				require.NoError(t, os.WriteFile(path, original, 0o600))
			}
		}
	})
}

func TestVerifyReadsEarlierFormats(t *testing.T) {
	for _, version := range []string{"version1", "version2"} {
		store, readSize := openTestStore(t, NewEngine(Config{IsSynchronous: true}), copyFixture(t, version)), int64(0)
		require.NoError(t, verifyInSteps(store, func(progress VerifyProgress) { readSize += progress.ByteCount }))
		require.InEpsilon(t, store.Size(), readSize, 0.01)
	}
}

// A merge reads and replaces the segment at the cursor, and each checkpoint adds one.
func TestVerifyEndsBesideCheckpointsAndMerges(t *testing.T) {
	store, random := openTestStore(t, newSynchronousEngine(vfs.NewMem()), "/store"), rand.New(rand.NewPCG(1, 2))
	for range 8 {
		commitCells(t, store, nil, generateCells(random, 200))
	}
	idleStepCount, stepCount := 0, 0
	require.NoError(t, verifyInSteps(store, func(VerifyProgress) { idleStepCount++ }))
	require.NoError(t, verifyInSteps(store, func(VerifyProgress) {
		stepCount++
		require.LessOrEqual(t, stepCount, idleStepCount)
		if stepCount > 3 {
			commitCells(t, store, nil, generateCells(random, 200))
		}
	}))
	require.Greater(t, stepCount, 3)
}

func TestVerifyContinuesInAReopenedStore(t *testing.T) {
	engine, random := newSynchronousEngine(vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	store := openTestStore(t, engine, "/store")
	for range 2 {
		commitCells(t, store, nil, generateCells(random, 200))
	}
	var steps []VerifyProgress
	require.NoError(t, verifyInSteps(store, func(progress VerifyProgress) { steps = append(steps, progress) }))
	require.Greater(t, len(steps), 2)
	require.NoError(t, store.Close())
	store = openTestStore(t, engine, "/store")
	for index, expected := range steps[1:] {
		actual, err := store.Verify(steps[index].Next, 1)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
