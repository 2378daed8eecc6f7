package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

func TestUpgradeBlockers(t *testing.T) {
	servers := []keyspace.Address{"db2:7402"}
	for expected, upgrade := range map[string]meta.UpgradeStatus{
		"waits for the metadata leader":     {},
		"[db2:7402] are upgraded":           {Versions: meta.Versions{Cluster: 1, MinGateway: 1, Gateway: 1}, OldServers: servers},
		"below version 2 are connected (3)": {Versions: meta.Versions{Cluster: 2, MinGateway: 1, Gateway: 1}, OldGatewayCount: 3},
		"once none has connected":           {Versions: meta.Versions{Cluster: 2, MinGateway: 1, Gateway: 1}},
		"[db2:7402] have not recorded":      {Versions: meta.Versions{Cluster: 2, MinGateway: 2, Gateway: 1}, UnconfirmedServers: servers},
	} {
		require.Contains(t, strings.Join(listUpgradeBlockers(meta.Status{Upgrade: upgrade}), "\n"), expected)
	}
	require.Empty(t, listUpgradeBlockers(meta.Status{Upgrade: meta.UpgradeStatus{Versions: meta.Versions{Cluster: 3, MinGateway: 3, Gateway: 3}}}))
}
