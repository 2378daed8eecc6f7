package admin

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// Declaration is an operator's statement that servers will not return.
type Declaration struct {
	Addresses []keyspace.Address
	// AcceptsLoss lets a shard continue without commits that are known to exist (R4). The cluster then gets a new ID (S32).
	AcceptsLoss bool
	// Timeout bounds the wait for every shard to commit.
	Timeout time.Duration
	// OnNewClusterID, unless nil, receives the ID that AcceptsLoss draws, before any server has it.
	OnNewClusterID func(meta.ClusterID)
	// OnRound, unless nil, receives the progress after each attempt.
	OnRound func(recovery.Progress)
}

// DeclareLost recovers every group that has no leader (S27), and succeeds once all groups
// commit. It needs no quorum. Placement then replaces the declared servers without delay.
// With AcceptsLoss, c.GetClusterID returns the new ID once a server may have switched to it.
func DeclareLost(c *meta.Client, declaration Declaration, done func(recovery.Progress, error)) {
	finish := func(progress recovery.Progress, err error) {
		if err != nil || len(progress.Named) == 0 {
			done(progress, err)
			return
		}
		// Without this hint, placement only waits for DeadNodeDelay.
		c.MarkDead(progress.Named, func() { done(progress, nil) })
	}
	bootstrap.DiscoverCluster(c, func(found bootstrap.Discovery, err error) {
		if err != nil {
			done(recovery.Progress{}, err)
			return
		}
		hasAcceptedLoss := false
		finishRound := func(progress recovery.Progress) {
			hasAcceptedLoss = hasAcceptedLoss || slices.ContainsFunc(progress.Results, func(result recovery.Result) bool { return result.Err == nil && result.Plan.LosesCommits })
			if hasAcceptedLoss && len(progress.Named) > 0 {
				// The directory records the loss only once these count as dead (supersedesQuorum), and the command may fail for another shard.
				c.MarkDead(progress.Named, func() {})
			}
			if declaration.OnRound != nil {
				declaration.OnRound(progress)
			}
		}
		run := &recovery.Declaration{
			Runtime: c.Config().Runtime, Loop: c.Loop(), Cluster: c.RecoveryCluster(), Seeds: found.ListAssignedAddresses(),
			Addresses: declaration.Addresses, AcceptsLoss: declaration.AcceptsLoss, Timeout: declaration.Timeout, OnRound: finishRound,
		}
		if !declaration.AcceptsLoss {
			run.Execute(finish)
			return
		}
		switchClusterID(c, run, found, declaration.OnNewClusterID, func(progress recovery.Progress, err error) {
			if err != nil {
				done(progress, err)
				return
			}
			run.Execute(finish)
		})
	})
}
