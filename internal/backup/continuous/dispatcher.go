package continuous

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

const (
	// A server is avoided for historyDuration after a failure, and a slow request raises the timeout for as long.
	historyDuration = 30 * time.Second
	// A timeout is timeoutFactor times the longest recent request. The store has its own timeouts, so maxTimeout ends none.
	timeoutFactor = 3
	maxTimeout    = time.Hour
)

// minTimeouts keep the lag within 10 s when one server's requests block. A base does not add to it.
var minTimeouts = [kindCount]time.Duration{
	kindChanges: 2 * time.Second, kindManifest: 2 * time.Second, kindBase: 10 * time.Second, kindAudit: maxTimeout,
}

// dispatcher has what a coordinator has learned from earlier tasks, also those of other windows.
type dispatcher struct {
	// failedAt has the time of each server's last failure.
	failedAt map[keyspace.Address]time.Duration
	timeouts [kindCount]adaptiveTimeout
}

// adaptiveTimeout is the highest value of the last historyDuration, or else the last one.
type adaptiveTimeout struct{ value, setAt time.Duration }

func (a *adaptiveTimeout) observe(value, now time.Duration) {
	if value >= a.value || now-a.setAt > historyDuration {
		a.value, a.setAt = min(value, maxTimeout), now
	}
}

func (s *Service) recordServerFailure(address keyspace.Address) {
	s.dispatcher.failedAt[address] = s.Runtime.Now()
}

// dispatchTask runs sent on the first of candidates that has not failed recently, or else on the one that failed earliest.
// A timeout of that one doubles the later timeouts, because the destination is then slow for all.
func (s *Service) dispatchTask(
	within scope, candidates []keyspace.Address, sent task, done func(keyspace.Address, *taskResult, error),
) {
	kind, now := sent.getKind(), s.Runtime.Now()
	timeout := &s.dispatcher.timeouts[kind]
	requestTimeout := max(timeout.value, minTimeouts[kind])
	// The failures of all candidates must fit, however long each takes.
	forgottenAt := now - max(historyDuration, time.Duration(2*len(candidates))*requestTimeout)
	getFailureTime := func(address keyspace.Address) time.Duration {
		if failedAt, hasFailed := s.dispatcher.failedAt[address]; hasFailed {
			return max(failedAt, forgottenAt)
		}
		return forgottenAt
	}
	address := slices.MinFunc(candidates, func(a, b keyspace.Address) int { return cmp.Compare(getFailureTime(a), getFailureTime(b)) })
	haveAllFailed := getFailureTime(address) > forgottenAt
	sent.Timeout += requestTimeout
	s.runTask(within, address, sent, func(result *taskResult, err error) {
		// A check has fewer requests than the write of a manifest, so it must not lower the timeout that they share.
		if err != nil {
			s.recordServerFailure(address)
		} else if value := timeoutFactor * result.LongestRequest; kind != kindManifest || sent.Manifest != nil || value > timeout.value {
			timeout.observe(value, s.Runtime.Now())
		}
		if haveAllFailed && getErrorCode(err) == codes.DeadlineExceeded {
			timeout.observe(2*requestTimeout, s.Runtime.Now())
		}
		done(address, result, err)
	})
}
