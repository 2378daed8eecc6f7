package replica

import (
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/replication/peer"
)

// minBusyMessageCount is the number of Raft messages in one tick from which a node has work.
// The periodic entries of an idle cluster cause fewer.
const minBusyMessageCount = 8

// peerWatch checks the nodes of this node's leaders and followers several times a tick, from a tick
// with work until FailureTimeout after it. An idle node relies on heartbeats alone.
type peerWatch struct {
	// messageCount counts the Raft messages since the last tick. The host loop owns the other fields.
	messageCount atomic.Int64
	busyTick     int64
	isRunning    bool
}

// supervisePeerWatch runs on every tick.
func (h *Host) supervisePeerWatch() {
	watch := &h.peerWatch
	if watch.messageCount.Swap(0) < minBusyMessageCount {
		return
	}
	if watch.busyTick = h.clock.GetTick(); !watch.isRunning {
		h.checkPeers()
	}
}

func (h *Host) checkPeers() {
	watch := &h.peerWatch
	if watch.isRunning = !h.clock.HasTimedOut(watch.busyTick); !watch.isRunning {
		return
	}
	var addresses []keyspace.Address
	for _, r := range h.listReplicas() {
		state := r.getPublishedState()
		for _, member := range state.membership.Replicas {
			if member.ID != r.id && (member.ID == state.leader.ID || r.id == state.leader.ID) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if h.peers.CheckSilence(address) {
			h.notifyReplicas((*replica).checkLiveness)
		}
	}
	h.loop.After(loop.GetAlignedDelay(h.config.Runtime.Now(), h.config.HeartbeatInterval/peer.ChecksPerHeartbeat), h.checkPeers)
}
