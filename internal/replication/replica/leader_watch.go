package replica

import (
	"slices"
	"sync/atomic"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// minBusyMessageCount is the number of Raft messages in one tick from which a node has work.
// The periodic entries of an idle cluster cause fewer.
const minBusyMessageCount = 8

// leaderWatch checks the nodes that lead this node's groups in every retry interval, from a tick
// with work until FailureTimeout after it. An idle node relies on heartbeats alone.
type leaderWatch struct {
	// messageCount counts the Raft messages since the last tick. The host loop owns the other fields.
	messageCount atomic.Int64
	busyTick     int64
	isRunning    bool
}

// superviseLeaderWatch runs on every tick.
func (h *Host) superviseLeaderWatch() {
	watch := &h.leaderWatch
	if watch.messageCount.Swap(0) < minBusyMessageCount {
		return
	}
	if watch.busyTick = h.clock.GetTick(); !watch.isRunning {
		h.checkLeaders()
	}
}

func (h *Host) checkLeaders() {
	watch := &h.leaderWatch
	if watch.isRunning = !h.clock.HasTimedOut(watch.busyTick); !watch.isRunning {
		return
	}
	var addresses []keyspace.Address
	for _, r := range h.listReplicas() {
		if leader := r.getPublishedState().leader; leader.ID != 0 && leader.ID != r.id && !slices.Contains(addresses, leader.Address) {
			addresses = append(addresses, leader.Address)
		}
	}
	for _, address := range addresses {
		if h.peers.CheckSilence(address) {
			h.notifyReplicas((*replica).checkLiveness)
		}
	}
	h.loop.After(h.config.getRetryInterval(), h.checkLeaders)
}
