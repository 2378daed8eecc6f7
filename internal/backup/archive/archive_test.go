package archive

import (
	"bytes"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var startTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func getTime(second int) time.Time { return startTime.Add(time.Duration(second) * time.Second) }

// getTimestamp maps second 0 to the AfterTS of a base.
func getTimestamp(second int) keyspace.Timestamp {
	if second == 0 {
		return 0
	}
	return keyspace.NewTimestamp(getTime(second)) + 5
}

func getWindow(after, until int) Window { return Window{getTimestamp(after), getTimestamp(until)} }

type testArchive struct {
	objectstore.Store
	t         *testing.T
	id        ID
	recipient string
	identity  string
}

func newArchive(t *testing.T, id ID) *testArchive {
	a := &testArchive{Store: objectstore.NewDirectory(vfs.NewMem(), "/backup"), t: t, id: id}
	require.NoError(t, Create(t.Context(), a, id, "cluster"))
	return a
}

// writeWindows takes pairs of seconds, and gives each window one object.
func (a *testArchive) writeWindows(seconds ...int) *testArchive {
	var recipient age.Recipient
	if a.recipient != "" {
		var err error
		recipient, err = ParseRecipient(a.recipient)
		require.NoError(a.t, err)
	}
	for ; len(seconds) > 0; seconds = seconds[2:] {
		window := getWindow(seconds[0], seconds[1])
		object := Object{Name: GetObjectName(window, 1), End: 1}
		buffer := Buffer{Records: []byte("records of " + a.id)}
		stored, err := buffer.Encode(&object, recipient)
		require.NoError(a.t, err)
		require.NoError(a.t, a.Put(a.t.Context(), object.Name, stored))
		manifest := Manifest{ID: a.id, Window: window, Recipient: a.recipient, Objects: []Object{object}}
		require.NoError(a.t, WriteManifest(a.t.Context(), a, &manifest))
	}
	return a
}

func (a *testArchive) read(name string) []byte {
	contents, err := a.Get(a.t.Context(), name)
	require.NoError(a.t, err)
	return contents[0]
}

// verify returns the windows of the snapshot's objects.
func (a *testArchive) verify(until time.Time) (windows []Window, err error) {
	plan, err := VerifySnapshot(a.t.Context(), a, until, 0, a.identity)
	if err != nil {
		return nil, err
	}
	for _, object := range plan.Unsorted {
		windows = append(windows, object.Window)
	}
	return windows, plan.VerifyObjects(a.t.Context(), a, a.identity, func(int) {})
}

func (a *testArchive) requireWindows(until time.Time, expected ...Window) {
	a.t.Helper()
	actual, err := a.verify(until)
	require.NoError(a.t, err)
	require.Equal(a.t, expected, actual)
}

func TestPlanCountsEachTimestampOnce(t *testing.T) {
	// A deposed coordinator of c7968569 has written the windows that end at 25 and at 35.
	a := newArchive(t, "a").writeWindows(0, 10, 10, 20, 20, 25, 20, 30, 20, 35, 30, 40, 0, 40, 40, 50)
	a.requireWindows(time.Time{}, getWindow(0, 40), getWindow(40, 50))
	a.requireWindows(getTime(50), getWindow(0, 40), getWindow(40, 50))
	lastOfMillisecond := keyspace.NewTimestamp(getTime(37)) + 1<<16 - 2
	a.requireWindows(getTime(37).Add(time.Microsecond),
		getWindow(0, 10), getWindow(10, 20), getWindow(20, 30), Window{getTimestamp(30), lastOfMillisecond})
	for _, outside := range []time.Time{getTime(10).Add(-time.Millisecond), getTime(50).Add(time.Millisecond), time.Unix(-1, 0)} {
		_, err := a.verify(outside)
		require.ErrorIs(t, err, ErrNotRecoverable)
		require.ErrorContains(t, err, "lasts from 2027-01-01T00:00:10Z until 2027-01-01T00:00:50Z")
	}
}

func TestTimesAroundAGapAreRecoverable(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 10, 10, 20, 0, 40)
	a.requireWindows(getTime(20), getWindow(0, 10), getWindow(10, 20))
	a.requireWindows(getTime(40), getWindow(0, 40))
	_, err := a.verify(getTime(30))
	require.ErrorIs(t, err, ErrNotRecoverable)
	require.ErrorContains(t, err, "nearest earlier time that is recoverable is 2027-01-01T00:00:20Z")
}

