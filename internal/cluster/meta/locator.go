package meta

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const minSearchInterval = 10 * time.Millisecond

// Locator remembers the metadata group's leader and members, and asks other
// servers for newer ones. It implements tso.Locator and is safe for concurrent use.
type Locator struct {
	runtime  loop.Runtime
	network  transport.Network
	seeds    []keyspace.Address
	isServer bool

	mutex        sync.Mutex
	hint         leaderHint
	isSuspended  bool
	callbacks    []func()
	searchCount  uint64
	nextSearchAt time.Duration
}

// GetLeader returns the last known leader, or an empty address, and its cluster.
func (l *Locator) GetLeader() (leader keyspace.Address, clusterID uint64) {
	hint := l.getHint()
	return hint.Leader, uint64(hint.ClusterID)
}

// OnLeaderChange adds a callback for every newer leadership. It must not block.
func (l *Locator) OnLeaderChange(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.callbacks = append(l.callbacks, callback)
}

// Search asks the next two members and the next seed, in rotation. Callers repeat
// it at the rate that their urgency justifies.
func (l *Locator) Search() {
	l.mutex.Lock()
	now := l.runtime.Now()
	if now < l.nextSearchAt {
		l.mutex.Unlock()
		return
	}
	l.nextSearchAt = now + minSearchInterval
	l.searchCount++
	var targets []keyspace.Address
	addTargets := func(candidates []keyspace.Address, count uint64) {
		for i := range min(count, uint64(len(candidates))) {
			if target := candidates[(l.searchCount*count+i)%uint64(len(candidates))]; !slices.Contains(targets, target) {
				targets = append(targets, target)
			}
		}
	}
	addTargets(l.hint.Members, 2)
	addTargets(expandSeeds(l.network, l.seeds), uint64(3-len(targets)))
	message := encode(request{ClusterID: l.hint.ClusterID, Locate: &locateRequest{IsServer: l.isServer}})
	l.mutex.Unlock()
	for _, target := range targets {
		l.network.SendToSeed(target, transport.ChannelMetaRequest, message)
	}
}

func (l *Locator) getHint() leaderHint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hint
}

// setCluster makes the locator ignore every other cluster. It also binds the network, so
// that cached routes never reach another cluster at the same addresses.
func (l *Locator) setCluster(id ClusterID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isSuspended && (l.hint.ClusterID != id || id == 0) {
		l.hint = leaderHint{ClusterID: id}
		l.network.SetClusterID(cmp.Or(uint64(id), transport.Isolated))
	}
}

// suspend leaves the process without a cluster for the rest of its life. It still searches, which no
// server answers, because a repeated command finds a server that has not joined only in that way.
func (l *Locator) suspend() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hint, l.isSuspended = leaderHint{}, true
	l.network.SetClusterID(transport.Isolated)
}

// setMembers takes the members from the leader itself, whose epoch is below the
// highest known one if a start on old copies of its disks has undone changes of the group.
func (l *Locator) setMembers(members []keyspace.Address) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hint.Members = members
}

// observe merges what is newer in hint, if it is about the locator's cluster.
func (l *Locator) observe(hint leaderHint) {
	var callbacks []func()
	l.mutex.Lock()
	if hint.ClusterID != 0 && hint.ClusterID == l.hint.ClusterID {
		if hint.Epoch > l.hint.Epoch {
			l.hint.Members, l.hint.Epoch = hint.Members, hint.Epoch
		}
		if hint.Leader != "" && hint.Term > l.hint.Term {
			l.hint.Leader, l.hint.Term = hint.Leader, hint.Term
			callbacks = l.callbacks
		}
	}
	l.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}
