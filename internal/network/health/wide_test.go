package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentZoneAddsFewProbesAndDelaysNoRelayOfABadLink(t *testing.T) {
	o := newObservation(300)
	zone, badLinks := o.servers[200:], o.servers[:0]
	getDelay := func(probe Probe) time.Duration {
		if slices.Contains(zone, probe.To) || probe.Relay == "" && slices.Contains(badLinks, probe.To) {
			return noReply
		}
		return usualDelay
	}
	o.run(10*time.Second, getDelay)
	require.Len(t, o.ListSuspects(), len(zone))
	for range 20 {
		o.run(TickInterval, getDelay)
		require.LessOrEqual(t, len(o.actions.Probes), 2*maxProbesPerTick+maxRelayProbesPerTick)
	}
	badLinks = o.servers[:1]
	o.run(4*time.Second, getDelay)
	require.NotEmpty(t, o.ListSuspects()[0].Relay)
}

func TestDiskWithWorkIsComparedWithTheLastWritesOfIdleOnes(t *testing.T) {
	const diskDelay = 20 * time.Millisecond
	for otherSyncDelay, expectedCount := range map[time.Duration]int{diskDelay: 0, time.Millisecond: 1} {
		o := newObservation(6)
		for ; o.now < 10*time.Second; o.now += TickInterval {
			for _, server := range o.servers {
				o.Watch(o.now, server, true)
			}
			for _, probe := range o.Tick(o.now).Probes {
				reply := Reply{SentAt: o.now, Incarnation: 1, LastSyncDelay: otherSyncDelay}
				if probe.To == o.servers[0] {
					reply.DiskDelay, reply.LastSyncDelay = diskDelay, diskDelay
				}
				o.RecordReply(o.now+usualDelay, probe, reply)
			}
		}
		require.Len(t, o.ListSuspects(), expectedCount, "the other disks take %v", otherSyncDelay)
	}
}
