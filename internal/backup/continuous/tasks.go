package continuous

import (
	"time"

	"google.golang.org/grpc/codes"

	"github.com/jorvik-market/jorvik/internal/backup/archive"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/restore"
)

const (
	// A server answers a poll when the task ends, or else after pollDuration. It has failed after pollTimeout.
	pollDuration = 500 * time.Millisecond
	pollTimeout  = 1500 * time.Millisecond
	// A server cancels and forgets a task that has not been polled for taskIdleTimeout.
	taskIdleTimeout = 5 * time.Second
	// A task of a base outlasts a pause of its server, and a failover of the coordinator.
	basePollTimeout = 5 * time.Second
	baseIdleTimeout = 10 * time.Second
)

type taskID uint64

// taskKind selects a queue, so that a base delays no window of changes.
type taskKind int

const (
	kindChanges taskKind = iota
	kindBase
	kindRestore
	kindManifest
	kindAudit
	kindCount
)

// maxRunningCounts bounds the tasks of each kind on one server, and with them its memory.
// A task of changes that waits in the queue adds two requests to the lag.
var maxRunningCounts = [kindCount]int{kindChanges: 8, kindBase: 2, kindRestore: 4, kindManifest: 4, kindAudit: 1}

// task asks a server to capture Window, to restore the snapshot at its UntilTS, to write Manifest, or to run Check. Each poll repeats it.
type task struct {
	ID          taskID
	Destination destination
	Keys        keyspace.Range
	Window      archive.Window
	IsRestore   bool              `json:",omitzero"`
	Identity    string            `json:",omitzero"`
	Path        *archive.Path     `json:",omitzero"`
	Manifest    *archive.Manifest `json:",omitzero"`
	Claims      []archive.Claim   `json:",omitzero"`
	Check       *check            `json:",omitzero"`
	// Progress is read or written for Window. With a Manifest, it has the objects that the manifest lacks.
	Progress *progressRequest `json:",omitzero"`
	// IsRepeat marks a capture that must not reuse the objects of an earlier one.
	IsRepeat bool `json:",omitzero"`
	// Timeout bounds the write of one object. A restore has none.
	Timeout time.Duration `json:",omitzero"`
}

func (t *task) getKind() taskKind {
	switch {
	case t.IsRestore:
		return kindRestore
	case t.Check != nil && t.Check.AuditedTS != 0:
		return kindAudit
	case t.Manifest != nil || t.Check != nil || t.Progress != nil:
		return kindManifest
	case t.Window.IsBase():
		return kindBase
	}
	return kindChanges
}

func (t *task) getTimeouts() (poll, idle time.Duration) {
	if t.getKind() == kindBase {
		return basePollTimeout, baseIdleTimeout
	}
	return pollTimeout, taskIdleTimeout
}

// taskResult is nil in the answer for an unfinished task. Keys is the part of the task's range, from its start, that is done.
type taskResult struct {
	restore.RangeReceipt
	checkResult
	Objects []archive.Object `json:",omitzero"`
	// MissingNames are the objects for lack of which the task has not written its manifest.
	MissingNames []string `json:",omitzero"`
	// Captures are those that a task has read. IsProgressLost is set if one of their objects is missing or damaged.
	Captures       []archive.Capture `json:",omitzero"`
	IsProgressLost bool              `json:",omitzero"`
	// LongestRequest is the duration of the slowest write.
	LongestRequest time.Duration `json:",omitzero"`
}

// runTask has the server at address run sent, and waits for its end. The error names the server.
func (s *Service) runTask(within scope, address keyspace.Address, sent task, done func(*taskResult, error)) {
	sent.ID = taskID(s.Runtime.Uint64())
	var send func(respond func(*taskResult, error))
	if address == s.Address { // The manifest of a base may exceed the size of a message.
		send = func(respond func(*taskResult, error)) { s.pollTask(sent, respond) }
	} else {
		encoded := encodeJSON(sent)
		timeout, _ := sent.getTimeouts()
		send = func(respond func(*taskResult, error)) {
			s.Metadata.SendBackupTask(address, encoded, timeout, newReceiver(respond))
		}
	}
	var poll func()
	poll = func() {
		send(bindResult(within, func(result *taskResult, err error) {
			switch {
			case err != nil:
				done(nil, prefixError("server "+address, err))
			case result == nil:
				poll()
			default:
				done(result, nil)
			}
		}))
	}
	poll()
}

