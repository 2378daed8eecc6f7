package continuous

import (
	"context"
	"errors"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// An audit lists every manifest, so the pause after it is auditPauseFactor times its duration, or minAuditPause.
	minAuditPause    = 10 * time.Second
	auditPauseFactor = 100
)

// check asks a server what the destination holds.
type check struct {
	// LastClaim, unless nil, must be the end of the archive.
	LastClaim *archive.Claim `json:",omitzero"`
	// AuditedTS, unless zero, asks for the first base from which the times until it can be restored.
	AuditedTS keyspace.Timestamp `json:",omitzero"`
	// Written, unless zero, asks only whether its manifest exists.
	Written archive.Window `json:",omitzero"`
	// IsHeaderOnly asks only whether the archive's header exists.
	IsHeaderOnly bool `json:",omitzero"`
}

// checkResult describes the destination.
type checkResult struct {
	// Conflict says how another history has written to it, or is empty.
	Conflict string               `json:",omitzero"`
	Bases    []keyspace.Timestamp `json:",omitzero"`
	// FirstBaseTS is zero if AuditedTS cannot be restored.
	FirstBaseTS keyspace.Timestamp `json:",omitzero"`
	// IsFound answers Written and IsHeaderOnly.
	IsFound bool `json:",omitzero"`
}

// takeConflict turns a conflict into a result, because no other server would avoid it.
func (c *checkResult) takeConflict(err error) error {
	if errors.Is(err, archive.ErrOtherWriter) || errors.Is(err, archive.ErrForked) {
		c.Conflict = err.Error()
		return nil
	}
	return err
}

func startCheckTask(s *Service, t *hostedTask, store objectstore.Store, done func(*taskResult, error)) {
	result := new(taskResult)
	s.runTimedRequest(t, t.Timeout, func(ctx context.Context) (err error) {
		result.checkResult, err = t.Check.run(ctx, store, t.Destination.BackupID)
		return err
	}, func(err error) { done(result, err) })
}

func (c *check) run(ctx context.Context, store objectstore.Store, id archive.ID) (result checkResult, err error) {
	if c.IsHeaderOnly {
		err = archive.CheckID(ctx, store, id)
		if result.IsFound = err == nil; archive.IsDamage(err) {
			err = nil
		}
		return result, err
	}
	if c.Written.UntilTS != 0 { // A server that finds another archive denies the manifest. One without any header may only lack its mount.
		if result.IsFound, err = archive.HasManifest(ctx, store, c.Written); err == nil && !result.IsFound {
			if err = archive.CheckID(ctx, store, id); errors.Is(err, archive.ErrDamaged) {
				err = nil
			}
		}
		return result, err
	}
	reads := []func() error{func() error { return archive.CheckID(ctx, store, id) }}
	if c.LastClaim != nil {
		reads = append(reads, func() error { return archive.CheckEnd(ctx, store, *c.LastClaim) })
	}
	err = objectstore.RunReads(store, append(reads, func() (err error) {
		if c.AuditedTS != 0 {
			result.FirstBaseTS, err = findFirstBase(ctx, store, c.AuditedTS)
		} else {
			result.Bases, err = archive.ListBases(ctx, store)
		}
		return err
	})...)
	err = result.takeConflict(err)
	return result, err
}

// findFirstBase returns zero if a manifest that endTS needs is missing.
func findFirstBase(ctx context.Context, store objectstore.Store, endTS keyspace.Timestamp) (baseTS keyspace.Timestamp, err error) {
	catalog, err := archive.ReadCatalog(ctx, store)
	if err == nil {
		baseTS, err = catalog.FindFirstBase(endTS)
	}
	if errors.Is(err, archive.ErrNotRecoverable) && !errors.Is(err, archive.ErrForked) {
		return 0, nil
	}
	return baseTS, err
}

// auditChain repeatedly compares the recoverable times with the names of the manifests.
func (r *rounds) auditChain() {
	chain, startedAt := &r.record.Chain, r.service.Runtime.Now()
	baseTS := chain.BaseTS
	if baseTS == 0 {
		r.work.after(minAuditPause, r.auditChain)
		return
	}
	r.coordinator.runManifestTask(r.work, task{Check: &check{AuditedTS: r.record.RecoverableUntilTS}}, func(result *taskResult, err error) {
		pause := minAuditPause
		if err == nil { // The rounds report a destination that fails.
			pause = max(pause, auditPauseFactor*(r.service.Runtime.Now()-startedAt))
		}
		switch r.work.after(pause, r.auditChain); {
		case err != nil || chain.BaseTS != baseTS: // A prune may have deleted the audited time behind the new base.
		case result.Conflict != "":
			r.record.RecoverableFromTS, r.record.RecoverableUntilTS = 0, 0
			r.halt(result.Conflict)
		case result.FirstBaseTS == 0:
			r.requireBase("a manifest has been deleted")
		default:
			r.record.RecoverableFromTS = max(r.record.RecoverableFromTS, result.FirstBaseTS)
		}
	})
}
