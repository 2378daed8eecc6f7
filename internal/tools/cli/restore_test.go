package cli_test

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/tools/backupfile"
)

// writeCouponBackup writes a file with valid checksums and one coupon per value.
func writeCouponBackup(t *testing.T, snapshotTime time.Time, values ...[]byte) (path string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "coupons.backup"))
	require.NoError(t, err)
	defer file.Close()
	snapshotTS := uint64(keyspace.NewTimestamp(snapshotTime))
	_, err = backupfile.Write(file, snapshotTS, func(yield func([]byte, error) bool) {
		for index, value := range values {
			code := string(rune('A' + index))
			key := append(keyspace.AppendPrefix(nil, schema.TableCoupon, code), code...)
			row := slices.Concat(wire.AppendBytes([]byte{1, byte(kv.RowValue)}, key), wire.AppendUint64(nil, snapshotTS), value)
			checksum := crc32.Update(uint32(snapshotTS^snapshotTS>>32), crc32.MakeTable(crc32.Castagnoli), row)
			if !yield(binary.LittleEndian.AppendUint32(row, checksum), nil) {
				return
			}
		}
	})
	require.NoError(t, err)
	return file.Name()
}

func TestDryRunRefusesWhatRestoreRefuses(t *testing.T) {
	s := newShell(t)
	s.importCatalog() // A restore that reached this cluster would get another error.
	assert.Contains(t, s.run(0, "restore --dry-run", writeCouponBackup(t, time.Now(), nil, []byte("order-1"))).stdout, "verified 2 rows")
	for expected, path := range map[string]string{
		"row 1: the row's value has 70000 bytes": writeCouponBackup(t, time.Now(), nil, make([]byte, 70_000)),
		"more than a year ahead":                 writeCouponBackup(t, time.Now().AddDate(2, 0, 0), nil),
		"snapshot_ts 0":                          writeCouponBackup(t, time.UnixMilli(0)),
	} {
		dryRun := s.run(1, "restore --dry-run", path)
		assert.Contains(t, dryRun.stderr, expected)
		assert.Equal(t, dryRun, s.run(1, "restore", path))
	}
}
