package node

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/meta"
	"github.com/jorvik-market/jorvik/internal/recovery"
)

// loseMetadataVoters restarts nine servers after a power loss, except deadCount with a voter of the metadata group, and returns those.
func (c *cluster) loseMetadataVoters(version keyspace.ClusterVersion, deadCount int) (dead []keyspace.Address) {
	c.addServersOfVersion(9, version)
	c.bootstrapRunningServers()
	c.RunFor(5 * time.Second)
	voters := keyspace.ListAddresses(c.getStatus().Meta.ListVoters())
	require.Len(c.t, voters, 5)
	dead = voters[len(voters)-deadCount:]
	for _, s := range c.servers {
		s.LosePower()
	}
	for _, s := range c.servers {
		if !slices.Contains(dead, s.Address()) {
			c.start(s)
		}
	}
	c.RunFor(3 * time.Second)
	return dead
}

// findMetadataError declares dead lost from a new process, and returns the metadata group's error in the last round.
func (c *cluster) findMetadataError(dead []keyspace.Address) error {
	declaration := meta.Declaration{Addresses: dead, Timeout: time.Minute}
	command, _ := c.newClient(c.seeds...)
	progress, _ := awaitResult(c, func(done func(recovery.Progress, error)) { command.DeclareLost(declaration, done) })
	require.NotNil(c.t, progress.Survey)
	for _, result := range progress.Results {
		if result.Shard == keyspace.MetaShardID {
			return result.Err
		}
	}
	require.True(c.t, progress.Survey.HasLeader(keyspace.MetaShardID))
	return nil
}

func TestDeclarationOfOneVoterNeedsNoAcceptedLossDuringAnUpgrade(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.findMetadataError(c.loseMetadataVoters(keyspace.ClusterVersion2, 1)))
		c.requireRows()
	})
}

func TestDeclarationOfTwoOfFiveVotersNeedsAcceptedLossDuringAnUpgrade(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		dead := c.loseMetadataVoters(keyspace.ClusterVersion2, 2)
		require.ErrorIs(t, c.findMetadataError(dead), recovery.ErrSurvivorMayBeRemoved)
		command, _ := c.newClient(c.seeds...)
		_, err := awaitResult(c, func(done func(recovery.Progress, error)) {
			command.DeclareLost(meta.Declaration{Addresses: dead, AcceptsLoss: true, Timeout: time.Minute}, done)
		})
		require.NoError(t, err)
		c.requireRows()
	})
}

func TestDeclarationOfTwoOfFiveVotersNeedsNoAcceptedLossAfterAnUpgrade(t *testing.T) {
	runSeeds(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.findMetadataError(c.loseMetadataVoters(keyspace.ClusterVersion3, 2)))
	})
}
