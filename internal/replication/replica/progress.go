package replica

// A leader's loop is given a task after probeHeartbeatCount heartbeats, and must run it by maxStalledHeartbeatCount.
const (
	probeHeartbeatCount      = 5
	maxStalledHeartbeatCount = 20
)

// checkLoopProgress is called for each heartbeat of a leader, and reports whether its loop still runs tasks. The
// host sends heartbeats from another loop, so a blocked leader would otherwise keep its followers from electing.
func (r *replica) checkLoopProgress() bool {
	count := r.stalledHeartbeatCount.Add(1)
	if count == probeHeartbeatCount {
		r.loop.Post(func() { r.stalledHeartbeatCount.Store(0) })
	}
	return count <= maxStalledHeartbeatCount
}
