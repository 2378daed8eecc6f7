package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
)

func newStatusCommand() *cobra.Command {
	request, wait := &jorvikv1.GetStatusRequest{}, &balanceWait{}
	cmd := newClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, leaders and locks",
		Example: `  jorvik status
  jorvik status --item lamp --json
  jorvik status --wait-balanced --nodes 6`,
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		response, err := wait.fetchStatus(cmd.Context(), store, request, cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		if flags.outputJSON {
			return writeJSON(cmd.OutOrStdout(), convertStatus(response))
		}
		return writeStatusTables(cmd.OutOrStdout(), response)
	})
	addFilterFlag(cmd, &request.ItemId, "item", "list only the shard that holds the stock of item `ID`")
	wait.addFlags(cmd)
	return cmd
}

// The JSON form of the status has its own types, because proto JSON would quote its 64-bit numbers.
type (
	clusterStatusJSON struct {
		ClusterID         string            `json:"cluster_id"`
		ClusterVersion    uint32            `json:"cluster_version"`
		GatewayVersion    uint32            `json:"gateway_version"`
		UpgradeBlockers   []string          `json:"upgrade_blockers"`
		MetaLeader        string            `json:"meta_leader"`
		MetaVoters        []string          `json:"meta_voters"`
		LockCount         int64             `json:"lock_count"`
		OldestLockAgeMS   int64             `json:"oldest_lock_age_ms"`
		IsExpirySuspended bool              `json:"is_expiry_suspended"`
		Warnings          []string          `json:"warnings"`
		Causes            []string          `json:"causes"`
		Problems          []problemJSON     `json:"problems"`
		Nodes             []nodeStatusJSON  `json:"nodes"`
		Shards            []shardStatusJSON `json:"shards"`
	}
	// problemJSON is an element of Causes, with its code apart from its text.
	problemJSON struct {
		Code    runbook.Code `json:"code"`
		Message string       `json:"message"`
	}
	nodeStatusJSON struct {
		ID               uint64   `json:"id,string"` // Random, so above the integers that a float64 holds.
		Address          string   `json:"address"`
		Zone             string   `json:"zone"`
		Live             bool     `json:"live"`
		IsRunning        bool     `json:"is_running"`
		State            string   `json:"state"`
		Version          uint32   `json:"version"`
		ReplicaCount     int32    `json:"replica_count"`
		LeaderCount      int32    `json:"leader_count"`
		AwaitedAddresses []string `json:"awaited_addresses"`
	}
	shardStatusJSON struct {
		ID              uint64   `json:"id"`
		Table           string   `json:"table"`
		Range           string   `json:"range"`
		Leader          string   `json:"leader"`
		Voters          []string `json:"voters"`
		Learners        []string `json:"learners"`
		LockCount       int64    `json:"lock_count"`
		OldestLockAgeMS int64    `json:"oldest_lock_age_ms"`
		Error           string   `json:"error"`
	}
)

func convertStatus(response *jorvikv1.GetStatusResponse) clusterStatusJSON {
	cloneList := func(values []string) []string { return append([]string{}, values...) } // Never null.
	cluster := clusterStatusJSON{
		ClusterID: response.ClusterId, MetaLeader: response.MetaLeader, MetaVoters: cloneList(response.MetaVoters),
		LockCount: response.LockCount, OldestLockAgeMS: response.OldestLockAgeMs, Warnings: cloneList(response.Warnings),
		IsExpirySuspended: response.IsExpirySuspended, Causes: cloneList(response.Causes),
		ClusterVersion: response.ClusterVersion, GatewayVersion: response.GatewayVersion, UpgradeBlockers: cloneList(response.UpgradeBlockers),
		Problems: []problemJSON{}, Nodes: []nodeStatusJSON{}, Shards: []shardStatusJSON{},
	}
	for _, cause := range response.Causes {
		code, text := runbook.CutCode(cause)
		cluster.Problems = append(cluster.Problems, problemJSON{code, text})
	}
	for _, node := range response.Nodes {
		cluster.Nodes = append(cluster.Nodes, nodeStatusJSON{
			ID: node.Id, Address: node.Address, Zone: node.Zone, Live: node.Live, IsRunning: node.IsRunning,
			State: node.State, Version: node.Version,
			ReplicaCount: node.ReplicaCount, LeaderCount: node.LeaderCount, AwaitedAddresses: cloneList(node.AwaitedAddresses),
		})
	}
	for _, shard := range response.Shards {
		cluster.Shards = append(cluster.Shards, shardStatusJSON{
			ID: shard.Id, Table: shard.Table, Range: shard.Range, Leader: shard.Leader,
			Voters: cloneList(shard.Voters), Learners: cloneList(shard.Learners),
			LockCount: shard.LockCount, OldestLockAgeMS: shard.OldestLockAgeMs, Error: shard.Error,
		})
	}
	return cluster
}

func writeStatusTables(writer io.Writer, response *jorvikv1.GetStatusResponse) error {
	formatList := func(values []string) string { return cmp.Or(strings.Join(values, ","), "-") }
	formatVersion := func(version uint32) string {
		if version == 0 {
			return "-"
		}
		return fmt.Sprint(version)
	}
	table := newTableWriter(writer)
	fmt.Fprintf(table, "Cluster:\t%s\n", response.ClusterId)
	fmt.Fprintf(table, "Version:\t%s (gateways %s)\n", formatVersion(response.ClusterVersion), formatVersion(response.GatewayVersion))
	fmt.Fprintf(table, "Metadata leader:\t%s (voters %s)\n", cmp.Or(response.MetaLeader, "-"), formatList(response.MetaVoters))
	fmt.Fprintf(table, "Locks:\t%d (oldest %v)\n", response.LockCount, time.Duration(response.OldestLockAgeMs)*time.Millisecond)

	fmt.Fprintln(table, "\nNODE\tZONE\tLIVE\tSTATE\tREPLICAS\tLEADERS\tVERSION\tWAITS FOR")
	for _, node := range response.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%t\t%s\t%d\t%d\t%s\t%s\n", node.Address, cmp.Or(node.Zone, "-"), node.Live, node.State,
			node.ReplicaCount, node.LeaderCount, formatVersion(node.Version), formatList(node.AwaitedAddresses))
	}
	fmt.Fprintln(table, "\nSHARD\tTABLE\tRANGE\tLEADER\tVOTERS\tLEARNERS\tLOCKS")
	for _, shard := range response.Shards {
		locks := fmt.Sprint(shard.LockCount)
		if shard.Error != "" {
			locks = "unknown: " + shard.Error
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", shard.Id, shard.Table, shard.Range, cmp.Or(shard.Leader, "-"),
			formatList(shard.Voters), formatList(shard.Learners), locks)
	}
	for _, blocker := range response.UpgradeBlockers {
		fmt.Fprintln(table, "\nUpgrade:", blocker)
	}
	for _, cause := range response.Causes {
		fmt.Fprintln(table, "\nWarning:", cause)
	}
	return table.Flush()
}
