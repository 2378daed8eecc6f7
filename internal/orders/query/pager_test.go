package query

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// scanFixture serves sorted rows in scans of arbitrary length, each of which
// advances its clock.
type scanFixture struct {
	Coordinator
	Metadata
	loop.Runtime
	rows         []kv.Row
	drawLength   func(limit int) int
	now          time.Duration
	scanDuration time.Duration
	clockOffset  time.Duration
	heldAt       []time.Duration
}

const fixtureTS = keyspace.Timestamp(1)

func (f *scanFixture) newService() *Reader {
	slices.SortFunc(f.rows, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
	return &Reader{Config: Config{Runtime: f, Coordinator: f, Metadata: f}}
}

func (f *scanFixture) Now() time.Duration  { return f.now }
func (f *scanFixture) WallTime() time.Time { return fixtureTS.Time().Add(f.now + f.clockOffset) }

func (f *scanFixture) GetClusterID() meta.ClusterID         { return 1 }
func (f *scanFixture) GetFirstTaggedTS() keyspace.Timestamp { return 0 }

func (f *scanFixture) HoldSnapshot(keyspace.Timestamp, func(error)) {
	f.heldAt = append(f.heldAt, f.now)
}

func (f *scanFixture) Scan(request txn.ScanRequest, done func(txn.ReadResult)) {
	f.now += f.scanDuration
	result := txn.ReadResult{SnapshotTS: fixtureTS}
	length := f.drawLength(request.Limit)
	for _, row := range f.rows {
		if bytes.Compare(row.Key, request.Start) < 0 || bytes.Compare(row.Key, request.End) >= 0 {
			continue
		}
		if len(result.Rows) == length {
			result.Resume = row.Key
			break
		}
		result.Rows = append(result.Rows, row)
	}
	done(result)
}

func TestPagesListEachAccountOnceWhereverScansEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fixture := &scanFixture{
			scanDuration: rapid.SampledFrom([]time.Duration{0, maxScanDuration / 4}).Draw(t, "scan duration"),
			drawLength:   func(limit int) int { return rapid.IntRange(0, min(limit, 8)).Draw(t, "length") },
		}
		var a schema.Arena
		expected := map[string]int64{}
		for index := range rapid.IntRange(0, 20).Draw(t, "account count") {
			shopperID := fmt.Sprint("shopper-", index)
			expected[shopperID] = 100
			fixture.rows = append(fixture.rows,
				kv.Row{Key: a.BuildKey(schema.TableShopper, shopperID), Kind: kv.RowCounter},
				kv.Row{Key: a.BuildTaggedKey(schema.TableShopper, shopperID, schema.TagInitial), Kind: kv.RowValue, Value: wire.AppendUvarint(nil, 100)})
			if rapid.Bool().Draw(t, "is adjusted") {
				expected[shopperID] -= 7
				fixture.rows = append(fixture.rows, kv.Row{Key: a.BuildTaggedKey(schema.TableShopper, shopperID, schema.TagAdjusted), Kind: kv.RowCounter, Counter: -7})
			}
			if rapid.Bool().Draw(t, "has an order") {
				fixture.rows = append(fixture.rows,
					kv.Row{Key: a.BuildHoldKey(shopperID, "o"), Kind: kv.RowValue},
					kv.Row{Key: a.BuildPurchasedKey(shopperID, "", "i"), Kind: kv.RowCounter})
			}
		}
		service := fixture.newService()
		actual := map[string]int64{}
		request := &jorvikv1.ListAccountsRequest{PageSize: rapid.Int32Range(1, 7).Draw(t, "page size"), PartitionCount: rapid.Uint32Range(1, 3).Draw(t, "partition count")}
		for request.PartitionIndex < request.PartitionCount {
			service.ListAccounts(request, func(response *jorvikv1.ListAccountsResponse, err error) {
				require.NoError(t, err)
				require.LessOrEqual(t, len(response.Accounts), int(request.PageSize))
				for _, account := range response.Accounts {
					require.NotContains(t, actual, account.ShopperId)
					actual[account.ShopperId] = account.TotalFunded
				}
				if request.PageToken = response.NextPageToken; request.PageToken == "" {
					request.PartitionIndex++
				} else if fixture.scanDuration == 0 {
					require.Len(t, response.Accounts, int(request.PageSize))
				}
			})
		}
		require.Equal(t, expected, actual)
	})
}

func TestOldSnapshotsAreHeldAtALimitedRate(t *testing.T) {
	fixture := &scanFixture{scanDuration: time.Second, drawLength: func(limit int) int { return limit }}
	service := fixture.newService()
	for range 25 {
		service.ListCoupons(&jorvikv1.ListCouponsRequest{}, func(_ *jorvikv1.ListCouponsResponse, err error) { require.NoError(t, err) })
	}
	require.Equal(t, []time.Duration{time.Second, 11 * time.Second, 21 * time.Second}, fixture.heldAt)
}

// Timestamps lead a gateway's clock after a clock jump or a restore.
func TestSnapshotsAreHeldAtAnyClockOffset(t *testing.T) {
	const readDuration = 30 * time.Minute
	for _, offset := range []time.Duration{-time.Hour, -15 * time.Minute, -30 * time.Second, 0, time.Hour} {
		fixture := &scanFixture{scanDuration: time.Second, clockOffset: offset, drawLength: func(limit int) int { return limit }}
		service := fixture.newService()
		for fixture.now < readDuration {
			service.ListCoupons(&jorvikv1.ListCouponsRequest{}, func(_ *jorvikv1.ListCouponsResponse, err error) { require.NoError(t, err) })
		}
		var previous time.Duration
		for _, heldAt := range append(fixture.heldAt, readDuration) {
			require.LessOrEqual(t, heldAt-previous, holdInterval, "time without a hold at clock offset %v", offset)
			previous = heldAt
		}
	}
}

func TestPageTokenWithOversizedKeyIsInvalid(t *testing.T) {
	keys := newTableRange("items", schema.TableStock, schema.TableStock)
	key := schema.AppendKey(nil, schema.TableStock, strings.Repeat("x", kv.MaxKeySize-keyspace.PrefixSize))
	_, _, err := keys.decodePageToken(keys.encodePageToken(7, key), 0)
	require.NoError(t, err)
	_, _, err = keys.decodePageToken(keys.encodePageToken(7, append(key, 'x')), 0)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}

// FuzzPageToken also encodes its input as a key, because mutation cannot find a valid checksum.
func FuzzPageToken(f *testing.F) {
	keys := newTableRange("items", schema.TableStock, schema.TableStock)
	for _, key := range [][]byte{schema.AppendKey(nil, schema.TableStock, "i"), schema.AppendKey(nil, schema.TableOrder, "o"), schema.AppendKey(nil, schema.TableStock, strings.Repeat("x", kv.MaxKeySize))} {
		f.Add(keys.encodePageToken(7, key))
		f.Add(string(key))
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, token := range []string{text, keys.encodePageToken(7, []byte(text))} {
			snapshotTS, key, err := keys.decodePageToken(token, 0)
			if err != nil {
				require.Equal(t, codes.InvalidArgument, status.Code(err))
				continue
			}
			require.NotZero(t, snapshotTS)
			require.LessOrEqual(t, len(key), kv.MaxKeySize)
			require.Equal(t, schema.TableStock, keyspace.GetPosition(key).Table())
		}
	})
}
