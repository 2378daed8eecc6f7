package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/status"
)

const (
	metadataTimeout = 5 * time.Second
	// statisticsTimeout keeps a shard without a leader from delaying the status.
	statisticsTimeout = time.Second
)

func (g *Gateway) getStatus(request *jorvikv1.GetStatusRequest, done func(*jorvikv1.GetStatusResponse, error)) {
	if request.ItemId != "" {
		if err := schema.ValidateIdentifier("item_id", request.ItemId); err != nil {
			done(nil, err)
			return
		}
	}
	go func() { done(g.fetchStatus(request)) }()
}

func (g *Gateway) fetchStatus(request *jorvikv1.GetStatusRequest) (*jorvikv1.GetStatusResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), metadataTimeout)
	defer cancel()
	getStatus := g.metadata.GetStatus
	if request.CheckBalance {
		getStatus = g.metadata.GetStatusWithBalance
	}
	cluster, err := awaitResult(ctx, getStatus)
	if err != nil {
		return nil, status.ExplainSilence(g.CheckReady())
	}
	if request.ItemId != "" {
		position := schema.GetStockPosition(request.ItemId)
		cluster.Shards = slices.DeleteFunc(slices.Clone(cluster.Shards), func(shard meta.ShardStatus) bool { return !shard.Range.Contains(position) })
	}
	restoreWarning, backupWarning := make(chan string, 1), make(chan string, 1)
	go func() { restoreWarning <- g.fetchRestoreWarning() }()
	go func() { backupWarning <- g.fetchBackupWarning() }()
	response := status.BuildResponse(cluster)
	runningAddresses := make(chan []keyspace.Address, 1)
	g.metadata.ProbeSilentNodes(cluster.Nodes, func(addresses []keyspace.Address) { runningAddresses <- addresses })
	g.collectLockStatistics(cluster.Shards, response)
	select {
	case addresses := <-runningAddresses:
		status.MarkRunningNodes(response, addresses)
	case <-ctx.Done():
	}
	for index, shard := range cluster.Shards {
		if message := response.Shards[index]; message.Error == "" {
			cluster.Shards[index].BlockingError = "" // The report is older than the shard's answer.
		} else if shard.BlockingError != "" {
			message.Error = shard.BlockingError
		}
	}
	status.AddWarnings(response, cluster, g.monitor.ListSuspects())
	if request.CheckBalance {
		status.SetBalance(response, cluster.BalanceWaits)
	}
	for _, warning := range []string{<-restoreWarning, <-backupWarning} {
		if warning != "" {
			response.Warnings, response.Causes = append(response.Warnings, warning), append(response.Causes, warning)
		}
	}
	response.IsExpirySuspended = slices.Contains(response.Warnings, runbook.ExpirySuspended.Format(suspensionNotice))
	return response, nil
}

// fetchBackupWarning returns "" for a backup that is current, or whose coordinator does not answer.
func (g *Gateway) fetchBackupWarning() string {
	ctx, cancel := context.WithTimeout(context.Background(), statisticsTimeout)
	defer cancel()
	backup, _ := awaitResult(ctx, func(done func(*jorvikv1.ContinuousBackup, error)) {
		continuous.Client{Metadata: g.metadata}.GetUnverified(done)
	})
	return status.FormatBackupWarning(backup)
}

// listOwnWarnings returns the warnings that the metadata leader's metrics lack. JorvikBackupLagging covers the backup.
func (g *Gateway) listOwnWarnings() []string {
	if g.CheckReady() == nil {
		if warning := g.fetchRestoreWarning(); warning != "" {
			return []string{warning}
		}
	}
	return nil
}

// collectLockStatistics asks the shards' leaders in parallel. The shards are
// those of response.Shards, in the same order.
func (g *Gateway) collectLockStatistics(shards []meta.ShardStatus, response *jorvikv1.GetStatusResponse) {
	type reply struct {
		shard      *jorvikv1.ShardStatus
		statistics kv.ShardStatistics
		err        error
	}
	replies := make(chan reply, len(shards))
	for index, shard := range response.Shards {
		shard.Error = fmt.Sprintf("no leader answered within %s", statisticsTimeout)
		g.coordinator.GetShardStatistics(shards[index].Range.Start, func(statistics kv.ShardStatistics, err error) {
			replies <- reply{shard, statistics, err}
		})
	}
	timeout := time.After(statisticsTimeout)
	for range shards {
		select {
		case <-timeout:
			return
		case r := <-replies:
			if r.err != nil {
				r.shard.Error = r.err.Error()
				continue
			}
			r.shard.Error, r.shard.LockCount, r.shard.OldestLockAgeMs = "", int64(r.statistics.LockCount), r.statistics.OldestLockAge.Milliseconds()
			response.LockCount += r.shard.LockCount
			response.OldestLockAgeMs = max(response.OldestLockAgeMs, r.shard.OldestLockAgeMs)
		}
	}
}
