package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

const backupURL = "file:///backup"

var errDestinationDown = errors.New("the destination is down")

// destination is an object store that outlives simulations, and whose requests can fail.
type destination struct {
	objectstore.Store
	disk   *simenv.Disk
	random *rand.Rand
	// A write that fails may have taken effect.
	failureRate  float64
	requestCount int
}

func newDestination(seed uint64) *destination {
	disk := simenv.NewDisk()
	return &destination{Store: objectstore.NewDirectory(disk.FS(), "/backup"), disk: disk, random: rand.New(rand.NewPCG(seed, 2))}
}

func (d *destination) getSettings() *continuous.Settings {
	return &continuous.Settings{OpenStore: func(string) (objectstore.Store, error) { return d, nil }}
}

func (d *destination) drawFailure() error {
	if d.requestCount++; d.random.Float64() < d.failureRate {
		return errDestinationDown
	}
	return nil
}

func (d *destination) Put(ctx context.Context, name string, data []byte) error {
	err := d.drawFailure()
	if err == nil || d.failureRate < 1 && d.random.IntN(2) == 0 {
		err = errors.Join(err, d.Store.Put(ctx, name, data))
	}
	return err
}

func (d *destination) Get(ctx context.Context, names ...string) ([][]byte, error) {
	if err := d.drawFailure(); err != nil {
		return nil, err
	}
	return d.Store.Get(ctx, names...)
}

func (d *destination) List(ctx context.Context, directory, startAfter string) ([]objectstore.Entry, error) {
	if err := d.drawFailure(); err != nil {
		return nil, err
	}
	return d.Store.List(ctx, directory, startAfter)
}

// callBackups repeats a call at the first gateway until its answer is not a retryable error.
func callBackups[Request, Response any](
	c *cluster, invoke func(continuous.Client, Request, func(Response, error)), request Request,
) (response Response, err error) {
	c.waitUntil(fmt.Sprintf("the answer to a %T", request), func() error {
		response, err = waitForResult(c.simulation, func(done func(Response, error)) {
			invoke(continuous.Client{Metadata: c.gateways[0].metaClient}, request, done)
		})
		if history.IsRetryable(err) {
			return err
		}
		return nil
	})
	return response, err
}

func (s *simulation) checkNoError(err error) {
	if err != nil {
		s.failf("%v", err)
	}
}

func (c *cluster) getBackupStatus() *jorvikv1.ContinuousBackup {
	backup, err := callBackups(c, continuous.Client.Get, new(jorvikv1.GetContinuousBackupRequest))
	c.checkNoError(err)
	return backup
}

// startBackup returns once the first base is complete.
func (c *cluster) startBackup() *jorvikv1.ContinuousBackup {
	_, err := callBackups(c, continuous.Client.Start, &jorvikv1.StartContinuousBackupRequest{Url: backupURL})
	c.checkNoError(err)
	return c.waitForBackup(time.Time{})
}

// waitForBackup returns once the recoverable times have reached until.
func (c *cluster) waitForBackup(until time.Time) (backup *jorvikv1.ContinuousBackup) {
	c.waitUntil("a recoverable time of "+until.String(), func() error {
		if backup = c.getBackupStatus(); backup.RecoverableUntil == nil || backup.RecoverableUntil.AsTime().Before(until) {
			return fmt.Errorf("the status is {%v}", backup)
		}
		return nil
	})
	return backup
}

// restoreBackup polls as the client does, and calls onProgress until that returns false. A zero until is the latest time.
func (c *cluster) restoreBackup(
	until time.Time, onProgress func(*jorvikv1.RestoreContinuousBackupResponse) bool,
) (*jorvikv1.RestoreContinuousBackupResponse, error) {
	request := &jorvikv1.RestoreContinuousBackupRequest{RequestId: c.Random().Uint64() | 1, Url: backupURL}
	if !until.IsZero() {
		request.Until = timestamppb.New(until)
	}
	for deadline := c.Now() + 5*recoveryTimeout; c.Now() < deadline; {
		progress, err := callBackups(c, continuous.Client.Restore, proto.CloneOf(request))
		if err != nil || progress.IsFinished || onProgress != nil && !onProgress(progress) {
			return progress, err
		}
		request.SnapshotTs = progress.SnapshotTs
	}
	c.failf("liveness: the restore has not finished")
	return nil, nil
}

// reportFailure, if deferred, turns a failure outside runSimulation into one of the test.
func reportFailure(t *testing.T) {
	switch recovered := recover().(type) {
	case nil:
	case failure:
		t.Error(recovered.error)
	default:
		panic(recovered)
	}
}
