package sim

import (
	"errors"
	"slices"

	"github.com/jorvik-market/jorvik/internal/coverage"
	"github.com/jorvik-market/jorvik/internal/recovery"
	"github.com/jorvik-market/jorvik/internal/simenv"
)

var pathOldCopyErased = coverage.NewPath("sim_old_copy_erased")

// eraseOldCopy ends the wait of a replica that reports no witness, if another server's disk is faulty for that shard.
func (o *operator) eraseOldCopy() {
	if o.isActive {
		return
	}
	for _, waiting := range o.servers {
		for _, status := range waiting.getReplicas() {
			if !errors.Is(status.Obstacle, recovery.ErrNoWitness) {
				continue
			}
			o.updateDiskFaults()
			shard := o.replicaMonitor.shards[status.Descriptor.ID]
			index := slices.IndexFunc(o.servers, func(s *server) bool {
				return shard != nil && s != waiting && s.Process() != nil && s.isFaultyFor(shard) && o.isFaultAllowed(s, false)
			})
			if index >= 0 {
				pathOldCopyErased.Record()
				s := o.servers[index]
				o.logFault("erase old copy", "host", s.Address())
				s.Kill()
				s.replaceDisk(simenv.NewDisk())
				o.startServer(s)
				return
			}
		}
	}
}
