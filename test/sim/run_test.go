package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
	"github.com/jorvik-market/jorvik/test/sim/history"
)

const (
	// recoveryTimeout bounds each step that must succeed on a cluster without faults.
	recoveryTimeout = time.Minute
	pollInterval    = 50 * time.Millisecond
	// maxEventCount turns a livelock into a failure. A normal run has under a twentieth of it.
	maxEventCount = 20_000_000
)

// simulation is what the parts of one run share.
type simulation struct {
	*simenv.Simulator
	scenario scenario
	logger   *slog.Logger
	exports  []io.Closer
	// isAwaitingResult is set during waitForResult, whose process must not crash.
	isAwaitingResult bool
	// logState runs before a liveness failure.
	logState func()
}

// failure is the panic value that ends a run.
type failure struct{ error }

// runSeed runs one seed and returns the simulator's fingerprint.
func runSeed(seed uint64, log io.Writer) (fingerprint uint64, err error) {
	return runSimulation(seed, drawScenario(seed), log, (*injector).injectRandomFaults)
}

// runSimulation runs injectFaults under traffic, and then every check.
func runSimulation(seed uint64, settings scenario, log io.Writer, injectFaults func(*injector)) (fingerprint uint64, err error) {
	s := &simulation{scenario: settings}
	config := s.scenario.timing
	config.Log, config.LogLevel = log, slog.LevelDebug
	s.Simulator = simenv.New(seed, config)
	s.logger = s.NewLogger("test")
	defer s.closeExports()
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case failure:
			err = fmt.Errorf("at %v: %w", s.Now(), recovered.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", s.Now(), recovered, debug.Stack())
		}
	}()
	s.runScenario(injectFaults)
	return s.Fingerprint(), nil
}

func (s *simulation) runScenario(injectFaults func(*injector)) {
	s.logger.Info("scenario", "settings", fmt.Sprintf("%+v", s.scenario))
	s.repeatWhile(func() bool { return true }, time.Second, func() {
		if s.EventCount() > maxEventCount {
			s.failf("livelock: more than %d events", maxEventCount)
		}
	})
	c := startCluster(s)
	w := newWorkload(c)
	w.loadCatalog()

	faults := startInjector(c, w)
	w.startTraffic()
	injectFaults(faults)
	w.stopTraffic()
	faults.heal()

	w.waitForCalls()
	// Resolving orders would settle their locks, so this tests the sweep.
	c.waitForNoLocks()
	w.resolveEverything()
	c.waitForConvergence()
	if s.scenario.readsEveryReplica {
		w.listOnEveryReplica()
	}
	if s.scenario.restartsAtEnd {
		c.restartAfterPowerLoss()
		w.resolveEverything()
		// A start may find damage that a running server had not read.
		c.waitForConvergence()
	}
	c.waitForNoLocks()
	s.checkHistory(&w.history)
}

func (s *simulation) checkHistory(recorded *history.History) {
	if violations := recorded.Check(); len(violations) > 0 {
		s.failf("%v (%d violations in all)", violations[0], len(violations))
	}
}

func (s *simulation) failf(format string, arguments ...any) {
	panic(failure{fmt.Errorf(format, arguments...)})
}

// waitUntil runs until check returns nil, and fails after recoveryTimeout.
func (s *simulation) waitUntil(goal string, check func() error) {
	deadline := s.Now() + recoveryTimeout
	for err := check(); err != nil; err = check() {
		if s.Now() > deadline {
			s.logState()
			s.failf("liveness: waited %v for %s: %v", recoveryTimeout, goal, err)
		}
		s.RunFor(pollInterval)
	}
	s.logger.Info("reached " + goal)
}

// waitForResult runs until operation calls done, and returns its arguments.
func waitForResult[T any](s *simulation, operation func(done func(T, error))) (result T, err error) {
	isDone := false
	s.isAwaitingResult = true
	defer func() { s.isAwaitingResult = false }()
	operation(func(actual T, actualErr error) { result, err, isDone = actual, actualErr, true })
	if !s.RunUntil(func() bool { return isDone }, recoveryTimeout) {
		s.failf("liveness: an operation that returns %T did not call done within %v", result, recoveryTimeout)
	}
	return result, err
}

// repeatWhile runs action at random intervals with the given mean.
func (s *simulation) repeatWhile(condition func() bool, meanInterval time.Duration, action func()) {
	s.After(s.DrawDuration(0, 2*meanInterval), func() {
		if condition() {
			action()
			s.repeatWhile(condition, meanInterval, action)
		}
	})
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// weightedAction is a kind of operation or fault, and its usual frequency.
type weightedAction struct {
	weight int
	run    func()
}

// drawMix returns a list to draw actions from. Each seed omits some kinds and
// favors others, which finds more than one even mix (swarm testing).
func drawMix(random *rand.Rand, actions []weightedAction) []func() {
	mix := []func(){actions[0].run}
	for _, action := range actions {
		for range action.weight * drawElement(random, 0, 0, 1, 1, 4) {
			mix = append(mix, action.run)
		}
	}
	return mix
}
