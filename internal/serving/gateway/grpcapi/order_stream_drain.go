package grpcapi

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
)

// maxLateInputSize is what a client may have sent, and the gateway not read, at the end of the grace
// period: the message in progress, a window, and a message that waits for the window in the client.
const maxLateInputSize = 2*jorvikv1.MaxMessageSize + 2*budget.MaxWindowSize

const gracePollInterval = 50 * time.Millisecond

var (
	errLateOrder     = status.Error(codes.ResourceExhausted, "the gateway is shutting down, and had not started this order; nothing was changed")
	errConnectionAge = status.Error(codes.Unavailable, "the connection has reached --max-connection-age; open another stream")
)

// startDrain asks the client to close its side. Ending the stream at once would
// leave the orders that are on the wire without a result.
func (s *orderStream) startDrain() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDraining {
		s.isDraining, s.needsDrainNotice = true, true
		s.canSend.Signal()
		go s.enforceGracePeriod()
	}
}

// enforceGracePeriod ends the stream of a client that does not close its side. The close is visible only
// after all earlier input has been read, so the period is extended while the gateway is behind.
func (s *orderStream) enforceGracePeriod() {
	gracePeriod := s.policy.GracePeriod
	graceEnd := time.Now().Add(gracePeriod)
	for deadline := graceEnd; time.Now().Before(deadline) && s.lateInputSize.Load() <= maxLateInputSize; {
		select {
		case <-time.After(gracePollInterval):
		case <-s.stream.Context().Done():
			return
		}
		s.isLate.Store(!time.Now().Before(graceEnd))
		if extended := time.Now().Add(gracePeriod / 2); !s.isReading.Load() && extended.After(deadline) {
			deadline = extended
		}
	}
	if s.policy.Draining.Err() != nil {
		s.stopAccepting(admission.ErrDraining)
	} else {
		s.stopAccepting(errConnectionAge)
	}
}

// admitBatch refuses the orders that a closing gateway might not have the time to finish.
func (s *orderStream) admitBatch() error {
	if s.isLate.Load() && s.policy.Draining.Err() != nil {
		return errLateOrder
	}
	return s.admitWrite(s.stream.Context())
}

// goAwayMargin covers the handshake before which gRPC does not count a connection's age, and a round trip.
const goAwayMargin = 250 * time.Millisecond

// getStreamLifetime returns the delay until a stream is asked to end. gRPC has retired its connection
// by then, at MaxConnectionAge give or take a tenth, so the client's next stream gets a new one.
func getStreamLifetime(connection *connection, age time.Duration) time.Duration {
	return time.Until(connection.AcceptedAt.Add(age).Add(age/10 + goAwayMargin))
}
