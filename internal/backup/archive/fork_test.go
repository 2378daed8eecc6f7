package archive

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

// listSeconds returns the pairs of writeWindows for adjoining windows with the given ends.
func listSeconds(start int, ends ...int) (seconds []int) {
	for _, end := range ends {
		seconds, start = append(seconds, start, end), end
	}
	return seconds
}

func listWindowsOf(seconds []int) (windows []Window) {
	for pair := range slices.Chunk(seconds, 2) {
		windows = append(windows, getWindow(pair[0], pair[1]))
	}
	return windows
}

// requireManifests requires that until restores from the manifests of seconds.
func (a *testArchive) requireManifests(until time.Time, seconds []int) {
	a.t.Helper()
	plan, err := VerifySnapshot(a.t.Context(), a, until, 0, "")
	require.NoError(a.t, err)
	require.NoError(a.t, plan.VerifyObjects(a.t.Context(), a, "", func(int) {}))
	var actual []Window
	for _, object := range plan.Unsorted {
		window, _ := parseWindow(dataDirectory, object.Name)
		actual = append(actual, window)
	}
	require.Equal(a.t, listWindowsOf(seconds), actual)
}

func (a *testArchive) requireFork(until time.Time, names ...Window) {
	a.t.Helper()
	_, err := a.verify(until)
	require.ErrorIs(a.t, err, ErrForked)
	require.ErrorIs(a.t, err, ErrNotRecoverable)
	for _, window := range names {
		require.ErrorContains(a.t, err, window.getManifestName())
	}
}

// The archives of this file are those that release c7968569 could write.
func TestOldDisksDoNotReplaceTheOriginal(t *testing.T) {
	original := listSeconds(0, 10, 13, 16, 19, 22)
	a := newArchive(t, "a").writeWindows(original...).writeWindows(listSeconds(13, 40, 43, 46)...).writeWindows(0, 43)
	a.requireManifests(getTime(22), original)
	a.requireFork(time.Time{}, getWindow(13, 16), getWindow(13, 40))
	a.requireFork(getTime(30))
	a.requireManifests(getTime(46), listSeconds(0, 43, 46)) // Only the old disks have that time, and a base of their own.
	_, err := Prune(t.Context(), a, getTime(50))
	require.ErrorIs(t, err, ErrForked)

	returned := listSeconds(22, 60, 63)
	a.writeWindows(returned...)
	a.requireManifests(time.Time{}, slices.Concat(original, returned))
	a.requireManifests(getTime(43), slices.Concat(original, returned[:2]))
}

func TestBaseOfACopyIsNeitherRestoredNorKept(t *testing.T) {
	original := listSeconds(0, 10, 13, 16, 19, 22, 25, 28)
	a := newArchive(t, "a").writeWindows(original...).writeWindows(listSeconds(0, 17, 20, 23)...)
	result, err := Prune(t.Context(), a, getTime(30))
	require.NoError(t, err)
	require.Zero(t, result.DeletedObjectCount)
	a.requireManifests(time.Time{}, original)
	a.requireManifests(getTime(17), original[:8])

	a.writeWindows(0, 28, 28, 31)
	_, err = Prune(t.Context(), a, getTime(30))
	require.NoError(t, err)
	a.requireManifests(time.Time{}, listSeconds(0, 28, 31))
}

func TestForkWithoutAnEvidentOriginalIsRefused(t *testing.T) {
	for name, rival := range map[string][]int{
		"both start at once":             listSeconds(13, 17, 20),
		"the copy outlasts the original": listSeconds(0, 17, 20, 23, 26, 29),
	} {
		t.Run(name, func(t *testing.T) {
			a := newArchive(t, "a").writeWindows(listSeconds(0, 10, 13, 16, 19, 22, 25)...).writeWindows(rival...)
			a.requireManifests(getTime(12), listSeconds(0, 10, 13))
			for _, until := range []time.Time{getTime(19), getTime(25), {}} {
				a.requireFork(until)
			}
		})
	}
}

// The earlier prune has kept the copy's base, and deleted the original's.
func TestWindowsAreNotJoinedToAForeignBase(t *testing.T) {
	for _, copied := range [][]int{{0, 17}, listSeconds(0, 17, 20, 23)} {
		a := newArchive(t, "a").writeWindows(listSeconds(16, 19, 22, 25, 28)...).writeWindows(copied...)
		for _, until := range []time.Time{getTime(18), getTime(28), {}} {
			_, err := a.verify(until)
			require.ErrorIs(t, err, ErrNotRecoverable)
		}
	}
}

// The leader has failed after it began the base at 16, and the earlier prune has kept that one.
func TestBaseOfADeposedLeaderIsContinued(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 16, 13, 20, 0, 20, 20, 23)
	a.requireWindows(getTime(18), getWindow(0, 16), Window{getTimestamp(16), GetLastOfMillisecond(getTime(18), 0)})
}

func TestOrphanKeepsTheTimesThatItHasRestored(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 10, 10, 13).writeWindows(listSeconds(10, 30, 33)...)
	a.requireWindows(getTime(13), getWindow(0, 10), getWindow(10, 13))
	a.requireManifests(time.Time{}, listSeconds(0, 10, 30, 33))
}

