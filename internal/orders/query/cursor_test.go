package query

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
)

type upgradedFixture struct {
	scanFixture
	firstTaggedTS keyspace.Timestamp
}

func (f *upgradedFixture) GetFirstTaggedTS() keyspace.Timestamp { return f.firstTaggedTS }

// An oracle below cluster version 3 issued any counter.
func TestCursorFromBeforeTheUpgradeHasNoTag(t *testing.T) {
	cursor := keyspace.Timestamp(7 << keyspace.LogicalBits).WithTag(500)
	ownID := meta.ClusterID(1).String()
	for firstTaggedTS, isRefused := range map[keyspace.Timestamp]bool{0: false, cursor: true, cursor + 1: false} {
		service := Reader{Config: Config{Metadata: &upgradedFixture{firstTaggedTS: firstTaggedTS}}}
		require.Equal(t, isRefused, service.CheckCursorOrigin(cursor, ownID) != nil, firstTaggedTS)
	}
	// A counter from before the upgrade may equal the cluster's tag by chance.
	service := Reader{Config: Config{Metadata: &upgradedFixture{firstTaggedTS: cursor}}}
	require.Error(t, service.CheckCursorOrigin(cursor.WithTag(1), ""))
	require.NoError(t, service.CheckCursorOrigin(cursor.WithTag(1)+1<<keyspace.LogicalBits, ""))
}

// aheadOracle issues timestamps that stay at the start of one millisecond until the clock has reached it.
type aheadOracle struct {
	*clockStore
	minTS keyspace.Timestamp
}

func (o aheadOracle) Read(snapshotTS keyspace.Timestamp, _ [][]byte, done func(txn.ReadResult)) {
	if freshTS := max(o.minTS, keyspace.NewTimestamp(o.service.Runtime.WallTime())); snapshotTS > freshTS {
		done(txn.ReadResult{Err: txn.ErrSnapshotOutOfRange})
	} else {
		done(txn.ReadResult{SnapshotTS: cmp.Or(snapshotTS, freshTS)})
	}
}

func TestCursorHasATagAfterAFailoverOfTheOracle(t *testing.T) {
	for lead, hasTag := range map[time.Duration]bool{0: true, 250 * time.Millisecond: true, time.Hour: false} {
		c := newPromptStore()
		c.service.Metadata = &upgradedFixture{firstTaggedTS: 1}
		c.service.Coordinator = aheadOracle{c, keyspace.NewTimestamp(c.service.Runtime.WallTime().Add(lead))}
		var cursor keyspace.Timestamp
		c.service.ReadCursorSnapshot(func(fresh txn.ReadResult) { cursor = fresh.SnapshotTS })
		c.RunFor(lead%time.Hour + 10*time.Millisecond)
		require.NotZero(t, cursor, lead)
		require.Equal(t, hasTag, cursor.HasTag(1), lead)
	}
}
