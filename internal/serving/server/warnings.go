package server

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/runbook"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/status"
	"github.com/jorvik-market/jorvik/internal/serving/node"
)

const statusTimeout = time.Second

// listClusterWarnings returns those of `jorvik status` if running, which may be nil, leads the metadata group.
func listClusterWarnings(running *node.Node) []string {
	if running == nil || !running.IsMetadataLeader() {
		return nil
	}
	var warnings []string
	isAnswered := waitForCallback(func(done func()) {
		running.GetStatus(func(cluster meta.Status, err error) {
			if err == nil {
				warnings = status.ListWarnings(cluster)
				done()
			}
		})
	}, statusTimeout)
	if !isAnswered {
		return []string{runbook.NoMetadataLeader.Format("the metadata group does not confirm its leader")}
	}
	return warnings
}
