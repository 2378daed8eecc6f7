package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

const (
	probeInterval = time.Second
	// unreachableTimeout outlasts a failover, which must not take every gateway out
	// of its load balancer.
	unreachableTimeout = 5 * time.Second
)

// CheckReady returns nil if the gateway can reach the cluster and is not draining.
// A gateway is ready during a restore, which needs it.
func (g *Gateway) CheckReady() error {
	if g.isClosing.Load() || g.policy.Draining.Err() != nil {
		return runbook.ShuttingDown.Errorf("the gateway is shutting down; use another")
	}
	if err := context.Cause(g.failure); err != nil {
		return runbook.ClusterRolledBack.Errorf("%w", err)
	}
	if err := cmp.Or(g.config.Credentials.CheckExpiry(), g.metadata.CheckReady()); err != nil {
		return err
	}
	if reachedAt := g.reachedAt.Load(); reachedAt == nil || time.Since(*reachedAt) > unreachableTimeout {
		return runbook.ClusterUnreachable.Errorf("the cluster has not answered in the last %s; %w",
			unreachableTimeout, g.metadata.ExplainSilence("check --join and the servers"))
	}
	return nil
}

// probeCluster takes a timestamp, which every order needs, once per probeInterval.
func (g *Gateway) probeCluster() {
	for g.policy.Draining.Err() == nil {
		delay := pollInterval
		if g.metadata.CheckReady() == nil && g.sendProbe() == nil {
			g.reachedAt.Store(new(time.Now()))
			delay = probeInterval
		}
		select {
		case <-time.After(delay):
		case <-g.policy.Draining.Done():
		}
	}
}

func (g *Gateway) sendProbe() error {
	ctx, cancel := context.WithTimeout(g.policy.Draining, unreachableTimeout)
	defer cancel()
	phase, err := g.phase.getPhase(ctx)
	if err != nil {
		return err
	}
	fresh, err := awaitResult(ctx, func(done func(txn.ReadResult, error)) {
		g.coordinator.Read(0, nil, func(result txn.ReadResult) { done(result, result.Err) })
	})
	if err == nil && phase == order.PhaseOpen && g.phase.openTS.CompareAndSwap(0, uint64(fresh.SnapshotTS)) {
		// After a failure, the first call with an earlier timestamp tries again.
		go func() { _ = g.phase.completeState(g.policy.Draining, 1) }()
	}
	if err == nil {
		g.phase.repairBand(fresh.SnapshotTS)
	}
	return err
}
