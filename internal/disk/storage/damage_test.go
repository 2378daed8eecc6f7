package storage

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/durable"
)

// storeFiles maps the names in a store's directory to their contents.
type storeFiles map[string][]byte

func readStoreFiles(t *testing.T, disk vfs.FS, directory string) storeFiles {
	names, err := listDirectory(disk, directory)
	require.NoError(t, err)
	files := storeFiles{}
	for _, name := range names {
		files[name], err = durable.ReadFile(disk, disk.PathJoin(directory, name))
		require.NoError(t, err)
	}
	return files
}

func (f storeFiles) createDisk(t *testing.T) vfs.FS {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("/store", 0o700))
	for name, file := range f {
		require.NoError(t, durable.ReplaceFile(disk, "/store/"+name, file))
	}
	return disk
}

func (f storeFiles) chooseName(random *rand.Rand) string {
	return slices.Sorted(maps.Keys(f))[random.IntN(len(f))]
}

// generateStoreFiles writes a store whose keys depend on layoutSeed, and whose values
// consist of valueByte. Stores that differ only in valueByte have the same file names,
// sizes and block offsets, so only a checksum can tell their files apart.
func generateStoreFiles(t *testing.T, owner Owner, layoutSeed uint64, valueByte byte) (files storeFiles, expected contents) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(layoutSeed, 1))
	config, salts := newSmallConfig(disk, true), rand.New(rand.NewPCG(layoutSeed, uint64(owner.Shard)<<8|uint64(valueByte)))
	// A block of one cell is too small to compress, so its size does not depend on valueByte.
	config.GenerateSalt, config.tuning.blockSize = salts.Uint64, 1
	store, err := NewEngine(config).Open("/store", owner)
	require.NoError(t, err)
	for version := range 1 + random.Uint64N(5) {
		cells := generateRows(1+random.IntN(400), version)
		for index := range cells {
			cells[index].Value = []byte{valueByte}
		}
		expected = expected.applyCheckpoint([]byte{valueByte}, cells)
		commitCells(t, store, expected.state, cells)
	}
	require.NoError(t, store.Close())
	return readStoreFiles(t, disk, "/store"), expected
}

// damageTarget is a file to damage, a range of bytes in it, and where foreign bytes come from.
type damageTarget struct {
	random        *rand.Rand
	files, others storeFiles
	name          string
	start, end    int
}

var damageKinds = map[string]func(d damageTarget){
	"flipped bit":  func(d damageTarget) { d.files[d.name][d.start] ^= 1 << d.random.IntN(8) },
	"zeroed range": func(d damageTarget) { clear(d.files[d.name][d.start:d.end]) },
	"zeroed file":  func(d damageTarget) { clear(d.files[d.name]) },
	"truncation":   func(d damageTarget) { d.files[d.name] = d.files[d.name][:d.start] },
	"missing file": func(d damageTarget) { delete(d.files, d.name) },
	"swapped files": func(d damageTarget) {
		other := d.files.chooseName(d.random)
		d.files[d.name], d.files[other] = d.files[other], d.files[d.name]
	},
	"range from another offset": func(d damageTarget) {
		source := d.files[d.files.chooseName(d.random)]
		copy(d.files[d.name][d.start:d.end], source[d.random.IntN(len(source)):])
	},
	"range from another store": func(d damageTarget) { copy(d.files[d.name][d.start:d.end], d.others[d.name][d.start:]) },
	"file of another store":    func(d damageTarget) { d.files[d.name] = d.others[d.name] },
	"segments of another store": func(d damageTarget) {
		kept := d.files[manifestName]
		maps.Copy(d.files, d.others)
		d.files[manifestName] = kept
	},
}

// The other store has another owner, or is an earlier import for the same owner.
func TestDamagedStoreReturnsRightCellsOrErrCorrupt(t *testing.T) {
	for kind, damage := range damageKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			detectedCount := 0
			for seed := range uint64(40) {
				original, expected := generateStoreFiles(t, testOwner, seed, 0xaa)
				others, _ := generateStoreFiles(t, []Owner{testOwner, otherOwners["shard"]}[seed%2], seed, 0xbb)
				target := damageTarget{random: rand.New(rand.NewPCG(seed, 2)), files: maps.Clone(original), others: others}
				target.name = original.chooseName(target.random)
				file := bytes.Clone(original[target.name])
				require.Len(t, others[target.name], len(file))
				target.files[target.name], target.start = file, target.random.IntN(len(file))
				target.end = min(target.start+1<<target.random.IntN(14), len(file))
				damage(target)

				err := readDamagedStore(t, newSynchronousEngine(target.files.createDisk(t)), expected)
				if maps.EqualFunc(original, target.files, bytes.Equal) {
					require.NoError(t, err, "seed %d", seed)
					continue
				}
				require.ErrorIs(t, err, ErrCorrupt, "seed %d, file %s", seed, target.name)
				require.NotErrorIs(t, err, ErrUnreadable, "seed %d", seed)
				require.ErrorContains(t, err, "/store/", "seed %d", seed)
				detectedCount++
			}
			require.Greater(t, detectedCount, 10)
		})
	}
}

// Random ranges rarely cover exactly one unit with its checksum.
func TestWholeBlockOfAnotherStoreIsCorrupt(t *testing.T) {
	files, expected := generateStoreFiles(t, testOwner, 1, 0xaa)
	others, _ := generateStoreFiles(t, testOwner, 1, 0xbb)
	store := openTestStore(t, newSynchronousEngine(files.createDisk(t)), "/store")
	first := &store.(*runStore).view.runs[0].partitions[0]
	var page indexPage
	require.NoError(t, first.readIndexPage(&page))

	name := getSegmentName(first.segment.number)
	copy(files[name], others[name][:first.getBlockOffset(&page, 1)])
	require.ErrorIs(t, readDamagedStore(t, newSynchronousEngine(files.createDisk(t)), expected), ErrCorrupt)
}
