package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// crashChecker cuts the power before every write to a file system, and checks
// that each store recovers to one of its allowed outcomes.
type crashChecker struct {
	t         *testing.T
	disk      *vfs.MemFS
	newEngine engineFactory

	mutex      sync.Mutex
	random     *rand.Rand
	allowed    map[string][]contents
	crashCount int
}

// linkGuard holds the checker's mutex during Link. vfs.MemFS.Link read-locks its
// clone lock twice, and deadlocks with a CrashClone that starts in between.
type linkGuard struct {
	vfs.FS
	mutex *sync.Mutex
}

func (g linkGuard) Link(oldPath, newPath string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.FS.Link(oldPath, newPath)
}

func (c *crashChecker) allowOutcomes(directory string, outcomes ...contents) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.allowed[directory] = outcomes
	c.checkCrash()
}

func (c *crashChecker) interceptOperation(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.checkCrash()
	}
	return nil
}

func (c *crashChecker) checkCrash() {
	c.crashCount++
	disk := c.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
	// What a recovery has returned must survive a second power loss.
	allowed := maps.Clone(c.allowed)
	for range 2 {
		engine := c.newEngine(disk)
		for directory, outcomes := range allowed {
			actual, err := readDirectory(engine, directory)
			if err != nil || !slices.ContainsFunc(outcomes, actual.isEqual) {
				c.t.Errorf("crash %d: %s has state %q and %d cells, which is not an allowed outcome: %v",
					c.crashCount, directory, actual.state, len(actual.cells), err)
			}
			allowed[directory] = []contents{actual}
		}
		if err := engine.Close(); err != nil {
			c.t.Error(err)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
	}
}

func readDirectory(engine Engine, directory string) (contents, error) {
	store, err := engine.Open(directory, testOwner)
	if err != nil {
		return contents{}, err
	}
	actual, err := loadContents(store)
	return actual, errors.Join(err, store.Close())
}

func TestPowerLossAtEveryWrite(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		for seed := range uint64(2) {
			checker := &crashChecker{
				t: t, disk: vfs.NewCrashableMem(), newEngine: newEngine,
				random: rand.New(rand.NewPCG(seed, 1)), allowed: map[string][]contents{},
			}
			guardedDisk := linkGuard{FS: checker.disk, mutex: &checker.mutex}
			engine := newEngine(errorfs.Wrap(guardedDisk, errorfs.InjectorFunc(checker.interceptOperation)))
			runModelTest(t, engine, seed, 30, checker.allowOutcomes)
			require.Greater(t, checker.crashCount, 100)
		}
	})
}

// faultInjector fails the operation with a given ordinal number.
type faultInjector struct {
	mutex     sync.Mutex
	countdown int
}

func (f *faultInjector) MaybeError(errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.countdown--; f.countdown == 0 {
		return errorfs.ErrInjected
	}
	return nil
}

func (f *faultInjector) String() string { return "faultInjector" }

// commitUntilError commits checkpoints, and returns the outcomes that the results allow.
func commitUntilError(engine Engine, random *rand.Rand) (outcomes []contents, err error) {
	var expected contents
	store, err := engine.Open("/store", testOwner)
	if err != nil {
		return []contents{expected}, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for step := range 7 {
		state, cells := fmt.Append(nil, step), generateCells(random, 20)
		next := expected.applyCheckpoint(state, cells)
		view, err := store.Commit(newCheckpoint(state, cells))
		if err != nil {
			return []contents{expected, next}, err
		}
		view.Release()
		expected = next
	}
	return []contents{expected}, nil
}

func TestIOErrorAtEveryOperationLosesNothing(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		for ordinal, wasInjected := 1, true; wasInjected; ordinal++ {
			disk, injector := vfs.NewCrashableMem(), &faultInjector{countdown: ordinal}
			engine := newEngine(errorfs.Wrap(disk, injector))
			outcomes, err := commitUntilError(engine, rand.New(rand.NewPCG(1, 2)))
			require.NoError(t, engine.Close())
			require.NotErrorIs(t, err, ErrCorrupt, "operation %d", ordinal)
			wasInjected = injector.countdown <= 0
			require.True(t, wasInjected || err == nil)

			// What a restart without a power loss has returned must survive one.
			requireRecovery(t, newEngine(disk.CrashClone(vfs.CrashCloneCfg{})), outcomes...)
			recovered := requireRecovery(t, newEngine(disk), outcomes...)
			requireRecovery(t, newEngine(disk.CrashClone(vfs.CrashCloneCfg{})), recovered)
		}
	})
}

