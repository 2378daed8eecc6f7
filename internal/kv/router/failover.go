package router

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

const (
	tickInterval = 10 * time.Millisecond
	// A leader with unanswered commands is probed after silenceTimeout, and is suspect
	// after twice that. It answers probes even while commands wait for locks.
	silenceTimeout = flow.SilenceTimeout / 2
	// The replicas of a suspect shard are probed at doubling intervals up to this.
	maxProbeInterval = 40 * time.Millisecond
	// scanInterval is how often deadlines and flow.ResendInterval are checked.
	scanInterval = 100 * time.Millisecond
)

var (
	pathLeaderChange = coverage.NewPath("router_leader_change")
	pathResend       = coverage.NewPath("router_resend")
)

// observeLeader learns from the header of a reply who leads the shard.
func (r *Router) observeLeader(source *shard, from keyspace.Address, header kv.ReplyHeader) {
	if header.Term == 0 {
		wasLeader := from == source.leader
		if wasLeader {
			r.forgetLeader(source)
		}
		// A replica that the directory does not list yet is found only by a hint.
		hint := header.LeaderHint
		if hint != "" && hint != from && source.window.IsSuspect() && (wasLeader || source.isMember(from) && !source.isMember(hint)) {
			r.sendProbe(source.route.ID, hint)
		}
		return
	}
	if header.Term < source.term {
		r.observeOlderTerm(source, from, header.Term)
		return
	}
	source.olderTermReplies.count = 0
	hasChanged := from != source.leader || header.Term != source.term && source.term != 0
	source.leader, source.term, source.heardAt = from, header.Term, r.now
	source.window.ClearSuspicion()
	if hasChanged {
		pathLeaderChange.Record()
		r.requeue(source)
	}
}

func (s *shard) isMember(address keyspace.Address) bool {
	return slices.ContainsFunc(s.route.Replicas, func(member keyspace.Replica) bool { return member.Address == address })
}

// HandleDisconnect looks for new leaders of the shards that peer led.
func (r *Router) HandleDisconnect(peer keyspace.Address) {
	for _, known := range r.shards {
		if known.leader == peer {
			r.forgetLeader(known)
		}
	}
}

func (r *Router) forgetLeader(target *shard) {
	target.leader = ""
	r.markSuspect(target)
}

func (r *Router) markSuspect(target *shard) {
	if !target.window.IsSuspect() {
		target.window.Suspect(r.now)
		target.probeInterval = 0
	}
	r.startTicking()
}

// requeue routes every unanswered command of the shard again.
func (r *Router) requeue(target *shard) {
	r.reroute(target.takeRequests())
	for open := range r.requests.visitOpen {
		if target.sentCount == 0 {
			return
		}
		if open.getSentShard() == target {
			r.route(open)
		}
	}
}

func (r *Router) reroute(ids []kv.RequestID) {
	for _, id := range ids {
		if queued := r.requests.find(id); queued != nil {
			r.route(queued)
		}
	}
}

func (r *Router) startTicking() {
	if !r.isTicking {
		r.isTicking = true
		r.config.Loop.After(tickInterval, func() { r.config.RunTask(r.tick) })
	}
}

func (r *Router) tick() {
	r.isTicking = false
	unrouted := r.unrouted
	r.unrouted = nil
	r.reroute(unrouted)
	silentCount := r.silentCount
	r.silentCount = 0
	for _, known := range r.shards {
		if known.sentCount > 0 || known.hasRequests() || known.window.IsSuspect() && r.now-known.neededAt < flow.ResendInterval {
			r.checkLeader(known, known.window.GetMinProbeInterval(r.now, silentCount))
			r.startTicking()
		}
	}
	if r.now-r.scannedAt >= scanInterval {
		r.scannedAt = r.now
		r.scanRequests()
		r.pruneContendedKeys()
		r.updateRoundTrip()
	}
	if r.requests.getCount() > 0 || len(r.contendedKeys) > 0 {
		r.startTicking()
	}
}

func (r *Router) checkLeader(target *shard, minProbeInterval time.Duration) {
	silence := r.now - target.heardAt
	if target.sentCount > 0 && silence >= 2*silenceTimeout {
		r.markSuspect(target)
	}
	if target.window.IsSuspect() || target.sentCount > 0 && silence >= silenceTimeout {
		r.silentCount++
	}
	switch sinceProbe := r.now - target.probedAt; {
	case sinceProbe < minProbeInterval:
	case target.window.IsSuspect() && sinceProbe >= target.probeInterval:
		target.probedAt, target.probeInterval = r.now, min(max(2*target.probeInterval, tickInterval), maxProbeInterval)
		for _, member := range target.route.Replicas {
			r.sendProbe(target.route.ID, member.Address)
		}
		if silence >= flow.ResendInterval {
			r.config.Directory.Refresh(target.route.Range.Start)
		}
	case sinceProbe >= maxProbeInterval && r.config.Links != nil && r.config.Links.IsSuspect(target.leader):
		// Its late replies keep it from being silent, and the news of its successor queues behind them.
		target.probedAt = r.now
		for _, member := range target.route.Replicas {
			r.sendProbe(target.route.ID, member.Address)
		}
	case !target.window.IsSuspect() && target.sentCount > 0 && min(silence, sinceProbe) >= silenceTimeout:
		target.probedAt = r.now
		r.sendProbe(target.route.ID, target.leader)
	}
}

func (r *Router) scanRequests() {
	budget := sheddingBudget{freeWeight: flow.MaxOutageWeight}
	for scanned := range r.requests.visitOpen {
		switch sentTo := scanned.getSentShard(); {
		case r.hasExpired(scanned) || r.shouldShed(scanned, &budget):
			r.finish(scanned, &kv.Reply{Status: kv.StatusTimeout})
		case sentTo != nil && !sentTo.window.IsSuspect() && sentTo.window.IsResendDue(r.now, scanned.getSentAt()):
			pathResend.Record()
			r.route(scanned)
		}
	}
	// A shard without a leader would otherwise keep the IDs of expired requests.
	for _, known := range r.shards {
		if known.leader == "" {
			known.unencodedIDs = slices.DeleteFunc(known.takeRequests(), func(id kv.RequestID) bool { return r.requests.find(id) == nil })
		}
	}
}
