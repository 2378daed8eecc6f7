package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestFirstObserverOfARestartedServerMakesNoLeaderDegraded(t *testing.T) {
	for _, durationBeforeStop := range []time.Duration{0, time.Second} {
		o := newObservation(2)
		o.Observer = NewObserver(false, 0)
		restarted, leader := o.servers[0], o.servers[1]
		isLeaderDegraded := func() bool {
			classifier := NewClassifier(leader, 1)
			classifier.RecordReport(o.now, leader, Report{Lifetime: time.Second, Suspicions: []Suspicion{{Address: restarted, IsSilent: true}}})
			classifier.RecordReport(o.now, "observer", o.BuildReport(o.now))
			view, _ := classifier.Update(o.now)
			return view.IsDegradedLeader(leader, []keyspace.Replica{{Address: restarted}, {Address: leader}, {Address: "observer"}})
		}
		o.run(durationBeforeStop, o.delayFirst(usualDelay, usualDelay))
		o.run(2*time.Second, o.delayFirst(noReply, noReply))
		o.incarnation++
		o.run(time.Second, o.delayFirst(usualDelay, noReply))
		require.False(t, isLeaderDegraded())
		o.run(5*time.Second, o.delayFirst(usualDelay, noReply))
		require.True(t, isLeaderDegraded(), "a link that stays silent is broken")
	}
}
