package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

func exportSegments(t testing.TB, store Store, progress []byte) ([]byte, error) {
	reader, err := store.ExportSegments(progress)
	require.NoError(t, err)
	stream, err := io.ReadAll(reader)
	require.NoError(t, reader.Close())
	return stream, err
}

// Each attempt ends after a fraction of the store, while the sender writes checkpoints and merges.
func TestInterruptedSegmentExportConverges(t *testing.T) {
	const attemptSize = 60_000
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 2))
	engine := newSynchronousEngine(disk)
	sender, expected := openTestStore(t, engine, "/sender"), contents{cells: generateOrders(15_000, formatFewLayouts)}
	commitCells(t, sender, nil, expected.cells)
	importer, err := engine.Import("/receiver", testOwner)
	require.NoError(t, err)
	for attempt := 0; ; attempt++ {
		require.Less(t, attempt, 30)
		cells := generateCells(random, 10)
		expected = expected.applyCheckpoint([]byte{byte(attempt)}, cells)
		commitCells(t, sender, expected.state, cells)
		stream, err := exportSegments(t, sender, importer.Restart())
		require.NoError(t, err)
		_, err = importer.Write(stream[:min(len(stream), attemptSize)])
		require.NoError(t, err)
		if len(stream) <= attemptSize {
			require.Greater(t, attempt, 5)
			break
		}
	}
	require.NoError(t, importer.Commit())
	names, err := listDirectory(disk, "/sender")
	require.NoError(t, err)
	requireNames(t, disk, "/receiver", names...)
	requireContents(t, disk, openTestStore(t, engine, "/receiver"), expected)
}

// The other sender's files have the same names.
func TestImportRestartsWithAnotherSender(t *testing.T) {
	runOnEngines(t, func(t *testing.T, newEngine engineFactory) {
		engine, random := newEngine(vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
		first, second := openTestStore(t, engine, "/first"), openTestStore(t, engine, "/second")
		expected := contents{[]byte("second"), generateCells(random, 1000)}
		commitCells(t, first, []byte("first"), generateCells(random, 1000))
		commitCells(t, second, expected.state, expected.cells)
		for _, sendsCells := range []bool{false, true} {
			importer, err := engine.Import("/receiver", testOwner)
			require.NoError(t, err)
			stream, err := exportSegments(t, first, nil)
			require.NoError(t, err)
			_, err = importer.Write(stream[:len(stream)-1])
			require.NoError(t, err)
			stream, err = exportSegments(t, second, importer.Restart())
			require.NoError(t, err)
			if sendsCells {
				stream = exportStore(t, second)
			}
			_, err = importer.Write(stream)
			require.NoError(t, err)
			require.NoError(t, importer.Commit())
			actual, err := readDirectory(engine, "/receiver")
			require.NoError(t, err)
			require.True(t, expected.isEqual(actual))
		}
	})
}

func TestSegmentExportOfEarlierFormats(t *testing.T) {
	for _, version := range []string{"version1", "version2"} {
		stream, err := exportSegments(t, openTestStore(t, NewEngine(Config{IsSynchronous: true}), copyFixture(t, version)), nil)
		require.NoError(t, err)
		engine := newSynchronousEngine(vfs.NewMem())
		require.NoError(t, importStream(engine, "/store", stream, 100))
		actual, err := readDirectory(engine, "/store")
		require.NoError(t, err)
		require.True(t, getFixtureContents().isEqual(actual))
	}
}

func TestSegmentExportSpreadsNoDamage(t *testing.T) {
	disk := vfs.NewMem()
	engine := newSynchronousEngine(disk)
	createTestStore(t, engine, 2, 200)
	path := "/store/" + getSegmentName(1)
	intact, err := durable.ReadFile(disk, path)
	require.NoError(t, err)
	store := openTestStore(t, engine, "/store")
	runs := store.(*runStore).view.runs
	records := manifest{&testOwner, nil, getRunRecords(runs)}
	damaged := bytes.Clone(intact)
	damaged[10]++
	for _, frames := range [][][]byte{
		{append([]byte{frameManifest}, encodeManifest(records)...), append([]byte{frameSegment, 1}, damaged...)},
		{append([]byte{frameManifest}, encodeManifest(records)...), append([]byte{frameSegment, 1}, intact...), {frameEnd}},
	} {
		require.ErrorIs(t, importStream(engine, "/receiver", encodeFrames(frames...), 1000), ErrCorrupt)
	}
	requireNames(t, disk, "/", "store")

	require.NoError(t, store.Close())
	require.NoError(t, durable.ReplaceFile(disk, path, damaged))
	_, err = exportSegments(t, openTestStore(t, engine, "/store"), nil)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, path)
}

func TestPowerLossAtEveryWriteOfASegmentImport(t *testing.T) {
	sender, expected := openTestStore(t, newSynchronousEngine(vfs.NewMem()), "/store"), contents{[]byte("state"), generateOrders(2000, formatFewLayouts)}
	commitCells(t, sender, expected.state, expected.cells)
	stream, err := exportSegments(t, sender, nil)
	require.NoError(t, err)
	checker := &crashChecker{t: t, disk: vfs.NewCrashableMem(), newEngine: newSynchronousEngine, random: rand.New(rand.NewPCG(1, 1)), allowed: map[string][]contents{}}
	engine := newSynchronousEngine(errorfs.Wrap(checker.disk, errorfs.InjectorFunc(checker.interceptOperation)))
	checker.allowOutcomes("/store", contents{}, expected)
	require.NoError(t, importStream(engine, "/store", stream, 5000))
	checker.allowOutcomes("/store", expected)
	requireRecovery(t, newSynchronousEngine(checker.disk.CrashClone(vfs.CrashCloneCfg{})), expected)
}

func encodeFrames(payloads ...[]byte) (stream []byte) {
	var encoder frameEncoder
	for _, payload := range payloads {
		stream = append(stream, encoder.finishFrame(append(make([]byte, frameHeaderSize), payload...))...)
	}
	return stream
}

// FuzzSegmentStream requires that whatever an import accepts is readable or corrupt.
func FuzzSegmentStream(f *testing.F) {
	disk := vfs.NewMem()
	createTestStore(f, newSynchronousEngine(disk), 1, 3)
	encoded, err := durable.ReadFile(disk, "/store/"+manifestName)
	require.NoError(f, err)
	file, err := durable.ReadFile(disk, "/store/"+getSegmentName(1))
	require.NoError(f, err)
	f.Add(encoded[:len(encoded)-checksumSize], append([]byte{frameSegment, 1}, file[:9]...), append([]byte{frameSegment, 1}, file[9:]...))
	f.Fuzz(func(t *testing.T, encoded, first, second []byte) {
		_, _ = decodeProgress(first) // Any result is valid.
		stream := encodeFrames(slices.Concat([]byte{frameManifest}, appendChecksum(bytes.Clone(encoded), 0, 0)), first, second, []byte{frameEnd})
		engine := newSynchronousEngine(vfs.NewMem())
		if importStream(engine, "/store", stream, 50) != nil {
			return
		}
		if _, err := readDirectory(engine, "/store"); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
