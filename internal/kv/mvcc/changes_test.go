package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

func newChangeHarness(t *testing.T) *harness {
	config := storage.Config{FS: vfs.NewMem(), IsSynchronous: true, GetChangeTime: GetChangeTime}
	return newHarnessOnEngine(t, storage.NewEngine(config))
}

// readChanges seals untilTS, and reads its window. It interrupts the reader after every change.
func readChanges(h *harness, afterTS, untilTS ts) (changes []kv.Change) {
	h.evaluator.Seal(untilTS)
	h.apply()
	reader, err := h.state.NewChangeReader(ChangeWindow{Keys: testTable.Range(), AfterTS: afterTS, UntilTS: untilTS})
	require.NoError(h.t, err)
	defer reader.Close()
	for _, read := range []func(ChangeVisitor) (bool, error){reader.ReadStored, reader.ReadBuffered} {
		for isFinished := false; !isFinished; {
			isFinished, err = read(func(change *kv.Change) bool {
				clone := *change
				clone.Key, clone.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
				changes = append(changes, clone)
				return false
			})
			require.NoError(h.t, err)
		}
	}
	return changes
}

func sumChanges(changes []kv.Change, key []byte) (row kv.Row) {
	for _, change := range changes {
		switch {
		case !bytes.Equal(change.Key, key):
		case change.Kind == kv.ChangeDelta:
			row = counterRow(row.Counter + change.Amount)
		case change.Timestamp > row.CommitTS:
			row = valueRow(change.Timestamp, string(change.Value))
		}
	}
	return row
}

// The windows end below later commits, across checkpoints, leader changes, restarts and garbage collection.
func TestChangeWindowsAddUpToSnapshots(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := modelRun{harness: newChangeHarness(t), random: rand.New(rand.NewPCG(seed, 0)), clock: 1}
			for i := range 8 {
				run.keys = append(run.keys, append(makeKey(fmt.Sprint(i/2)), byte(i)))
			}
			slices.SortFunc(run.keys, bytes.Compare)
			var chain []kv.Change
			var chainTS ts
			continuedCount := 0
			for range 100 {
				for range 10 {
					run.takeStep()
				}
				untilTS := run.clock - min(run.clock-1, 4)
				if len(run.locked) > 0 {
					untilTS = min(untilTS, run.locked[0].StartTS-1)
				}
				if untilTS <= chainTS || untilTS < run.safePoint {
					continue
				}
				if chainTS < run.safePoint {
					chain, chainTS = nil, 0
				} else {
					continuedCount++
				}
				chain, chainTS = append(chain, readChanges(run.harness, chainTS, untilTS)...), untilTS
				base := readChanges(run.harness, 0, untilTS)
				for _, key := range run.keys {
					require.Equal(t, run.committed.read(key, untilTS), sumChanges(chain, key))
					require.Equal(t, run.committed.read(key, untilTS), sumChanges(base, key))
				}
			}
			require.Greater(t, continuedCount, 10)
		})
	}
}

func TestEachFenceIsInOneWindow(t *testing.T) {
	for name, between := range map[string]func(*harness){
		"buffered": func(*harness) {},
		"stored":   (*harness).checkpoint,
		"restarted": func(h *harness) {
			h.checkpoint()
			h.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newChangeHarness(t)
			writeFence := func(identifier string, startTS ts) {
				command := newCommand(kv.OpFence, makeKey(identifier), startTS)
				command.Value = []byte(identifier)
				require.Equal(t, kv.StatusFenced, h.evaluate(command).Status)
				between(h)
			}
			listFences := func(afterTS, untilTS ts) (identifiers []string) {
				for _, change := range readChanges(h, afterTS, untilTS) {
					require.Equal(t, kv.ChangeFence, change.Kind)
					identifiers = append(identifiers, string(change.Value))
				}
				between(h)
				return identifiers
			}
			writeFence("undated", 0)
			writeFence("later attempt", 150)
			require.Equal(t, []string{"undated"}, listFences(0, 100))
			writeFence("delayed attempt", 50)
			writeFence("abort", 0)
			require.ElementsMatch(t, []string{"later attempt", "delayed attempt", "abort"}, listFences(100, 200))
			require.Empty(t, listFences(200, 300))
		})
	}
}

func TestChangeReaderRefusesIncompleteWindows(t *testing.T) {
	h := newChangeHarness(t)
	h.evaluator.Seal(100)
	window := ChangeWindow{Keys: testTable.Range(), AfterTS: 10, UntilTS: 100}
	_, err := h.state.NewChangeReader(window)
	require.ErrorIs(t, err, ErrNotSealed)
	h.evaluator.SetSafePoint(11)
	h.apply()
	_, err = h.state.NewChangeReader(window)
	require.ErrorContains(t, err, "below the safe point")
}

func TestSealProposalIsRecognized(t *testing.T) {
	const sealTS = 1<<58 + 12345
	h := newHarness(t)
	h.evaluator.Seal(sealTS)
	require.True(t, IsSealProposal(EncodeProposal(nil, h.evaluator.TakeEntry())))
	h.evaluator.SetSafePoint(sealTS)
	require.False(t, IsSealProposal(EncodeProposal(nil, h.evaluator.TakeEntry())))
}
