package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type constantLoad struct {
	Shards
	commandRate int
}

func (l constantLoad) GetCommandRate() int { return l.commandRate }

// workClock adds the duration of work, which takes no simulated time, to a clock.
type workClock struct {
	loop.Runtime
	workTime time.Duration
}

func (c *workClock) Now() time.Duration { return c.Runtime.Now() + c.workTime }

func TestOnlyABusyServerPausesBetweenSteps(t *testing.T) {
	const stepCount, stepDuration = 8, time.Second
	for _, test := range []struct {
		commandRate, coreCount int
		expectedPauseCount     int
	}{
		{busyCommandRate - 1, 1, 0},
		{busyCommandRate, 1, stepCount - 1},
		{busyCommandRate, 2 * coresPerStep, stepCount/2 - 1},
	} {
		simulator := simenv.New(1, simenv.Config{})
		clock := &workClock{Runtime: simulator.AddHost("server").Start()}
		s := NewService(Config{Settings: Settings{CoreCount: test.coreCount}, Runtime: clock, Shards: constantLoad{commandRate: test.commandRate}})
		finishedCount := 0
		work := func() error {
			clock.workTime += stepDuration
			return nil
		}
		s.post(func() {
			for range stepCount {
				s.runPaced(&s.pacers[kindBase], pacedStep{pauseOfBase, work, func(error) { finishedCount++ }})
			}
		})
		require.True(t, simulator.RunUntil(func() bool { return finishedCount == stepCount }, time.Minute))
		require.Equal(t, test.expectedPauseCount*int(pauseOfBase), int(simulator.Now()/stepDuration), "%+v", test)
	}
}
