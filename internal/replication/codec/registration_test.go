package codec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

func TestTombstoneWithInitialRangesIsReadable(t *testing.T) {
	m := recovery.Membership{Descriptor: keyspace.Descriptor{ID: 2, Epoch: 5, NextReplicaID: 4, Range: keyspace.Range{End: 4}}, Entry: raftlog.EntryID{Index: 9, Term: 2}}
	const parent, rangeCount, start, end, replicaID = 7, 1, 0, 8, 3
	record, err := Decode(AppendMembership([]byte{registrationVersion, 1, 0, parent, rangeCount, start, end, replicaID}, m), ReadRegistration)
	require.NoError(t, err)
	require.Equal(t, Registration{IsRemoved: true, Parent: parent, Membership: m}.Encode(), record.Encode())
}
