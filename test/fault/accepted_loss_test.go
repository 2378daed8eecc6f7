package fault

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// chooseMetadataMajority returns three of the metadata group's five voters, among which no shard has all its voters.
func (c *testCluster) chooseMetadataMajority() (names, addresses []string) {
	status := c.waitForStatus("the metadata group has five voters", "", func(status *jorvikv1.GetStatusResponse) bool { return len(status.MetaVoters) == 5 })
	for first := range status.MetaVoters {
		for second := range first {
			addresses = slices.Delete(slices.Delete(slices.Clone(status.MetaVoters), first, first+1), second, second+1)
			if !slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool {
				return !slices.ContainsFunc(shard.Voters, func(voter string) bool { return !slices.Contains(addresses, voter) })
			}) {
				for _, address := range addresses {
					names = append(names, c.findName(address))
				}
				return names, addresses
			}
		}
	}
	require.Fail(c.t, "every majority has all voters of some shard")
	return nil, nil
}

func TestAcceptedLossOfTheMetadataQuorumOfNineServers(t *testing.T) {
	const orderCount = 20
	c := startCluster(t, localcluster.Config{NodeCount: 9})
	c.createCatalog("lamp", 100)
	var outcomes []*jorvikv1.Outcome
	for index := range orderCount {
		outcomes = append(outcomes, c.requireCommit(newOrder("lamp", index)))
	}
	c.waitUntilUnlocked()
	lost, addresses := c.chooseMetadataMajority()
	c.waitUntilStoppable(lost[0]) // Every replica has caught up, so no order may be lost.
	formerID, formerClient := c.GetClusterID(), c.store
	c.kill(lost...)

	c.requireNodeCommandFailure("--accept-loss", append([]string{"declare-lost"}, addresses...)...)
	c.requireNodeCommandFailure("nothing was changed", "declare-lost", "--accept-loss", addresses[0], addresses[1])
	c.acceptLoss(addresses...)
	c.requireNodeCommandFailure("repeat the command with --cluster-id "+c.GetClusterID(),
		append([]string{"declare-lost", "--accept-loss", "--cluster-id", formerID}, addresses...)...)
	c.waitUntilReady()
	_, err := formerClient.GetSnapshotTimestamp(t.Context())
	require.ErrorIs(t, err, client.ErrClusterMismatch)

	c.restart(lost[0])
	require.ErrorContains(t, c.WaitUntilReady(t.Context(), lost[0]), "it belongs to cluster "+formerID)
	for index, expected := range outcomes {
		assert.Equal(t, expected.CommitTs, c.requireCommit(newOrder("lamp", index)).CommitTs)
	}
	c.requireCommit(newOrder("lamp", orderCount))
	assert.EqualValues(t, 100-orderCount-1, c.readStock("lamp"))
	require.NoError(t, c.EraseDisk(lost[0]))
	c.restart(lost[0])
	c.waitUntilReady()
	c.waitUntilReplicated()
	c.checkAudit()
}

// A loss may keep the receipts of rows that it gives up, so the restore could not notice a missing row.
func TestRestoreDoesNotContinueAfterAnAcceptedLoss(t *testing.T) {
	const snapshotTS = 1 << 40
	c := startCluster(t, localcluster.Config{NodeCount: 4, IsForRestore: true})
	require.NoError(t, c.store.Restore(t.Context(), snapshotTS, nil))
	c.kill("server-4")
	c.acceptLoss(c.getAddress("server-4"))
	c.waitUntilReady()
	require.ErrorContains(t, c.store.Restore(t.Context(), snapshotTS, nil), "has accepted a loss")
	require.ErrorContains(t, c.store.FinishIndexedRestore(t.Context(), snapshotTS, 0), "has accepted a loss")
}