func requireRecovery(t *testing.T, engine Engine, outcomes ...contents) contents {
	t.Helper()
	actual, err := readDirectory(engine, "/store")
	require.NoError(t, errors.Join(err, engine.Close()))
	require.True(t, slices.ContainsFunc(outcomes, actual.isEqual), "state %q is not an allowed outcome", actual.state)
	return actual
}

// A replica opens the directory again after a failed split or import, in the same engine,
// and then relies on it. A later Commit must survive a power loss.
func TestCommitSurvivesPowerLossAfterFailedCreation(t *testing.T) {
	const directory = "/stores/new"
	for name, create := range map[string]func(engine Engine, source Store) error{
		"clone": func(_ Engine, source Store) error {
			return source.Clone(directory, testOwner, allPositions, []byte("cloned"))
		},
		"import": func(engine Engine, source Store) error {
			export, err := source.Export()
			if err != nil {
				return err
			}
			stream, err := io.ReadAll(export)
			return errors.Join(err, export.Close(), importStream(engine, directory, stream, 1000))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for ordinal, wasInjected := 1, true; wasInjected; ordinal++ {
				disk, injector := vfs.NewCrashableMem(), &faultInjector{}
				engine, random := newSynchronousEngine(errorfs.Wrap(disk, injector)), rand.New(rand.NewPCG(1, 2))
				source := openTestStore(t, engine, "/stores/source")
				commitCells(t, source, []byte("source"), generateCells(random, 20))

				injector.countdown = ordinal
				createErr := create(engine, source)
				wasInjected, injector.countdown = injector.countdown <= 0, 0

				names, err := listDirectory(disk, "/stores")
				require.NoError(t, err)
				require.NotContains(t, strings.Join(names, " "), temporarySuffix, "operation %d failed with %v", ordinal, createErr)

				store := openTestStore(t, engine, directory)
				commitCells(t, store, []byte("committed"), generateCells(random, 20))
				expected, err := loadContents(store)
				require.NoError(t, err)
				actual, err := readDirectory(newSynchronousEngine(disk.CrashClone(vfs.CrashCloneCfg{})), directory)
				require.NoError(t, err)
				require.True(t, expected.isEqual(actual), "operation %d failed with %v: state %q and %d cells survive, expected %q and %d",
					ordinal, createErr, actual.state, len(actual.cells), expected.state, len(expected.cells))
			}
		})
	}
}

// A caller that repeats a failed removal relies on its success.
func TestRepeatedRemovalSurvivesPowerLoss(t *testing.T) {
	for name, remove := range map[string]func(Engine, string) error{"destroy": Engine.Destroy, "retire": Engine.Retire} {
		t.Run(name, func(t *testing.T) {
			for ordinal, wasInjected := 1, true; wasInjected; ordinal++ {
				disk, injector := vfs.NewCrashableMem(), &faultInjector{}
				engine := newSynchronousEngine(errorfs.Wrap(disk, injector))
				createTestStore(t, engine, 1, 20)
				injector.countdown = ordinal
				err := remove(engine, "/store")
				wasInjected, injector.countdown = injector.countdown <= 0, 0
				if err != nil {
					require.NoError(t, remove(engine, "/store"))
				}
				requireRecovery(t, newSynchronousEngine(disk.CrashClone(vfs.CrashCloneCfg{})), contents{})
			}
		})
	}
}
