package simenv

import (
	"cmp"
	"io"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// Config sets the timing of a simulation. Zero values get defaults.
type Config struct {
	// MaxTaskDelay bounds the time for which a loop with queued tasks waits. Default 50 µs.
	MaxTaskDelay time.Duration
	// MaxBackgroundDelay bounds the time before background work runs, and again
	// the time before its done is posted. Default 500 µs.
	MaxBackgroundDelay time.Duration
	// SlowTaskRate is the probability that one of those delays is instead up to
	// MaxSlowTaskDelay (default 20 ms), which exposes races between loops.
	SlowTaskRate     float64
	MaxSlowTaskDelay time.Duration
	// Network is the initial value of SetNetworkConditions.
	Network NetworkConditions
	// Log receives the output of every logger. Nil discards it.
	Log io.Writer
	// LogLevel is the lowest level written to Log.
	LogLevel slog.Level
}

// Simulator is the scheduler and the network between its hosts.
type Simulator struct {
	config      Config
	random      *rand.Rand
	now         time.Duration
	events      eventQueue
	eventCount  uint64
	fingerprint uint64

	hosts          []*Host
	hostsByAddress map[keyspace.Address]*Host
	conditions     NetworkConditions
	interceptor    func(Message) bool
}

// New returns a simulator without hosts at time 0.
func New(seed uint64, config Config) *Simulator {
	config.MaxTaskDelay = cmp.Or(config.MaxTaskDelay, 50*time.Microsecond)
	config.MaxBackgroundDelay = cmp.Or(config.MaxBackgroundDelay, 500*time.Microsecond)
	config.MaxSlowTaskDelay = cmp.Or(config.MaxSlowTaskDelay, 20*time.Millisecond)
	s := &Simulator{
		config:         config,
		random:         rand.New(rand.NewPCG(seed, 0)),
		hostsByAddress: make(map[keyspace.Address]*Host),
	}
	s.SetNetworkConditions(config.Network)
	return s
}

// Now returns the simulated time since New.
func (s *Simulator) Now() time.Duration { return s.now }

// Random returns the simulation's only random source.
func (s *Simulator) Random() *rand.Rand { return s.random }

// DrawBool returns true with the given probability.
func (s *Simulator) DrawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// DrawDuration returns a uniformly random duration in [minimum, maximum].
func (s *Simulator) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

// Fingerprint returns a hash of the time of every event and of the content of
// every message so far. Two runs of one seed must agree on it.
func (s *Simulator) Fingerprint() uint64 { return s.fingerprint }

// EventCount returns the number of events scheduled so far.
func (s *Simulator) EventCount() uint64 { return s.eventCount }

// After runs action outside any process once delay has passed.
func (s *Simulator) After(delay time.Duration, action func()) { s.schedule(nil, delay, action) }

// RunFor runs the events of the next duration.
func (s *Simulator) RunFor(duration time.Duration) {
	s.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds, and reports whether it did within
// timeout. It evaluates condition before the first event and after each one.
func (s *Simulator) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		s.runEvent(s.events.pop())
	}
	return true
}

func (s *Simulator) runEvent(next event) {
	s.now = next.time
	s.addToFingerprint(uint64(next.time))
	if next.process == nil {
		next.action()
	} else {
		next.process.runAction(next.action)
	}
}

func (s *Simulator) schedule(process *Process, delay time.Duration, action func()) {
	s.eventCount++
	s.events.push(event{time: s.now + max(delay, 0), sequence: s.eventCount, process: process, action: action})
}

// drawTaskDelay is positive, so a loop that keeps posting to itself cannot stop time.
func (s *Simulator) drawTaskDelay(maximum time.Duration) time.Duration {
	if s.DrawBool(s.config.SlowTaskRate) {
		maximum = s.config.MaxSlowTaskDelay
	}
	return s.DrawDuration(1, maximum)
}

func (s *Simulator) addToFingerprint(value uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	s.fingerprint = bits.RotateLeft64(s.fingerprint^value, 29) * multiplier
}

// NewLogger returns a logger that labels records with source and the simulated time.
func (s *Simulator) NewLogger(source string) *slog.Logger {
	if s.config.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, s.now.Round(time.Microsecond))
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: s.config.LogLevel, ReplaceAttr: replaceTime}
	return slog.New(slog.NewTextHandler(s.config.Log, options)).With("source", source)
}
