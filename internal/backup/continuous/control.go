package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// controlTimeout bounds a start and a stop. It is below the timeout of the gateway's call.
	controlTimeout = 6 * time.Second
	// On a slow destination a stop waits for stopRoundCount rounds, up to maxStopTimeout. Its caller repeats the call meanwhile.
	stopRoundCount = 3
	maxStopTimeout = 20 * time.Second
	// If another history has written within recentWriteAge, a start watches the destination for a round and watchMargin.
	recentWriteAge = time.Minute
	watchMargin    = 500 * time.Millisecond
	// maxKnownArchiveCount bounds the archives that the record remembers.
	maxKnownArchiveCount = 64

	restartAdvice = "run `jorvik backup stop` and then `jorvik backup start`"
)

// knownArchive is one that this cluster has written to, or tried to create.
type knownArchive struct {
	ID archive.ID
	// PendingURL is set until the header has been written or seen there. Its write may take effect at any time, so each attempt writes the same one.
	PendingURL string `json:",omitzero"`
}

// addKnownArchive makes added the newest entry.
func (r *record) addKnownArchive(added knownArchive) {
	known := append(slices.DeleteFunc(r.KnownArchives, func(each knownArchive) bool { return each.ID == added.ID }), added)
	r.KnownArchives = known[max(len(known)-maxKnownArchiveCount, 0):]
}

// beginControl returns a scope that ends with the first call of finish, or else with onTimeout.
func (c *coordinator) beginControl(timeout time.Duration, onTimeout func()) (within scope, finish func()) {
	within, c.isControlling = c.derive(), true
	finish = func() {
		within.cancel()
		c.isControlling = false
	}
	within.after(timeout, func() {
		finish()
		onTimeout()
	})
	return within, finish
}

func (c *coordinator) respondWhenSaved(done statusCallback) {
	c.saveRecord(c.scope, func() { done(c.getStatus(), nil) })
}

// startCall is one attempt to start the backup.
type startCall struct {
	scope
	coordinator *coordinator
	target      destination
	finish      func(error)
	// presentTS is from after the call, once it opens an archive.
	presentTS keyspace.Timestamp
}

func (c *coordinator) startBackup(request *jorvikv1.StartContinuousBackupRequest, done statusCallback) {
	isWriting := c.rounds != nil && !c.rounds.isHalted()
	if isWriting && (request.Url != c.record.URL || request.Recipient != c.record.Recipient) {
		done(nil, status.Errorf(codes.FailedPrecondition,
			"a backup to %s is running, with the recipient %q; stop it first", c.record.URL, c.record.Recipient))
		return
	}
	within, finish := c.beginControl(controlTimeout, func() {
		done(nil, status.Errorf(codes.FailedPrecondition, "%s did not answer within %v", request.Url, controlTimeout))
	})
	s := &startCall{scope: within, coordinator: c, target: destination{URL: request.Url, Recipient: request.Recipient}, finish: func(err error) {
		if finish(); err != nil {
			done(nil, status.Error(codes.FailedPrecondition, getErrorMessage(err)))
			return
		}
		c.respondWhenSaved(done)
	}}
	if isWriting {
		s.verifyRunningBackup()
	} else {
		getTimestamp(s.coordinator.service, s.scope, s.openArchive)
	}
}

// useStore calls next after work has succeeded, and otherwise ends the call.
func (s *startCall) useStore(work func(context.Context, objectstore.Store) error, next func()) {
	s.coordinator.service.useStore(s.scope, s.target.URL, work, func(err error) {
		if err != nil {
			s.finish(err)
			return
		}
		next()
	})
}

// verifyRunningBackup creates no archive in place of a missing one, because a directory that is not mounted looks the same.
func (s *startCall) verifyRunningBackup() {
	r := s.coordinator.rounds
	r.runCheck(s.scope, func(err error) {
		switch {
		case getErrorCode(err) == codes.DataLoss:
			s.finish(fmt.Errorf("the running backup cannot write: %s; if the destination has been emptied or replaced, %s", getErrorMessage(err), restartAdvice))
		case err != nil:
			s.finish(fmt.Errorf("the running backup cannot write: %s", getErrorMessage(err)))
		case r.isHalted():
			getTimestamp(s.coordinator.service, s.scope, s.openArchive)
		default:
			s.finish(nil)
		}
	})
}

// openArchive accepts this cluster's earlier archive, or creates one. An accepted loss changes the cluster's ID, but not what its record knows.
func (s *startCall) openArchive(presentTS keyspace.Timestamp, err error) {
	if s.presentTS = presentTS; err != nil {
		s.finish(err)
		return
	}
	record, clusterID := &s.coordinator.record, s.coordinator.service.Metadata.GetClusterID().String()
	var header archive.Header
	newID := s.selectNewID()
	s.useStore(func(ctx context.Context, store objectstore.Store) (err error) {
		if header, err = archive.ReadHeader(ctx, store); errors.Is(err, objectstore.ErrNotFound) {
			return archive.CheckEmpty(ctx, store, newID)
		}
		return err
	}, func() {
		isKnown := header.ID == record.BackupID || slices.ContainsFunc(record.KnownArchives, func(known knownArchive) bool { return known.ID == header.ID })
		switch s.target.BackupID = header.ID; {
		case header.ID == "":
			s.createArchive(newID, clusterID)
		case header.ClusterID == clusterID || isKnown:
			s.findEnd()
		default:
			s.finish(fmt.Errorf("%s: it holds the backup of cluster %s, and this is %s; name another URL", s.target.URL, header.ClusterID, clusterID))
		}
	})
}

