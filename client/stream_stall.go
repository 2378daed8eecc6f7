package client

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
)

const (
	// A stream without an answer for maxStreamStall is replaced, because a load balancer keeps it on a
	// gateway that has become unready or is paused.
	maxStreamStall = balancer.StallPause
	// maxRetirementDelay is ample for a sender that is not blocked by flow control.
	maxRetirementDelay = 250 * time.Millisecond
	// maxStreamSilence exceeds the 20 s within which a running gateway gives each order a result.
	maxStreamSilence = 21 * time.Second
)

// streamStall measures for how long an order stream has had no answer. The stream's mutex guards it.
type streamStall struct {
	// startedAt is the time of the last answer if orders still wait, or else of the first send after it, or zero.
	startedAt    time.Time
	lastResultAt time.Time
	// idleEndedAt is the time of the last send on an idle stream.
	idleEndedAt time.Time
	// hasExpiredOrders is set from an order's expiry until the next result.
	hasExpiredOrders bool
	hasAnswered      bool
}

func (s *streamStall) recordSend(now time.Time, hasPendingOrders bool) {
	if s.startedAt = cmp.Or(s.startedAt, now); !hasPendingOrders && !s.hasExpiredOrders {
		s.idleEndedAt = now
	}
}

func (s *streamStall) recordResults(now time.Time, results []*jorvikv1.PlaceOrderResult, hasPendingOrders bool) {
	s.lastResultAt, s.hasExpiredOrders = now, false
	if slices.ContainsFunc(results, isAnswer) {
		if s.startedAt, s.hasAnswered = now, true; !hasPendingOrders {
			s.startedAt = time.Time{}
		}
	}
}

// isAnswer reports whether another gateway would give the same result.
func isAnswer(result *jorvikv1.PlaceOrderResult) bool {
	code := codes.Code(result.GetErrorCode())
	return code == codes.OK || code == codes.InvalidArgument || isFinalAnswer(code)
}

// getDuration counts idle time only if a later result was no answer either.
func (s *streamStall) getDuration(now time.Time, hasPendingOrders bool) time.Duration {
	if s.startedAt.IsZero() {
		return 0
	}
	duration := s.lastResultAt.Sub(s.startedAt)
	if hasPendingOrders || s.hasExpiredOrders {
		duration = max(duration, min(now.Sub(s.startedAt), now.Sub(s.idleEndedAt)))
	}
	return duration
}

// streamProgress is a reading of a streamStall.
type streamProgress struct {
	stall time.Duration
	// silence is the time without any result for which the oldest pending order has waited.
	silence                       time.Duration
	hasPendingOrders, hasAnswered bool
}

func (s *orderStream) getProgress(now time.Time) streamProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := streamProgress{hasPendingOrders: len(s.batches) > 0, hasAnswered: s.stall.hasAnswered}
	if progress.stall = s.stall.getDuration(now, progress.hasPendingOrders); progress.hasPendingOrders {
		progress.silence = min(now.Sub(s.batches[0].sentAt), now.Sub(s.stall.lastResultAt))
	}
	return progress
}

// replaceStalledStreams runs on the client's ticker, because a paused gateway neither ends a stream nor unblocks its send.
func (s *orderSender) replaceStalledStreams(now time.Time, streams []*orderStream) {
	current := s.stream.Load()
	var progress streamProgress
	if current != nil && current.isOpen() {
		progress = current.getProgress(now)
	}
	checkWindow := 2 * s.client.config.FailoverTimeout
	s.isStalling.Store(progress.stall > max(maxStreamStall-checkWindow, 0))
	// Without a ready gateway, a new stream would turn refusals into a balancer's errors, whose effect is unknown.
	if progress.stall > maxStreamStall && s.gateway.checks.expectsReadyGateway(now, checkWindow) && current.stalledAt.CompareAndSwap(nil, &now) {
		sendSignal(s.wakeup)
	}
	// HAProxy stops reading a whole connection whose stream is blocked, so only a new one reaches another gateway.
	if progress.silence > maxStreamStall && !s.client.config.DisableRetries && s.gateway.checks.isUnanswered(now, checkWindow) {
		if socket := s.gateway.socket.Load(); socket != nil && !socket.mayBeUploading(now) && s.gateway.socket.CompareAndSwap(socket, nil) {
			go func() { _ = socket.Close() }() // TLS may wait to send its alert. gRPC fails the calls, and connects again.
		}
	}
	for _, stream := range streams {
		if stalledAt := stream.stalledAt.Load(); stream == current && stalledAt != nil && now.Sub(*stalledAt) > maxRetirementDelay ||
			stream != current && s.shouldCancelRetired(stream.getProgress(now), progress) {
			stream.cancel() // Its orders are retried.
		}
	}
}

// shouldCancelRetired keeps a stream whose orders may only be waiting for a shard, and may yet be refused.
func (s *orderSender) shouldCancelRetired(retired, current streamProgress) bool {
	isSilent := retired.silence > maxStreamSilence || retired.silence > maxStreamStall && current.hasAnswered
	return !retired.hasPendingOrders && retired.stall > maxStreamStall || isSilent && !s.client.config.DisableRetries
}
