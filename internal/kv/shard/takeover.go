package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	// searchTimeout is how long after its last redirect a router is taken to be still searching for the leader.
	searchTimeout = 100 * time.Millisecond
	// takeoverGrace covers the three rounds in which an attempt that has waited for a new leader commits.
	takeoverGrace = 100 * time.Millisecond
)

var pathSettlementDeferred = coverage.NewPath("settlement_deferred_by_new_leader")

// searchingClients holds when a follower last redirected each router.
type searchingClients map[client]time.Duration

func (s searchingClients) add(searching client, now time.Duration) {
	if len(s) > maxClients {
		clear(s)
	}
	s[searching] = now
}

// takeover is a leader's state just after it has replaced one that routers were waiting for. Their attempts have
// outlived the lock timeout through no fault of theirs, and each that is rolled back takes four more rounds.
type takeover struct {
	// Until graceEndsAt the leader settles no lock, and keeps the commands that would in deferredSettlements.
	graceEndsAt         time.Duration
	deferredSettlements []request
}

// takeOver tells the searching routers of this leader, which a quorum has just confirmed. That spares them
// the wait for their next probe and for its round.
func (l *leader) takeOver(searching searchingClients) {
	var announcements outbox
	for _, to := range sortClients(searching) {
		if l.now-searching[to] < searchTimeout {
			announcements.getMessage(l, to)
		}
	}
	clear(searching)
	if len(announcements.messages) == 0 {
		return
	}
	announcements.send(l)
	l.graceEndsAt = l.now + takeoverGrace
	l.machine.loop.After(takeoverGrace, func() { l.run(l.endGrace) })
}

func sortClients(clients map[client]time.Duration) []client {
	return slices.SortedFunc(maps.Keys(clients), func(a, b client) int { return cmp.Compare(a.session, b.session) })
}

func (l *leader) isInGrace() bool { return l.now < l.graceEndsAt }

// deferSettlement reports whether r may roll back another process's attempt, and has been kept until the grace ends.
func (l *leader) deferSettlement(r *request) bool {
	if !l.isInGrace() || r.Op != kv.OpCloseAttempt && r.Op != kv.OpRollbackPrimary {
		return false
	}
	pathSettlementDeferred.Record()
	l.deferredSettlements = append(l.deferredSettlements, *r)
	return true
}

func (l *leader) endGrace() {
	deferred := l.deferredSettlements
	l.takeover = takeover{}
	for i := range deferred {
		l.handleRequest(&deferred[i])
	}
}
