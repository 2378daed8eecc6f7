package replica

// PeriodicEntryCounter is implemented by the Group of a Host.
type PeriodicEntryCounter interface {
	// CountPeriodicEntry may be called by StateMachine.Apply, for an entry that is logged even while the
	// shard is idle. Such an entry does not postpone the checkpoint of an idle replica.
	CountPeriodicEntry()
}

var _ PeriodicEntryCounter = (*machineGroup)(nil)

func (g *machineGroup) CountPeriodicEntry() { g.replica.periodicEntryCount++ }
