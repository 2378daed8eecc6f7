package raftlog

// CheckIntegrity returns nil if the group's hard state, metadata, last entry and
// retained entries can be trusted. Otherwise the error wraps ErrCorrupt.
func (g *Group) CheckIntegrity() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.corruption
}
