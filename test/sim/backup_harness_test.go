package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

const (
	backupURL          = "file:///backup"
	maxBlockedDuration = 12 * time.Second
)

var errDestinationDown = errors.New("the destination is down")

// destination is an object store that outlives simulations, and whose requests can fail.
type destination struct {
	objectstore.Store
	disk   *simenv.Disk
	random *rand.Rand
	// A write that fails may have taken effect.
	failureRate  float64
	requestCount int
	// isLate, unless nil, selects the writes that time out. They take effect with applyLateWrite.
	isLate     func(name string) bool
	lateWrites []func() error
	// isBlocked, unless nil, selects the calls that drawDelay delays.
	isBlocked func() bool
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
	if ctx.Err() != nil || d.isLate != nil && d.isLate(name) {
		data = bytes.Clone(data)
		d.lateWrites = append(d.lateWrites, func() error { return d.Store.Put(context.Background(), name, data) })
		return objectstore.ErrTimeout
	}
	err := d.drawFailure()
	if err == nil || d.failureRate < 1 && d.random.IntN(2) == 0 {
		err = errors.Join(err, d.Store.Put(ctx, name, data))
	}
	return err
}

// applyLateWrite completes a random one, if there is any.
func (d *destination) applyLateWrite(s *simulation) {
	if len(d.lateWrites) > 0 {
		index := d.random.IntN(len(d.lateWrites))
		s.checkNoError(d.lateWrites[index]())
		d.lateWrites = slices.Delete(d.lateWrites, index, index+1)
	}
}

// injectDelays makes some writes take effect late, and some calls block, while isActive holds.
func (d *destination) injectDelays(s *simulation, isActive func() bool) {
	lateRate, blockedRate := drawElement(d.random, 0, 0.02, 0.1), drawElement(d.random, 0, 0.005, 0.03)
	d.isLate = func(string) bool { return isActive() && d.random.Float64() < lateRate }
	d.isBlocked = func() bool { return isActive() && d.random.Float64() < blockedRate }
	s.repeatWhile(func() bool { return true }, time.Second, func() { d.applyLateWrite(s) })
}

func (d *destination) drawDelay(keyspace.Address) time.Duration {
	if d.isBlocked == nil || !d.isBlocked() {
		return 0
	}
	return time.Duration(d.random.Int64N(int64(maxBlockedDuration)))
}

// blockingRuntime delays the background calls of the backup service, which are its reads of replicas and its requests.
type blockingRuntime struct {
	*simenv.Process
	getDelay func() time.Duration
}

func (c *cluster) getServerRuntime(s *server) loop.Runtime {
	if c.scenario.sumBackupLatency != nil {
		return latencyRuntime{s.Process(), c.scenario.sumBackupLatency}
	}
	if c.scenario.getBackupDelay == nil {
		return s.Process()
	}
	return blockingRuntime{s.Process(), func() time.Duration { return c.scenario.getBackupDelay(s.Address()) }}
}

func (r blockingRuntime) NewLoop(name string) loop.Loop {
	if name != "backup" {
		return r.Process.NewLoop(name)
	}
	return blockingLoop{r.Process.NewLoop(name), r.getDelay}
}

type blockingLoop struct {
	loop.Loop
	getDelay func() time.Duration
}

func (l blockingLoop) Background(work, done func()) {
	l.After(l.getDelay(), func() { l.Loop.Background(work, done) })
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

func (c *cluster) requestBackupStart(url string) error {
	_, err := callBackups(c, continuous.Client.Start, &jorvikv1.StartContinuousBackupRequest{Url: url})
	return err
}

// startBackup returns once the first base is complete.
func (c *cluster) startBackup() *jorvikv1.ContinuousBackup {
	c.checkNoError(c.requestBackupStart(backupURL))
	return c.waitForBackup(time.Time{})
}

func (c *cluster) stopBackup() *jorvikv1.ContinuousBackup {
	stopped, err := callBackups(c, continuous.Client.Stop, new(jorvikv1.StopContinuousBackupRequest))
	c.checkNoError(err)
	return stopped.Backup
}

// waitForBackup returns once the recoverable times have reached until.
func (c *cluster) waitForBackup(until time.Time) (backup *jorvikv1.ContinuousBackup) {
	c.waitUntil("a recoverable time of "+until.String(), func() error {
		backup = c.getBackupStatus()
		return checkRecoverable(backup, until)
	})
	return backup
}

func checkRecoverable(backup *jorvikv1.ContinuousBackup, until time.Time) error {
	if backup.RecoverableUntil == nil || backup.RecoverableUntil.AsTime().Before(until) {
		return fmt.Errorf("the status is {%v}", backup)
	}
	return nil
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
