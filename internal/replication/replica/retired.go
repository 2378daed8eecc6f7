package replica

import (
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// ListRetiredShards returns the shards whose descriptors ObserveDescriptor needs, in
// order to delete the files of their corrupt replicas.
func (h *Host) ListRetiredShards() []keyspace.ShardID { return h.registry.ListRetiredShards() }

// confirmReplacement asks the members if descriptor has replaced a retired store. The directory may have descriptor from
// a copy that has run (S28), so only a leader counts whose history agrees with this node's and with each member's that answers.
func (h *Host) confirmReplacement(descriptor keyspace.Descriptor) {
	if !h.registry.HasReplacedStore(descriptor) {
		return
	}
	h.runCallback(func() {
		if h.supervisor.cluster == nil {
			return
		}
		run := h.newRun([]keyspace.ShardID{descriptor.ID})
		run.Seeds = append(run.Seeds, keyspace.ListAddresses(descriptor.Replicas)...)
		run.Survey(nil, func(survey *recovery.Survey) {
			h.mutex.RLock()
			defer h.mutex.RUnlock()
			if h.isClosed {
				return
			}
			for _, leader := range survey.ListConsistentLeaders() {
				h.registry.DestroyReplacedStores(leader.Membership.Descriptor, h.loop)
			}
		})
	})
}
