package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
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

func TestResumeTokenNeedsGatewayVersion3(t *testing.T) {
	for _, version := range []keyspace.ClusterVersion{keyspace.ClusterVersion2, keyspace.ClusterVersion3} {
		_, service := newClusterFixture(1, version)
		watch, err := service.WatchOrders(new(jorvikv1.WatchOrdersRequest))
		require.NoError(t, err)
		watch.passTS, watch.scans = 1, watch.planScans()
		var token string
		watch.buildResponse(func(response *jorvikv1.WatchOrdersResponse, _ error) { token = response.ResumeToken })
		require.Equal(t, version == keyspace.ClusterVersion3, token != "")
	}
}

func TestResumeTokenBelongsToTheReportedCursor(t *testing.T) {
	_, service := newClusterFixture(1, keyspace.ClusterVersion3)
	watch, err := service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 9})
	require.NoError(t, err)
	watch.LowerCursor(7)
	watch.passTS, watch.scans = 10, watch.planScans()
	_, err = service.WatchOrders(&jorvikv1.WatchOrdersRequest{AfterTs: 7, ResumeToken: watch.encodeResumeToken()})
	require.NoError(t, err)
}
