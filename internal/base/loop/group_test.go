package loop_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/loop"
)

func waitUntilIdle(group *loop.Group) {
	isIdle := make(chan struct{})
	group.AfterIdle(func() { close(isIdle) })
	<-isIdle
}

func TestAfterIdleCoversTasksThatLoopsPostToEachOther(t *testing.T) {
	group := loop.NewSystem().NewGroup(time.Hour)
	loops := []loop.Loop{group.NewLoop("first"), group.NewLoop("second")}
	for range 100 {
		const expectedCount = 50
		var taskCount atomic.Int32
		var task func()
		task = func() {
			if count := taskCount.Add(1); count < expectedCount {
				loops[count%2].Post(task)
			}
		}
		loops[0].Post(task)
		waitUntilIdle(group)
		require.EqualValues(t, expectedCount, taskCount.Load())
	}
	for _, l := range loops {
		l.Close()
	}
	group.Wait()
}

func TestAfterIdleCallsAfterMaxWaitWhileALoopIsBusy(t *testing.T) {
	const maxWait = 5 * time.Millisecond
	group := loop.NewSystem().NewGroup(maxWait)
	busy, unblock := group.NewLoop("busy"), make(chan struct{})
	defer busy.Close()
	defer close(unblock)
	busy.Post(func() { <-unblock })
	startedAt := time.Now()
	waitUntilIdle(group)
	waitUntilIdle(group)
	require.GreaterOrEqual(t, time.Since(startedAt), maxWait)
}

func TestClosedLoopRunsNoTaskAndIsNotBusy(t *testing.T) {
	group := loop.NewSystem().NewGroup(time.Hour)
	idle, busy, unblock := group.NewLoop("idle"), group.NewLoop("busy"), make(chan struct{})
	busy.Post(func() { <-unblock })
	busy.Post(func() { t.Error("a task ran after Close") })
	for _, l := range []loop.Loop{idle, busy, idle, busy} {
		l.Close()
	}
	close(unblock)
	group.Wait()
	waitUntilIdle(group)
}
