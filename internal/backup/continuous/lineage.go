package continuous

import (
	"cmp"
	"slices"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
)

// lineage is the part of the archive that this cluster's history knows. It outlasts a chain.
type lineage struct {
	// ClusterID is that of the cluster when the backup was started.
	ClusterID meta.ClusterID `json:",omitzero"`
	LastClaim archive.Claim
	// OpenClaims have yet to be acquired. They end with LastClaim.
	OpenClaims []archive.Claim `json:",omitzero"`
	// SealedTS is a seal that every shard has acknowledged, or zero. A shard without it has lost changes that the archive has.
	SealedTS keyspace.Timestamp `json:",omitzero"`
	// HaltCause says why the backup writes nothing until it is started again, or is empty.
	HaltCause string `json:",omitzero"`
}

// upgradeLineage completes a record of release c7968569, which had the cluster's ID in its chain.
func (r *record) upgradeLineage(clusterID meta.ClusterID) {
	if r.IsRunning && r.Lineage.ClusterID == 0 {
		endTS := cmp.Or(r.Chain.EndTS, max(r.RecoverableUntilTS, keyspace.NewTimestamp(r.StartedAt)))
		r.Lineage = lineage{ClusterID: cmp.Or(r.Chain.ClusterID, clusterID), LastClaim: archive.Claim{UntilTS: endTS}, SealedTS: r.RecoverableUntilTS}
	}
}

// claimWindow calls done with the claims that must be acquired before the manifest of window, which every shard has sealed.
func (r *rounds) claimWindow(window archive.Window, done func([]archive.Claim)) {
	known := &r.record.Lineage
	if known.SealedTS = max(known.SealedTS, window.UntilTS); known.LastClaim.UntilTS < window.UntilTS {
		known.LastClaim = known.LastClaim.GetSuccessor(window, r.service.Runtime.Uint64())
		known.OpenClaims = append(known.OpenClaims, known.LastClaim)
	}
	claims := slices.Clone(known.OpenClaims)
	r.coordinator.saveRecord(r.work, func() { done(claims) })
}

func (l *lineage) closeClaims(acquired []archive.Claim) {
	l.OpenClaims = slices.DeleteFunc(l.OpenClaims, func(claim archive.Claim) bool { return slices.Contains(acquired, claim) })
}

func (r *rounds) isHalted() bool { return r.record.Lineage.HaltCause != "" }

// halt ends all writes, and the hold on the safe point. Only an operator knows which of two histories is the one to keep.
// The backup still counts as running, so its lag raises the alert.
func (r *rounds) halt(cause string) {
	r.work.cancel()
	r.nextRound, r.record.Chain, r.record.Lineage.HaltCause = nil, chain{}, cause
	failureCount.Inc()
	r.service.Logger.Error("the continuous backup has halted", "error", r.getError())
	r.coordinator.saveRecord(r.scope, r.notifySaved)
}
