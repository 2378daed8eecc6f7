package continuous

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// verifyTimeout bounds the requests with which a status checks the times of a backup that writes nothing.
const verifyTimeout = 2 * time.Second

type statusCallback = func(*jorvikv1.ContinuousBackup, error)

func (c *coordinator) getStatus() *jorvikv1.ContinuousBackup {
	record := &c.record
	backup := &jorvikv1.ContinuousBackup{Url: record.URL, Recipient: record.Recipient, IsRunning: record.IsRunning, Error: record.StopFailure}
	setRecoverableTimes(backup, record.RecoverableFromTS, record.RecoverableUntilTS)
	if r := c.rounds; r != nil {
		backup.LagMs, backup.Error = r.getLag().Milliseconds(), r.getError()
		backup.IsWritingBase = !r.isHalted() && (record.Chain.BaseTS == 0 || record.Chain.PendingBaseTS != 0)
		if r.round.headerFailureCount >= maxHeaderFailureCount && !r.isHalted() {
			setRecoverableTimes(backup, 0, 0)
			backup.Error += "; if the destination has been emptied or replaced, " + restartAdvice
		}
	}
	return backup
}

// setRecoverableTimes leaves them absent if fromTS is zero.
func setRecoverableTimes(backup *jorvikv1.ContinuousBackup, fromTS, untilTS keyspace.Timestamp) {
	if backup.RecoverableFrom, backup.RecoverableUntil = nil, nil; fromTS != 0 {
		backup.RecoverableFrom, backup.RecoverableUntil = timestamppb.New(fromTS.Time()), timestamppb.New(untilTS.Time())
	}
}

// getLag uses the oracle's dates, which follow the majority of the clocks. Those stand still while they are ahead
// of the clocks, so the time without a new window counts too.
func (r *rounds) getLag() time.Duration {
	now, since := r.service.Runtime.Now(), r.record.StartedAt
	if r.record.RecoverableUntilTS != 0 {
		since = r.record.RecoverableUntilTS.Time()
	}
	present := r.service.Runtime.WallTime()
	if r.presentTS != 0 {
		present = r.presentTS.Time().Add(now - r.presentAt)
	}
	return max(present.Sub(since), now-r.extendedAt)
}

func (r *rounds) updateLag() {
	getTimestamp(r.service, r.scope, func(presentTS keyspace.Timestamp, err error) {
		if err == nil {
			r.presentTS, r.presentAt = presentTS, r.service.Runtime.Now()
		}
		lagGauge.Set(r.getLag().Seconds())
		r.after(holdInterval, r.updateLag)
	})
}

// findRemainingBase returns the first of bases among the recoverable times, or zero.
func (r *record) findRemainingBase(bases []keyspace.Timestamp) keyspace.Timestamp {
	if index, _ := slices.BinarySearch(bases, r.RecoverableFromTS); index < len(bases) && bases[index] <= r.RecoverableUntilTS {
		return bases[index]
	}
	return 0
}

// reportStatus reads the destination of a backup that has stopped or halted, because no round follows a prune or a deletion then.
// It lists the bases, and then all manifests, as far as it gets within verifyTimeout.
func (c *coordinator) reportStatus(done statusCallback) {
	backup, record := c.getStatus(), c.record
	if c.rounds != nil && !c.rounds.isHalted() || record.RecoverableUntilTS == 0 {
		done(backup, nil)
		return
	}
	within, failure := c.derive(), fmt.Sprintf("the recoverable times are unverified: %s did not answer within %v", record.URL, verifyTimeout)
	finish := func() {
		within.cancel()
		backup.Error = cmp.Or(backup.Error, failure)
		done(backup, nil)
	}
	within.after(verifyTimeout, finish)
	runCheck := func(sent check, next func(checkResult)) {
		c.runManifestTask(within, task{Check: &sent}, func(result *taskResult, err error) {
			if err == nil {
				failure = result.Conflict
				next(result.checkResult)
				return
			}
			if failure = "the recoverable times are unverified: " + getErrorMessage(err); getErrorCode(err) == codes.DataLoss {
				failure = getErrorMessage(err)
				setRecoverableTimes(backup, 0, 0)
			}
			finish()
		})
	}
	runCheck(check{}, func(listed checkResult) {
		fromTS := record.findRemainingBase(listed.Bases)
		setRecoverableTimes(backup, fromTS, record.RecoverableUntilTS)
		runCheck(check{AuditedTS: record.RecoverableUntilTS}, func(audited checkResult) {
			if fromTS = max(fromTS, audited.FirstBaseTS); audited.FirstBaseTS == 0 {
				fromTS, failure = 0, cmp.Or(failure, "a manifest that the latest time needs has been deleted or pruned")
			}
			setRecoverableTimes(backup, fromTS, record.RecoverableUntilTS)
			finish()
		})
	})
}
