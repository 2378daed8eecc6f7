package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
)

// controlTimeout bounds a start and a stop. It is below the timeout of the gateway's call.
const controlTimeout = 6 * time.Second

type statusCallback = func(*jorvikv1.ContinuousBackup, error)

func (c *coordinator) getStatus() *jorvikv1.ContinuousBackup {
	record := &c.record
	backup := &jorvikv1.ContinuousBackup{Url: record.URL, Recipient: record.Recipient, IsRunning: record.IsRunning}
	if record.RecoverableUntilTS != 0 {
		backup.RecoverableFrom = timestamppb.New(record.RecoverableFromTS.Time())
		backup.RecoverableUntil = timestamppb.New(record.RecoverableUntilTS.Time())
	}
	if c.rounds != nil {
		backup.LagMs, backup.Error = c.getLag().Milliseconds(), c.rounds.getError()
		backup.IsWritingBase = record.Chain.BaseTS == 0 || record.Chain.PendingBaseTS != 0
	}
	return backup
}

func (c *coordinator) getLag() time.Duration {
	since := c.record.StartedAt
	if c.record.RecoverableUntilTS != 0 {
		since = c.record.RecoverableUntilTS.Time()
	}
	return max(c.service.Runtime.WallTime().Sub(since), 0)
}

// beginControl returns a scope that ends with the first call of finish, or else with onTimeout.
func (c *coordinator) beginControl(onTimeout func()) (within scope, finish func()) {
	within, c.isControlling = c.derive(), true
	finish = func() {
		within.cancel()
		c.isControlling = false
	}
	within.after(controlTimeout, func() {
		finish()
		onTimeout()
	})
	return within, finish
}

func (c *coordinator) respondWhenSaved(done statusCallback) {
	c.saveRecord(c.scope, func() { done(c.getStatus(), nil) })
}

func (c *coordinator) startBackup(request *jorvikv1.StartContinuousBackupRequest, done statusCallback) {
	if c.record.IsRunning && request.Url == c.record.URL && request.Recipient == c.record.Recipient {
		c.respondWhenSaved(done)
		return
	}
	if c.record.IsRunning {
		done(nil, status.Errorf(codes.FailedPrecondition,
			"a backup to %s is running, with the recipient %q; stop it first", c.record.URL, c.record.Recipient))
		return
	}
	within, finish := c.beginControl(func() {
		done(nil, status.Errorf(codes.FailedPrecondition, "%s did not answer within %v", request.Url, controlTimeout))
	})
	runtime, formerID := c.service.Runtime, c.record.BackupID
	header := archive.Header{
		ID:        archive.ID(fmt.Sprintf("%016x%016x", runtime.Uint64(), runtime.Uint64())),
		ClusterID: c.service.Metadata.GetClusterID().String(),
	}
	c.service.useStore(within, request.Url, func(ctx context.Context, store objectstore.Store) error {
		return claimArchive(ctx, store, &header, formerID)
	}, func(err error) {
		if finish(); err != nil {
			done(nil, status.Error(codes.FailedPrecondition, getErrorMessage(err)))
			return
		}
		c.record = record{
			destination: destination{request.Url, header.ID, request.Recipient}, IsRunning: true, StartedAt: runtime.WallTime(),
			AnsweredRequestIDs: c.record.AnsweredRequestIDs,
		}
		c.service.Logger.Info("continuous backup started", "url", request.Url)
		c.rounds = startRounds(c)
		c.respondWhenSaved(done)
	})
}

// claimArchive creates the archive of header, or replaces header with that of this cluster's earlier one.
// An accepted loss changes the cluster's ID, so it also accepts formerID.
func claimArchive(ctx context.Context, store objectstore.Store, header *archive.Header, formerID archive.ID) error {
	switch existing, err := archive.ReadHeader(ctx, store); {
	case errors.Is(err, objectstore.ErrNotFound):
		return archive.Create(ctx, store, header.ID, header.ClusterID)
	case err != nil:
		return err
	case existing.ClusterID != header.ClusterID && existing.ID != formerID:
		return fmt.Errorf("it holds the backup of cluster %s, and this is %s; name another URL", existing.ClusterID, header.ClusterID)
	default:
		*header = existing
		return nil
	}
}

// stopBackup first waits for the present to become recoverable. If that times out, it stops and sets Error.
func (c *coordinator) stopBackup(done statusCallback) {
	if c.rounds == nil {
		c.respondWhenSaved(done)
		return
	}
	stop := func(failure string) {
		c.rounds.cancel()
		c.rounds, c.record.IsRunning, c.record.Chain = nil, false, chain{}
		lagGauge.Set(0)
		c.service.Logger.Info("continuous backup stopped", "url", c.record.URL)
		c.saveRecord(c.scope, func() {
			backup := c.getStatus()
			backup.Error = failure
			done(backup, nil)
		})
	}
	within, finish := c.beginControl(func() {
		stop(cmp.Or(c.rounds.getError(), fmt.Sprintf("the servers did not finish within %v", controlTimeout)))
	})
	c.rounds.awaitPresent(within, func() {
		finish()
		stop("")
	})
}
