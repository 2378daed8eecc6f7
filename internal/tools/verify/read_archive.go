package verify

import (
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// readArchive keeps successful ReadSnapshot calls, and returns requests that repeat them at the same
// snapshot. It is safe for concurrent use.
type readArchive struct {
	mutex sync.Mutex
	calls []*Call // Approximately in order of End.
}

func (a *readArchive) add(call *Call) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.calls = append(a.calls, call)
}

// pickSince repeats a call that ended after minEnd, or returns nil if there is none.
func (a *readArchive) pickSince(random *rand.Rand, minEnd time.Duration) *jorvikv1.ReadSnapshotRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recent := a.calls[sort.Search(len(a.calls), func(index int) bool { return a.calls[index].End > minEnd }):]
	if len(recent) == 0 {
		return nil
	}
	return newRepeatedRead(recent[random.IntN(len(recent))])
}

// listSample repeats at most maxCount evenly spaced calls.
func (a *readArchive) listSample(maxCount int) (reads []proto.Message) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := 0; index < len(a.calls); index += len(a.calls)/maxCount + 1 {
		reads = append(reads, newRepeatedRead(a.calls[index]))
	}
	return reads
}

func newRepeatedRead(call *Call) *jorvikv1.ReadSnapshotRequest {
	read := proto.CloneOf(call.Request.(*jorvikv1.ReadSnapshotRequest))
	read.SnapshotTs = call.getSnapshotTS()
	return read
}
