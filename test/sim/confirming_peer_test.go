package sim

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

var (
	pathOldCopyErased    = coverage.NewPath("sim_old_copy_erased")
	pathHistoryConfirmed = coverage.NewPath("sim_history_confirmed")
)

// eraseOldCopy ends the wait of a replica that reports no confirming peer, if another server's disk is an old copy for that shard.
// If that disk is empty or corrupt instead, it declares it lost. A shorter wait than declarationDelay must end by itself.
func (o *operator) eraseOldCopy() {
	lacksConfirmingPeer := func(status replica.Status) bool { return errors.Is(status.BlockingError, recovery.ErrNoConfirmingPeer) }
	if o.isActive || !slices.ContainsFunc(o.servers, func(s *server) bool { return slices.ContainsFunc(s.getReplicas(), lacksConfirmingPeer) }) {
		o.confirmedAt = o.Now()
	}
	if o.Now()-o.confirmedAt <= declarationDelay {
		return
	}
	for _, waiting := range o.servers {
		for _, status := range waiting.getReplicas() {
			if !lacksConfirmingPeer(status) {
				continue
			}
			o.updateDiskFaults()
			shard := o.replicaMonitor.shards[status.Descriptor.ID]
			index := slices.IndexFunc(o.servers, func(s *server) bool {
				return shard != nil && s != waiting && s.Process() != nil && s.isFaultyFor(shard) && s.hasOldCopy() && o.isFaultAllowed(s, false)
			})
			if index >= 0 {
				pathOldCopyErased.Record()
				s := o.servers[index]
				o.logFault("erase old copy", "host", s.Address())
				o.confirmedAt = o.Now()
				s.Kill()
				s.replaceDisk(simenv.NewDisk())
				// returnReplacedDisk takes the last disk, and the one that the old copy has replaced is newer.
				last := len(s.replacedDisks) - 1
				s.replacedDisks = slices.Concat(s.replacedDisks[last:], s.replacedDisks[:last])
				o.startServer(s)
				return
			}
			index = slices.IndexFunc(o.servers, func(s *server) bool {
				return shard != nil && s != waiting && s.Process() != nil && (s.isFaultyFor(shard) && !s.hasOldCopy() || s.hasCorruptReplica(shard))
			})
			if index >= 0 && o.runningCount == 0 {
				pathHistoryConfirmed.Record()
				o.confirmedAt = o.Now()
				o.declareLost([]*server{o.servers[index]}, func() {})
				return
			}
		}
	}
}
