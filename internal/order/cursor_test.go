package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
)

type upgradedFixture struct {
	scanFixture
	firstTaggedTS keyspace.Timestamp
}

func (f *upgradedFixture) GetFirstTaggedTS() keyspace.Timestamp { return f.firstTaggedTS }

// An oracle below cluster version 3 issued any counter.
func TestCursorFromBeforeTheUpgradeHasNoTag(t *testing.T) {
	cursor := keyspace.Timestamp(7 << keyspace.LogicalBits).WithTag(500)
	for firstTaggedTS, isRefused := range map[keyspace.Timestamp]bool{0: false, cursor: true, cursor + 1: false} {
		service := Service{Config: Config{Metadata: &upgradedFixture{firstTaggedTS: firstTaggedTS}}}
		require.Equal(t, isRefused, service.CheckCursorTag(cursor) != nil, firstTaggedTS)
	}
}
