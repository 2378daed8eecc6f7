package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func TestRepeatedRestoreContinuesOnlyItsOwnSourceAndTime(t *testing.T) {
	claimedTime := time.Date(2027, 1, 10, 9, 30, 0, 0, time.UTC)
	claimedTS, otherTime := keyspace.NewTimestamp(claimedTime)+7, claimedTime.Add(time.Millisecond)
	latest, explicit := Claim{claimedTS, "a", "", true}, Claim{claimedTS, "a", "", false}
	for name, test := range map[string]struct {
		claim         Claim
		until         time.Time
		snapshotTS    keyspace.Timestamp
		expectedError string
	}{
		"latest again":            {claim: latest},
		"latest by its time":      {claim: latest, until: claimedTime},
		"explicit again":          {claim: explicit, until: claimedTime},
		"poll":                    {claim: explicit, until: claimedTime, snapshotTS: claimedTS},
		"latest after explicit":   {claim: explicit, expectedError: "--until 2027-01-10T09:30:00Z"},
		"another time":            {claim: latest, until: otherTime, expectedError: "has rows of 2027-01-10T09:30:00Z"},
		"another snapshot":        {claim: latest, snapshotTS: claimedTS + 1, expectedError: "has rows of 2027-01-10T09:30:00Z"},
		"another archive":         {claim: Claim{claimedTS, "b", "", true}, expectedError: "has rows of the continuous backup with the ID b"},
		"file":                    {claim: Claim{SnapshotTS: claimedTS}, expectedError: "has rows of the backup file"},
		"poll after a file":       {claim: Claim{SnapshotTS: claimedTS}, snapshotTS: claimedTS, expectedError: "has rows of the backup file"},
		"snapshot not at request": {until: otherTime, snapshotTS: claimedTS, expectedError: "is not at until"},
	} {
		actual, err := test.claim.SelectSnapshot("a", test.until, test.snapshotTS)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, claimedTS, actual, name)
	}
}

// markerStore is a Coordinator with a marker, and perhaps the fence at archiveIDKey.
type markerStore struct {
	Coordinator
	marker, archiveID []byte
}

func (s markerStore) Inspect(key []byte, done func(txn.Result)) {
	switch {
	case string(key) == string(schema.RestoreMarkerKey):
		done(txn.Result{Status: kv.StatusExists, Value: s.marker})
	case s.archiveID != nil:
		done(txn.Result{Status: kv.StatusFenced, Value: s.archiveID})
	default:
		done(txn.Result{Status: kv.StatusNotFound})
	}
}

func TestClaimsOfEveryReleaseAreRead(t *testing.T) {
	releasedMarker := wire.AppendUint64(nil, uint64(5))
	for _, test := range []struct {
		store    markerStore
		expected Claim
	}{
		{markerStore{marker: releasedMarker}, Claim{SnapshotTS: 5}},
		{markerStore{marker: releasedMarker, archiveID: []byte("a")}, Claim{5, "a", "", false}},
		{markerStore{marker: Claim{SnapshotTS: 5}.encode()}, Claim{SnapshotTS: 5}},
		{markerStore{marker: Claim{5, "a", "", true}.encode()}, Claim{5, "a", "", true}},
	} {
		var actual Claim
		(&Restorer{Tracker: &Tracker{Coordinator: test.store}}).GetClaim(func(claim Claim, err error) {
			require.NoError(t, err)
			actual = claim
		})
		require.Equal(t, test.expected, actual)
	}
}
