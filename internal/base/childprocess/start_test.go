package childprocess

import (
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

func TestChildOutlivesTheParentsOtherThreads(t *testing.T) {
	command := exec.CommandContext(t.Context(), prerequisite.FindProgram(t, "cat"))
	input, err := command.StdinPipe()
	require.NoError(t, err)
	exited, err := Start(command)
	require.NoError(t, err)
	// Each goroutine ends the thread on which it runs, as priority.RunLow does.
	for range 20 {
		var group sync.WaitGroup
		for range 100 {
			group.Go(func() {
				runtime.LockOSThread()
				time.Sleep(time.Millisecond)
			})
		}
		group.Wait()
	}
	require.NoError(t, input.Close())
	<-exited
	require.True(t, command.ProcessState.Success(), command.ProcessState)
}

func TestStartReturnsTheErrorOfAMissingProgram(t *testing.T) {
	_, err := Start(exec.CommandContext(t.Context(), "missing-program"))
	require.ErrorIs(t, err, exec.ErrNotFound)
}