// selectNewID returns the ID of an earlier attempt at the same URL, or else a random one.
func (s *startCall) selectNewID() archive.ID {
	for _, known := range s.coordinator.record.KnownArchives {
		if known.PendingURL == s.target.URL {
			return known.ID
		}
	}
	runtime := s.coordinator.service.Runtime
	return archive.ID(fmt.Sprintf("%016x%016x", runtime.Uint64(), runtime.Uint64()))
}

// createArchive replicates id before it writes the header.
func (s *startCall) createArchive(id archive.ID, clusterID string) {
	c := s.coordinator
	s.target.BackupID = id
	c.record.addKnownArchive(knownArchive{id, s.target.URL})
	c.saveRecord(s.scope, func() {
		s.useStore(func(ctx context.Context, store objectstore.Store) error {
			return archive.Create(ctx, store, id, clusterID)
		}, func() {
			// The header may be beneath a mount point. An archive with the same ID on the mount could not be told from it.
			c.record.addKnownArchive(knownArchive{ID: id})
			c.saveRecord(s.scope, func() { s.confirmArchive(archive.Claim{}) })
		})
	})
}

// findEnd starts the chain after everything in the archive, unless another history is still writing to it.
func (s *startCall) findEnd() {
	var known lineage
	if record := &s.coordinator.record; record.BackupID == s.target.BackupID {
		known = record.Lineage
		known.OpenClaims = slices.Clone(known.OpenClaims)
	}
	recentTS := keyspace.NewTimestamp(s.presentTS.Time().Add(-recentWriteAge))
	var last, end archive.Claim
	s.useStore(func(ctx context.Context, store objectstore.Store) (err error) {
		if last, err = archive.SettleClaims(ctx, store, known.LastClaim, known.OpenClaims); err == nil {
			last.UntilTS = max(last.UntilTS, recentTS)
			end, err = archive.ReadEnd(ctx, store, last)
		}
		return err
	}, func() {
		switch {
		case end.UntilTS.Time().After(s.presentTS.Time().Add(controlTimeout)):
			s.finish(fmt.Errorf("%s: it has changes until %s, which is ahead of this cluster's clock; name another URL",
				s.target.URL, archive.FormatTime(end.UntilTS)))
		case end == last || end.UntilTS == recentTS:
			s.confirmArchive(end)
		default:
			s.after(s.coordinator.service.RoundInterval+watchMargin, func() { s.startIfUnchanged(end) })
		}
	})
}

func (s *startCall) startIfUnchanged(end archive.Claim) {
	s.useStore(func(ctx context.Context, store objectstore.Store) error {
		err := archive.CheckEnd(ctx, store, end)
		if errors.Is(err, archive.ErrOtherWriter) {
			return errors.New("a cluster with the same origin as this one is still writing to it; stop that backup first, or name another URL")
		}
		return err
	}, func() { s.confirmArchive(end) })
}

// confirmArchive starts the chain unless the other voters deny the header. A leader without its mount has put that on its own disk.
func (s *startCall) confirmArchive(end archive.Claim) {
	address := s.coordinator.service.Address
	lookup := task{Destination: s.target, Check: &check{IsHeaderOnly: true}, Timeout: minTimeouts[kindManifest]}
	s.coordinator.confirmWrite(s.scope, address, lookup, func(isDenied bool) {
		if isDenied {
			s.finish(fmt.Errorf("%s: server %s has a header there that no other server finds; every server needs the same storage at the URL",
				s.target.URL, address))
			return
		}
		s.startChain(end)
	})
}

func (s *startCall) startChain(end archive.Claim) {
	c := s.coordinator
	if c.rounds != nil {
		c.rounds.cancel()
	}
	if c.record.BackupID != "" {
		c.record.addKnownArchive(knownArchive{ID: c.record.BackupID})
	}
	c.record.addKnownArchive(knownArchive{ID: s.target.BackupID})
	c.record = record{
		destination: s.target, IsRunning: true, StartedAt: s.presentTS.Time(),
		Lineage:       lineage{ClusterID: c.service.Metadata.GetClusterID(), LastClaim: end},
		KnownArchives: c.record.KnownArchives, AnsweredRequestIDs: c.record.AnsweredRequestIDs,
	}
	c.service.Logger.Info("continuous backup started", "url", s.target.URL)
	c.rounds = startRounds(c)
	s.finish(nil)
}

// stopBackup first waits for the present to become recoverable. Otherwise it still stops, and the status keeps the failure until the next start.
func (c *coordinator) stopBackup(done statusCallback) {
	if c.rounds == nil {
		c.saveRecord(c.scope, func() {
			failure := c.record.StopFailure
			c.reportStatus(func(backup *jorvikv1.ContinuousBackup, err error) {
				backup.Error = failure // The destination of an old backup may be gone for good.
				done(backup, err)
			})
		})
		return
	}
	stop := func(failure string) {
		c.rounds.cancel()
		c.rounds, c.record.IsRunning, c.record.Chain, c.record.StopFailure = nil, false, chain{}, failure
		lagGauge.Set(0)
		c.service.Logger.Info("continuous backup stopped", "url", c.record.URL)
		c.respondWhenSaved(done)
	}
	timeout := min(max(controlTimeout, stopRoundCount*c.record.RoundDuration), maxStopTimeout).Round(time.Second)
	within, finish := c.beginControl(timeout, func() {
		stop(cmp.Or(c.rounds.getError(), fmt.Sprintf("the servers did not finish within %v", timeout)))
	})
	c.rounds.awaitPresent(within, func() {
		finish()
		stop(c.record.Lineage.HaltCause)
	})
}