// taskTable holds the tasks that a server has received.
type taskTable struct {
	tasks         map[taskID]*hostedTask
	queues        [kindCount][]*hostedTask
	runningCounts [kindCount]int
	pacers        [kindCount]pacer
	// sharedPlan is that of the running restore tasks, or nil.
	sharedPlan *sharedPlan
}

// hostedTask is a task on the server that runs it.
type hostedTask struct {
	task
	longPoll[taskResult]
	// lifetime interrupts the task's requests. Its callbacks still run, so that it releases what it holds.
	lifetime       scope
	result         *taskResult
	err            error
	longestRequest time.Duration
	// aliases are the IDs under which later coordinators have adopted the task.
	aliases []taskID
}

// adoptTask gives request's ID to the same capture of an earlier coordinator, and returns that, or nil.
func (s *Service) adoptTask(request *task) (adopted *hostedTask) {
	if kind := request.getKind(); kind != kindBase && kind != kindChanges || request.IsRepeat {
		return nil
	}
	for _, t := range s.tasks {
		isSame := t.getKind() == request.getKind() && t.Destination == request.Destination && t.Window == request.Window && t.Keys == request.Keys
		if isSame && t.err == nil && (adopted == nil || t.ID < adopted.ID) {
			adopted = t
		}
	}
	if adopted != nil {
		s.tasks[request.ID], adopted.aliases = adopted, append(adopted.aliases, request.ID)
	}
	return adopted
}

func (s *Service) pollTask(request task, respond func(*taskResult, error)) {
	t := s.tasks[request.ID]
	if t == nil {
		t = s.adoptTask(&request)
	}
	if t == nil {
		t = &hostedTask{task: request, lifetime: s.derive()}
		s.tasks[t.ID] = t
		s.queues[t.getKind()] = append(s.queues[t.getKind()], t)
		defer s.startQueuedTasks(t.getKind())
	}
	_, idleTimeout := t.getTimeouts()
	t.restartIdleTimer(s.scope, idleTimeout, func() {
		t.lifetime.cancel()
		for _, id := range append(t.aliases, t.ID) {
			delete(s.tasks, id)
		}
	})
	if t.result != nil || t.err != nil {
		respond(t.result, t.err)
		return
	}
	t.hold(s.scope, respond, func() { t.answer(nil, nil) })
}

func (s *Service) startQueuedTasks(kind taskKind) {
	for queue := &s.queues[kind]; len(*queue) > 0 && s.runningCounts[kind] < maxRunningCounts[kind]; {
		t := (*queue)[0]
		if (*queue)[0], *queue = nil, (*queue)[1:]; t.lifetime.ctx.Err() == nil {
			s.runningCounts[kind]++
			s.post(func() { s.startTask(t) })
		}
	}
	if s.runningCounts[kindRestore] == 0 && len(s.queues[kindRestore]) == 0 && kind == kindRestore {
		s.after(taskIdleTimeout, s.releaseIdlePlan)
	}
}

func (s *Service) startTask(t *hostedTask) {
	finish := func(result *taskResult, err error) {
		if t.result, t.err = result, err; err != nil {
			t.result = nil
			s.discardStore()
		} else {
			result.LongestRequest = t.longestRequest
		}
		if getErrorCode(err) == codes.DeadlineExceeded {
			s.failQueuedTasks(t.getKind(), err)
		}
		t.answer(t.result, t.err)
		s.runningCounts[t.getKind()]--
		s.startQueuedTasks(t.getKind())
	}
	switch store, err := s.getStore(t.Destination.URL); {
	case err != nil:
		finish(nil, err)
	case t.IsRestore:
		startRestoreTask(s, t, retryingStore{store}, finish)
	case t.Manifest != nil:
		startManifestTask(s, t, store, finish)
	case t.Progress != nil:
		startProgressTask(s, t, store, finish)
	case t.Check != nil:
		startCheckTask(s, t, store, finish)
	default:
		startCaptureTask(s, t, store, finish)
	}
}

// failQueuedTasks follows a timeout, for which each of them would otherwise wait in turn.
func (s *Service) failQueuedTasks(kind taskKind, err error) {
	for _, t := range s.queues[kind] {
		t.err = err
		t.answer(nil, err)
	}
	s.queues[kind] = nil
}
