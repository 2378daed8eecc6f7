package jorvikv1

// HeartbeatHeader is the gRPC metadata key with which a WatchItems call asks for heartbeats. Its value is "1".
const HeartbeatHeader = "jorvik-heartbeat"

// IsHeartbeat reports whether the response is empty, and so only confirms that no item has changed.
func (x *WatchItemsResponse) IsHeartbeat() bool {
	return x.SnapshotTs == 0 && len(x.Items) == 0
}
