package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

const decommissionPollInterval = time.Second

// DecommissionProgress is what keeps a node's disk from being erased.
type DecommissionProgress struct {
	// ReplicaCount is the number of groups that list the node.
	ReplicaCount int
	// Waits says why those groups still list it.
	Waits []string
	// Silent holds the other servers that do not answer, and Outdated those that have
	// yet to store their groups' memberships. Neither holds a decommissioned server.
	Silent, Outdated []keyspace.Address
	// IsLive reports whether the node itself runs.
	IsLive bool
}

// WaitForDecommission succeeds once no group lists the node at address, and no other server may hold a
// replica that does (recovery.AllowsErasure). Until then it calls onProgress once a second. It fails
// with ErrRefused if the decommission is undone.
func WaitForDecommission(c *meta.Client, address keyspace.Address, onProgress func(DecommissionProgress), done func(DecommissionProgress, error)) {
	wait := &decommissionWait{client: c, address: address, onProgress: onProgress, done: done, isConfirmed: map[keyspace.NodeID]bool{}}
	wait.poll()
}

// decommissionWait runs on the client's loop.
type decommissionWait struct {
	client     *meta.Client
	address    keyspace.Address
	onProgress func(DecommissionProgress)
	done       func(DecommissionProgress, error)
	// isConfirmed outlasts a round, because some server of a large cluster is always behind some change.
	isConfirmed map[keyspace.NodeID]bool
}

func (w *decommissionWait) poll() {
	w.client.GetStatus(func(status meta.Status, err error) {
		if err != nil {
			w.done(DecommissionProgress{}, err)
			return
		}
		progress := DecommissionProgress{ReplicaCount: status.CountMemberships(w.address)}
		if progress.ReplicaCount > 0 {
			clear(w.isConfirmed)
		}
		var unconfirmed []meta.NodeStatus
		for _, node := range status.Nodes {
			switch {
			case node.Address == w.address && !node.IsDecommissioning:
				w.done(DecommissionProgress{}, fmt.Errorf(
					"%w: %s takes replicas again, because its decommission was cancelled or it has restarted on an empty disk",
					meta.ErrRefused, w.address))
				return
			case node.Address == w.address:
				progress.IsLive, progress.Waits = node.IsLive, node.DecommissionWaits
			case node.IsDecommissioning || w.isConfirmed[node.ID]:
			case progress.ReplicaCount == 0:
				unconfirmed = append(unconfirmed, node)
			case !node.IsLive:
				progress.Silent = append(progress.Silent, node.Address)
			}
		}
		w.surveyNodes(unconfirmed, meta.NewDirectory(status), progress)
	})
}

func (w *decommissionWait) surveyNodes(nodes []meta.NodeStatus, directory recovery.Directory, progress DecommissionProgress) {
	openCount := len(nodes)
	if openCount == 0 {
		w.finishRound(progress)
	}
	for _, node := range nodes {
		w.client.RecoveryCluster().Call(node.Address, recovery.Request{Survey: &recovery.SurveyRequest{IsDurable: true}}, func(response recovery.Response, err error) {
			switch {
			case err == nil && recovery.AllowsErasure(response.Server, directory, w.address):
				w.isConfirmed[node.ID] = true
			case err != nil:
				progress.Silent = append(progress.Silent, node.Address)
			default:
				progress.Outdated = append(progress.Outdated, node.Address)
			}
			switch openCount--; {
			case openCount > 0:
			case len(progress.Silent)+len(progress.Outdated) == 0:
				w.poll() // The decommission may have been undone during the survey.
			default:
				w.finishRound(progress)
			}
		})
	}
}

func (w *decommissionWait) finishRound(progress DecommissionProgress) {
	if progress.ReplicaCount+len(progress.Silent)+len(progress.Outdated) == 0 {
		w.done(progress, nil)
		return
	}
	slices.Sort(progress.Silent)
	slices.Sort(progress.Outdated)
	w.onProgress(progress)
	w.client.Loop().After(decommissionPollInterval, w.poll)
}
