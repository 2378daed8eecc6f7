package router

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// contentionTimeout forgets a contended key. Each resend of a waiter renews it.
const contentionTimeout = 2 * flow.ResendInterval

// contendedKey is a key for which a shard has reported a waiter.
type contendedKey struct {
	window    flow.Window
	noticedAt time.Duration
	position  keyspace.Position
}

// GetShardWindow returns the window of the shard that holds position. If that is
// suspect, the router looks for the shard's leader.
func (r *Router) GetShardWindow(position keyspace.Position) *flow.Window {
	target := r.findShard(position)
	if target == nil {
		r.config.Directory.Refresh(position)
		return &r.unroutedWindow
	}
	if target.window.IsSuspect() {
		target.neededAt = r.now
		r.startTicking()
	}
	return &target.window
}

// positionFilter has a bit for the position of each contended key.
type positionFilter [64]uint64

func (f *positionFilter) add(position keyspace.Position) { f[position/64%64] |= 1 << (position % 64) }

func (f *positionFilter) mayContain(position keyspace.Position) bool {
	return f[position/64%64]&(1<<(position%64)) != 0
}

// MayBeContended reports whether FindKeyWindow may find a key at position. It spares most keys that lookup.
func (r *Router) MayBeContended(position keyspace.Position) bool {
	return len(r.contendedKeys) > 0 && r.contendedPositions.mayContain(position)
}

// FindKeyWindow returns the window of key, or nil unless it is contended.
func (r *Router) FindKeyWindow(key []byte) *flow.Window {
	if contended := r.contendedKeys[string(key)]; contended != nil {
		return &contended.window
	}
	return nil
}

// HasRecentWaiter reports whether a new command on key would probably wait too.
func (r *Router) HasRecentWaiter(key []byte) bool {
	const maxNoticeAge = 50 * time.Millisecond
	contended := r.contendedKeys[string(key)]
	return contended != nil && r.now-contended.noticedAt < maxNoticeAge
}

// handleWaitNotice moves a write from its shard's window to its key's, because a
// waiter is no backlog of the shard.
func (r *Router) handleWaitNotice(waiter *request) {
	if waiter.window == nil {
		return
	}
	var command kv.Command
	if reader := wire.NewReader(waiter.handler.AppendCommand(nil, waiter.id, int(waiter.tag))); command.Decode(&reader) != nil {
		return
	}
	key := r.contendedKeys[string(command.Key)]
	if key == nil {
		key = &contendedKey{position: waiter.position, window: flow.Window{Floor: flow.KeyFloor, Horizon: flow.KeyHorizon}}
		r.contendedKeys[string(command.Key)] = key
		r.contendedPositions.add(key.position)
	}
	key.noticedAt, key.window.MayExhaust = r.now, key.window.MayExhaust || command.MayExhaust
	r.moveToWindow(waiter, &key.window, !waiter.isWaiting)
	waiter.isWaiting = true
}

func (r *Router) moveToWindow(moved *request, window *flow.Window, isAnswered bool) {
	if moved.window == window {
		return
	}
	if moved.window != nil {
		moved.releaseWindow(r.now, isAnswered)
	}
	moved.window = window
	window.AcquireUnits(1 + int(moved.listedCount))
}

func (r *request) releaseWindow(now time.Duration, isAnswered bool) {
	r.window.ReleaseUnits(now, 1+int(r.listedCount), isAnswered)
}

func (r *Router) pruneContendedKeys() {
	r.contendedPositions = positionFilter{}
	for name, key := range r.contendedKeys {
		if r.now-key.noticedAt > contentionTimeout {
			delete(r.contendedKeys, name)
		} else {
			r.contendedPositions.add(key.position)
		}
	}
}

func (r *Router) updateRoundTrip() {
	if r.config.Links == nil {
		return
	}
	r.roundTrip = r.config.Links.GetRoundTrip()
	for _, known := range r.shards {
		known.window.SetRoundTrip(r.roundTrip)
	}
}