func TestEveryFaultyObjectIsNamed(t *testing.T) {
	seconds := []int{0, 10, 10, 20, 20, 30}
	foreign := newArchive(t, "b").writeWindows(seconds...)
	base, middle := getWindow(0, 10), getWindow(10, 20)
	for _, name := range []string{headerName, base.getManifestName(), middle.getManifestName(), GetObjectName(base, 1), GetObjectName(middle, 1)} {
		for fault, replace := range map[string]func(*testArchive) []byte{
			"missing":   func(*testArchive) []byte { return nil },
			"truncated": func(a *testArchive) []byte { return a.read(name)[:5] },
			"flipped":   func(a *testArchive) []byte { data := a.read(name); data[len(data)/2] ^= 1; return data },
			"foreign":   func(*testArchive) []byte { return foreign.read(name) },
			"misplaced": func(a *testArchive) []byte { return a.read(getWindow(20, 30).getManifestName()) },
		} {
			a, expected := newArchive(t, "a").writeWindows(seconds...), name
			if replacement := replace(a); replacement != nil {
				require.NoError(t, a.Put(t.Context(), name, replacement))
			} else if require.NoError(t, a.Delete(t.Context(), []string{name})); name == base.getManifestName() {
				expected = "no complete base"
			}
			_, err := a.verify(time.Time{})
			require.ErrorContains(t, err, expected, "%s %s", fault, name)
		}
	}
}

func TestEncryptedObjectsNeedTheIdentityOfEachRecipient(t *testing.T) {
	a := newArchive(t, "a")
	var identities [2]string
	for index, seconds := range [][]int{{0, 10}, {10, 20}} {
		identity, err := age.GenerateHybridIdentity()
		require.NoError(t, err)
		a.recipient, identities[index] = identity.Recipient().String(), identity.String()
		require.False(t, bytes.Contains(a.writeWindows(seconds...).read(GetObjectName(getWindow(seconds[0], seconds[1]), 1)), []byte("records")))
	}
	for _, identity := range []string{"", identities[0], identities[1]} {
		_, err := VerifySnapshot(t.Context(), a, time.Time{}, 0, identity)
		require.ErrorIs(t, err, ErrNoIdentity)
	}
	a.identity = "\ufeff# created: today\r\n" + identities[0] + "\r\n" + identities[1] + "\r\n"
	a.requireWindows(time.Time{}, getWindow(0, 10), getWindow(10, 20))

	_, err := ParseRecipient(identities[0])
	require.Error(t, err)
	require.NotContains(t, err.Error(), "SECRET")
	_, err = ParseRecipient("age1ql3z7hjy54pw3hyww5ayyfg7zqgvc7w3j2elw8zmrj2kg5sfn9aqmcac8p")
	require.NoError(t, err, "an X25519 key")
}

func TestCreateRefusesAStoreWithOtherObjects(t *testing.T) {
	store := objectstore.NewDirectory(vfs.NewMem(), "/backup")
	require.NoError(t, store.Put(t.Context(), "photos/cat", nil))
	require.ErrorContains(t, Create(t.Context(), store, "a", "cluster"), `it holds "photos"`)
	_, err := Prune(t.Context(), store, getTime(100))
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

func TestPruneKeepsEveryTimeFromItsArgumentOn(t *testing.T) {
	for before := 5; before <= 70; before += 5 {
		a := newArchive(t, "a").writeWindows(0, 10, 10, 20, 20, 30, 0, 30, 30, 40, 40, 50, 0, 50, 50, 60)
		pendingName := GetObjectName(getWindow(0, 60), 1)
		for _, name := range []string{pendingName, "data/notes"} {
			require.NoError(t, a.Put(t.Context(), name, nil))
		}
		result, err := Prune(t.Context(), a, getTime(before))
		require.NoError(t, err)
		keptSecond := min(max((before-11)/20*20+10, 10), 50)
		require.Equal(t, getTime(keptSecond), result.RecoverableFrom)
		require.Equal(t, (keptSecond-10)/20*6, result.DeletedObjectCount)
		for second := 10; second <= 60; second++ {
			_, err := a.verify(getTime(second))
			require.Equal(t, second >= keptSecond, err == nil, "second %d after a prune before %d: %v", second, before, err)
		}
		_, err = a.Get(t.Context(), pendingName, "data/notes")
		require.NoError(t, err)
	}
}

func TestPruneDeletesNothingIfTheRemainingBaseIsIncomplete(t *testing.T) {
	a := newArchive(t, "a").writeWindows(0, 10, 10, 20, 0, 20)
	name := GetObjectName(getWindow(0, 20), 1)
	require.NoError(t, a.Delete(t.Context(), []string{name}))
	_, err := Prune(t.Context(), a, getTime(30))
	require.ErrorContains(t, err, name)
	a.requireWindows(getTime(15), getWindow(0, 10), Window{getTimestamp(10), keyspace.NewTimestamp(getTime(15)) + 1<<16 - 2})
}

func TestPartitionFollowsShardsAndSizes(t *testing.T) {
	newObject := func(start, end keyspace.Position, size int64) PlannedObject {
		return PlannedObject{Object: Object{Start: start, End: end, RecordBytes: size}}
	}
	plan := Plan{Unsorted: []PlannedObject{newObject(0, 100, 1), newObject(50, 100, 1000)}}
	for start := keyspace.Position(0); start < 100; start += 10 {
		plan.Sorted = append(plan.Sorted, newObject(start, start+11, 10))
	}
	require.Equal(t,
		[]keyspace.Range{{Start: 0, End: 20}, {Start: 20, End: 40}, {Start: 40, End: 50}, {Start: 50, End: 200}, {Start: 200, End: 300}},
		plan.Partition([]keyspace.Range{{Start: 0, End: 200}, {Start: 200, End: 300}}, 20))
}
