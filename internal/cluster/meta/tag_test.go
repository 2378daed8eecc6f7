package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestTagsStartAboveTheTimestampsOfEarlierVersions(t *testing.T) {
	s := newState(3)
	s.Versions, s.FirstTaggedTS = storedVersion{keyspace.ClusterVersion2}, 0
	s.apply(command{TimestampBound: 100})
	var client Client
	client.directory.merge(s.getDirectoryChanges(0))
	require.Zero(t, client.GetFirstTaggedTS())

	s.apply(command{Versions: latestVersion})
	s.apply(command{TimestampBound: 200})
	client.directory.merge(s.getDirectoryChanges(s.DirectoryVersion))
	require.EqualValues(t, 101, client.GetFirstTaggedTS())
}
