package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func TestFirstObserverOfARestartedServerMakesNoLeaderPoor(t *testing.T) {
	for _, durationBeforeStop := range []time.Duration{0, time.Second} {
		o := newObservation(2)
		o.Observer = NewObserver(false, 0)
		restarted, leader := o.servers[0], o.servers[1]
		isLeaderPoor := func() bool {
			judge := NewJudge(leader, 1)
			judge.RecordReport(o.now, leader, Report{Lifetime: time.Second, Complaints: []Complaint{{Address: restarted, IsSilent: true}}})
			judge.RecordReport(o.now, "observer", o.BuildReport(o.now))
			view, _ := judge.Update(o.now)
			return view.IsPoorLeader(leader, []keyspace.Replica{{Address: restarted}, {Address: leader}, {Address: "observer"}})
		}
		o.run(durationBeforeStop, o.delayFirst(usualDelay, usualDelay))
		o.run(2*time.Second, o.delayFirst(noReply, noReply))
		o.incarnation++
		o.run(time.Second, o.delayFirst(usualDelay, noReply))
		require.False(t, isLeaderPoor())
		o.run(5*time.Second, o.delayFirst(usualDelay, noReply))
		require.True(t, isLeaderPoor(), "a link that stays silent is broken")
	}
}
