package write

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyQueueDelaysOnlyTheTasksThatShareAKey(t *testing.T) {
	var queue keyQueue
	addTask := func(keys string, isReady bool) *queuedTask {
		task := &queuedTask{keys: bytes.Fields([]byte(keys))}
		require.Equal(t, isReady, queue.add(task), keys)
		return task
	}
	a, b, both, other, reversed := addTask("a", true), addTask("b", true), addTask("a b", false), addTask("c c", true), addTask("b a", false)
	require.Empty(t, queue.finish(a))
	require.Equal(t, []*queuedTask{both}, queue.finish(b))
	require.Equal(t, []*queuedTask{reversed}, queue.finish(both))
	require.Empty(t, queue.finish(reversed))
	require.Empty(t, queue.finish(other))
	require.Empty(t, queue.lastTasks)
}