func TestPathIgnoresLaterManifests(t *testing.T) {
	a := newArchive(t, "a").writeWindows(listSeconds(0, 10, 13, 16, 19)...)
	expected, err := VerifySnapshot(t.Context(), a, time.Time{}, 0, "")
	require.NoError(t, err)
	a.writeWindows(10, 12, 12, 30, 0, 17)
	actual, err := ReadPlan(t.Context(), a, a.id, expected.Path)
	require.NoError(t, err)
	require.Equal(t, expected.Unsorted, actual.Unsorted)
}

func (a *testArchive) flipBit(name string) {
	data := a.read(name)
	data[len(data)/2] ^= 1
	require.NoError(a.t, a.Put(a.t.Context(), name, data))
}

func TestDamagedBaseIsAvoidedAndNeverTheLastOne(t *testing.T) {
	base, seconds := getWindow(0, 16), listSeconds(0, 10, 13, 16, 19)
	for _, name := range []string{base.getManifestName(), GetObjectName(base, 1)} {
		a := newArchive(t, "a").writeWindows(seconds...).writeWindows(0, 16)
		a.flipBit(name)
		_, err := Prune(t.Context(), a, getTime(30))
		require.ErrorContains(t, err, name)
		a.requireManifests(time.Time{}, seconds)
	}
}

func TestLatestTimeSkipsOnlyAChainThatAwaitsItsBase(t *testing.T) {
	for _, awaitsBase := range []bool{true, false} {
		a := newArchive(t, "a").writeWindows(0, 10, 10, 13)
		require.NoError(t, WriteManifest(t.Context(), a, &Manifest{ID: a.id, Window: getWindow(20, 23), AwaitsBase: awaitsBase}))
		if _, err := a.verify(time.Time{}); !awaitsBase {
			require.ErrorContains(t, err, getWindow(13, 20).getManifestName())
			continue
		}
		a.requireManifests(time.Time{}, listSeconds(0, 10, 13))
		_, err := a.verify(getTime(23))
		require.ErrorIs(t, err, ErrNotRecoverable)
	}
}

func TestCreateIgnoresTheFileOfAnInterruptedHeader(t *testing.T) {
	store := objectstore.NewDirectory(vfs.NewMem(), "/backup")
	for _, name := range []string{"header.tmp", "header.RANDOM.tmp"} {
		require.NoError(t, store.Put(t.Context(), name, nil))
	}
	require.NoError(t, Create(t.Context(), store, "a", "cluster"))
}

func TestClaimsContinueInTheNextDirectory(t *testing.T) {
	a, first := newArchive(t, "a"), Claim{Position: claimsPerDirectory - 2}
	last := first
	for second := 1; second <= 3; second++ {
		rival := last.GetSuccessor(getWindow(0, second), 2)
		last = last.GetSuccessor(getWindow(0, second), 1)
		require.NoError(t, AcquireClaims(t.Context(), a, []Claim{last}))
		require.ErrorIs(t, AcquireClaims(t.Context(), a, []Claim{rival}), ErrOtherWriter)
		require.NoError(t, CheckEnd(t.Context(), a, last))
		end, err := ReadEnd(t.Context(), a, first)
		require.NoError(t, err)
		require.Equal(t, Claim{Position: last.Position, UntilTS: last.UntilTS}, end)
	}
	_, err := Prune(t.Context(), a.writeWindows(0, 3), getTime(4))
	require.NoError(t, err)
	directories, err := listClaimDirectories(t.Context(), a, Claim{})
	require.NoError(t, err)
	require.Equal(t, []string{last.getDirectory()}, directories)
	require.ErrorIs(t, CheckEnd(t.Context(), a, first), ErrOtherWriter)
}

func TestLateHeaderOfAnotherClusterReplacesNoArchive(t *testing.T) {
	for seed := range uint64(200) {
		m := &model{random: rand.New(rand.NewPCG(seed, 0)), objects: map[string][]byte{}}
		var createdIDs []ID
		for _, id := range []ID{"a", "b"} {
			m.startProcess(func(p *modelProcess) {
				if Create(t.Context(), p, id, "cluster-"+string(id)) == nil {
					createdIDs = append(createdIDs, id)
				}
			})
		}
		for range 100 {
			m.processes[m.random.IntN(2)].resume()
		}
		for _, applyWrite := range m.lateWrites {
			applyWrite()
		}
		for _, id := range createdIDs {
			require.NoError(t, CheckID(t.Context(), &modelProcess{model: m}, id), "seed %d", seed)
		}
	}
}

func TestPruneDeletesNothingIfTheLatestTimeLacksAManifest(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 10, 10, 13, 0, 20, 20, 23, 26, 29)
	_, err := Prune(t.Context(), a, getTime(30))
	require.ErrorContains(t, err, getWindow(23, 26).getManifestName())
	a.requireManifests(getTime(13), listSeconds(0, 10, 13))
}
