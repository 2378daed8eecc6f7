package write

import "sync"

// keyQueue lets the tasks that share a key run one at a time, in the order of their arrival. It is safe for concurrent use.
type keyQueue struct {
	mutex sync.Mutex
	// lastTasks has the newest unfinished task of each key.
	lastTasks map[string]*queuedTask
}

type queuedTask struct {
	keys             [][]byte
	resume           func()
	predecessorCount int
	successors       []*queuedTask
}

// add reports whether task may run at once. Otherwise a call of finish returns it.
func (q *keyQueue) add(task *queuedTask) (isReady bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.lastTasks == nil {
		q.lastTasks = map[string]*queuedTask{}
	}
	for _, key := range task.keys {
		if last := q.lastTasks[string(key)]; last != nil && last != task {
			last.successors = append(last.successors, task)
			task.predecessorCount++
		}
		q.lastTasks[string(key)] = task
	}
	return task.predecessorCount == 0
}

// finish returns the tasks that waited only for task.
func (q *keyQueue) finish(task *queuedTask) (ready []*queuedTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range task.keys {
		if q.lastTasks[string(key)] == task {
			delete(q.lastTasks, string(key))
		}
	}
	for _, successor := range task.successors {
		if successor.predecessorCount--; successor.predecessorCount == 0 {
			ready = append(ready, successor)
		}
	}
	return ready
}
