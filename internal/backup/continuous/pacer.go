package continuous

import "time"

const (
	// From busyCommandRate on, a server paces the steps of its backup that need CPU time.
	busyCommandRate = 2000
	// It then runs one step of each kind at a time for every coresPerStep cores.
	coresPerStep = 4
)

// pauseFactor is the pause after a step on a busy server, as a multiple of the step's duration.
type pauseFactor int

// So a base takes at most a sixteenth of the cores, the changes an eighth, and those after an outage a quarter.
const (
	pauseOfBase    pauseFactor = 3
	pauseOfChanges pauseFactor = 1
	pauseOfBacklog pauseFactor = 0
)

// pacer spreads the steps of one kind of task. All shards of a server otherwise
// read their windows at the same moment, and delay its orders (journal/continuous-backup.md).
type pacer struct {
	queue        []pacedStep
	runningCount int
}

type pacedStep struct {
	pause pauseFactor
	work  func() error
	done  func(error)
}

func (s *Service) isBusy() bool { return s.Shards.GetCommandRate() >= busyCommandRate }

// runPaced is runInBackground for work that needs CPU time.
func (s *Service) runPaced(p *pacer, step pacedStep) {
	p.queue = append(p.queue, step)
	s.startPacedSteps(p)
}

func (s *Service) startPacedSteps(p *pacer) {
	for len(p.queue) > 0 && (p.runningCount < max(s.CoreCount/coresPerStep, 1) || !s.isBusy()) {
		step := p.queue[0]
		p.queue[0], p.queue, p.runningCount = pacedStep{}, p.queue[1:], p.runningCount+1
		var duration time.Duration
		s.runInBackground(func() error {
			startedAt := s.Runtime.Now()
			defer func() { duration = s.Runtime.Now() - startedAt }()
			return step.work()
		}, func(err error) {
			if !s.isBusy() {
				duration = 0
			}
			s.after(duration*time.Duration(step.pause), func() {
				p.runningCount--
				s.startPacedSteps(p)
			})
			step.done(err)
		})
	}
}
