package placement

import "slices"

// hasCapacity reports whether the node's disk can take addedBytes beside the snapshots of its lagging learners.
// Those count whole until they have caught up, which can only delay an addition.
func (n *nodeState) hasCapacity(addedBytes int64) bool {
	return n.UsableBytes == nil || n.incomingBytes+addedBytes <= *n.UsableBytes
}

// blocksOwnSnapshot reports whether learner has stalled because a snapshot does not fit beside its old store.
// Its removal then makes room for its successor on the same node. That is no help on a disk that is full anyway.
func (s *shardState) blocksOwnSnapshot(learner member) bool {
	node := learner.node
	currentVoters := slices.DeleteFunc(slices.Clone(s.voters), func(m member) bool { return m.isLagging || !s.canUse(m.node) })
	return slices.Contains(s.Stalled, learner.ID) && node.HasDiskFault && !node.hasCapacity(0) && *node.UsableBytes > 0 &&
		len(currentVoters) >= ReplicationFactor-1
}
