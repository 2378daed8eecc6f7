package tso

import (
	"maps"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// clockPollInterval is how long the oracle takes to follow a step of the clocks.
	clockPollInterval = 250 * time.Millisecond
	// clockRetryInterval replaces it while requests wait for the first readings.
	clockRetryInterval = 10 * time.Millisecond
	// truncationLag covers the truncation of a reading and of a timestamp.
	truncationLag     = 2 * time.Millisecond
	maxClockRoundTrip = keyspace.MaxClockLag - truncationLag
)

// majorityClock is the highest time that a majority of the metadata voters' wall clocks
// have reached. Between readings it advances on the leader's monotonic clock.
type majorityClock struct {
	readings map[keyspace.Address]clockReading
	// origin is the majority's wall time at monotonic time 0. Until isKnown it is that of an earlier leader, or zero.
	origin  time.Time
	isKnown bool
	// maxLag bounds how far a timestamp from origin trails the clocks, if they are synchronized.
	maxLag time.Duration
}

type clockReading struct {
	// origin is a lower bound on the member's wall time at the leader's monotonic time 0.
	origin time.Time
	sentAt time.Duration
	// uncertainty is the distance from origin to the upper bound.
	uncertainty time.Duration
}

// observe takes a wall time that member read between the monotonic times sentAt and receivedAt.
func (c *majorityClock) observe(member keyspace.Address, wallTime time.Time, sentAt, receivedAt time.Duration) {
	earliest, latest := wallTime.Add(-receivedAt), wallTime.Add(-sentAt)
	previous, hasPrevious := c.readings[member]
	switch {
	case hasPrevious && sentAt < previous.sentAt:
	case hasPrevious && previous.origin.After(earliest) && !previous.origin.After(latest):
		// A delayed reply must not move back a reading that it confirms.
		c.readings[member] = clockReading{previous.origin, sentAt, latest.Sub(previous.origin)}
	default:
		c.readings[member] = clockReading{earliest, sentAt, receivedAt - sentAt}
	}
}

// inherit takes the origin that a server remembers from an earlier leader, or zero. Each is a lower bound.
func (c *majorityClock) inherit(origin time.Time) {
	if !c.isKnown && origin.After(c.origin) {
		c.origin = origin
	}
}

// update keeps the previous result while no majority of voters has a reading. That result also replaces the reading
// of each voter that has not answered this leader, and breaks the tie of an even number of voters, as after a
// demotion. So one slow clock among the others stops no date.
func (c *majorityClock) update(voters []keyspace.Replica) {
	var origins []time.Time
	var uncertainty time.Duration
	for _, voter := range voters {
		if reading, hasReading := c.readings[voter.Address]; hasReading {
			origins, uncertainty = append(origins, reading.origin), max(uncertainty, reading.uncertainty)
		}
	}
	if medianIndex := len(voters) / 2; len(origins) > medianIndex {
		origins = append(origins, slices.Repeat([]time.Time{c.origin}, 2*medianIndex+1-len(origins))...)
		slices.SortFunc(origins, time.Time.Compare)
		c.origin, c.isKnown, c.maxLag = origins[medianIndex], true, uncertainty+truncationLag
	}
}

// read returns 0 until the time is known.
func (c *majorityClock) read(now time.Duration) keyspace.Timestamp {
	switch wallTime := c.origin.Add(now); {
	case !c.isKnown:
		return 0
	case wallTime.After(MaxTimestamp.Time()):
		return MaxTimestamp
	default:
		return keyspace.NewTimestamp(wallTime)
	}
}

// pollClocks reads the clock of every member, because a learner may become a voter.
func (o *Oracle) pollClocks() {
	if o.isStopped {
		return
	}
	members, now := o.config.Group.Descriptor().Replicas, o.config.Runtime.Now()
	addresses := keyspace.ListAddresses(members)
	maps.DeleteFunc(o.clock.readings, func(member keyspace.Address, _ clockReading) bool { return !slices.Contains(addresses, member) })
	for _, member := range addresses {
		if member == o.config.Network.LocalAddress() {
			// Round strips the monotonic reading, with which comparisons would hide a jump.
			o.clock.observe(member, o.config.Runtime.WallTime().Round(0), now, now)
		} else {
			o.config.Network.Send(member, transport.ChannelClockRequest, o.buildClockRequest(now))
		}
	}
	o.updateClock()
	interval := clockPollInterval
	if !o.clock.isKnown {
		interval = clockRetryInterval
	}
	o.config.Group.Loop().After(interval, o.pollClocks)
}

func (o *Oracle) buildClockRequest(now time.Duration) []byte {
	request := wire.AppendUint64(wire.AppendUint64(nil, o.clockSession), uint64(now))
	if !o.clock.isKnown {
		return request
	}
	return appendTime(request, o.clock.origin, now)
}

func (o *Oracle) updateClock() {
	wasKnown := o.clock.isKnown
	if o.clock.update(o.config.Group.Descriptor().ListVoters()); !o.clock.isKnown {
		return
	}
	o.config.Clock.setMajorityOrigin(o.clock.origin)
	if !wasKnown {
		o.Advance()
		o.scheduleServing()
	}
}

// HandleClockReply receives a message of transport.ChannelClockReply. It is safe for concurrent use.
func (o *Oracle) HandleClockReply(from keyspace.Address, message []byte) {
	reader, receivedAt := wire.NewReader(message), o.config.Runtime.Now()
	session, sentAt, wallTime := reader.Uint64(), time.Duration(reader.Uint64()), time.UnixMicro(reader.Varint())
	majorityOrigin := readOrigin(&reader, receivedAt)
	if reader.Err() != nil || session != o.clockSession || receivedAt-sentAt > maxClockRoundTrip {
		return
	}
	o.config.Group.Loop().Post(func() {
		if !o.isStopped {
			o.clock.inherit(majorityOrigin)
			o.clock.observe(from, wallTime, sentAt, receivedAt)
			o.updateClock()
		}
	})
}
