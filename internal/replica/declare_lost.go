package replica

import (
	"slices"

	"github.com/jorvik-market/jorvik/internal/keyspace"
	"github.com/jorvik-market/jorvik/internal/raftlog"
)

// DeclareLost durably stops this node's replicas from waiting for the members
// at address (S15), until they answer again or are removed. It needs no quorum.
func (h *Host) DeclareLost(address keyspace.Address, done func(error)) {
	h.mutex.Lock()
	if h.isClosed {
		h.mutex.Unlock()
		done(ErrClosed)
		return
	}
	defer h.mutex.Unlock()
	pathDeclareLost.Record()
	h.config.Logger.Warn("node declared lost; trusting the remaining disks", "address", address)
	if !slices.Contains(h.declaredLost, address) {
		h.declaredLost = append(h.declaredLost, address)
	}
	h.saveDeclarationsLocked(func() { h.loop.Post(func() { done(nil) }) })
	h.suspectPeerLocked(h.getPeerLocked(address))
}

// revokeDeclarationLocked is called when node answers at address. The
// declaration stays while some group lists a former identity there.
func (h *Host) revokeDeclarationLocked(address keyspace.Address, node keyspace.NodeID) {
	index := slices.Index(h.declaredLost, address)
	if index < 0 {
		return
	}
	for _, r := range h.sortedReplicas {
		state := r.getPublishedState()
		isFormerIdentity := func(member keyspace.Replica) bool { return member.Address == address && member.NodeID != node }
		if state.phase == phaseLoading || slices.ContainsFunc(state.membership.Replicas, isFormerIdentity) {
			return
		}
	}
	h.declaredLost = slices.Delete(h.declaredLost, index, index+1)
	h.saveDeclarationsLocked(nil)
}

func (h *Host) saveDeclarationsLocked(done func()) {
	h.log.OpenGroup(nodeGroupID).Append(raftlog.Write{Metadata: encodeAddresses(h.declaredLost)}, done)
}
