package gateway

import (
	"fmt"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// listUpgradeBlockers says what the next stage of an upgrade waits for.
func listUpgradeBlockers(cluster meta.Status) (blockers []string) {
	upgrade, versions := cluster.Upgrade, cluster.Upgrade.Versions
	if len(upgrade.OldServers) > 0 {
		blockers = append(blockers, fmt.Sprintf("the cluster stays at version %d until the servers %v are upgraded or decommissioned", versions.Cluster, upgrade.OldServers))
	} else if versions.Cluster < keyspace.LatestClusterVersion {
		blockers = append(blockers, fmt.Sprintf("version %d waits for the metadata leader %s; upgrade every server", keyspace.LatestClusterVersion, cluster.Meta.Leader))
	}
	switch {
	case upgrade.OldGatewayCount > 0:
		blockers = append(blockers, fmt.Sprintf("gateways below version %d are connected (%d); upgrade or stop them", versions.Cluster, upgrade.OldGatewayCount))
	case versions.MinGateway < versions.Cluster:
		blockers = append(blockers, fmt.Sprintf("gateways below version %d will be refused once none has connected for the servers' --dead-node-delay", versions.Cluster))
	case len(upgrade.UnconfirmedServers) > 0:
		blockers = append(blockers, fmt.Sprintf("the servers %v have not recorded that gateways below version %d are refused; start or decommission them",
			upgrade.UnconfirmedServers, versions.MinGateway))
	}
	return blockers
}
