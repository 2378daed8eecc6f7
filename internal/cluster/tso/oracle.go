package tso

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/coverage"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
	"github.com/jorvik-market/jorvik/internal/network/transport"
)

const (
	// MaxTimestamp bounds the clock and AdvanceAbove, which leaves counting alone
	// more than a thousand years of timestamps before an overflow.
	MaxTimestamp keyspace.Timestamp = 1 << 62

	// The bound leads the clock by a window, which is also the longest that the next leader waits for synchronized clocks.
	// It lasts for about roundsPerWindow rounds, so few rounds wait for the log, and a handover delays few.
	minClockWindow  = 20 * time.Millisecond
	maxClockWindow  = 200 * time.Millisecond
	roundsPerWindow = 8
	// countWindow is the bound's lead over timestamps that are ahead of the clock.
	// It is small so that repeated failovers do not add up to a large lead.
	countWindow = 10 << keyspace.LogicalBits
	// maxBoundLead is the lead of a bound whose timestamps follow the clock.
	maxBoundLead = maxClockWindow + countWindow>>keyspace.LogicalBits*time.Millisecond
	// maxHandoverWait leaves room for skewed clocks. A bound that leads by more follows a jump of the clocks
	// or a restore, and the wait for it could take years.
	maxHandoverWait = 250 * time.Millisecond

	// minRoundInterval spaces the rounds that overlap. Each costs packets to and from every
	// follower, and one per request would saturate the leader's node.
	minRoundInterval = time.Millisecond
	// From busyRequestRate on, the interval is busyIntervalPerFollower for each follower, if that is longer.
	busyRequestRate         = 2000
	busyIntervalPerFollower = 500 * time.Microsecond
	// maxQueuedCount bounds the requests and their batch queries together.
	maxQueuedCount = 1 << 17
)

var pathHandoverWait = coverage.NewPath("oracle_waited_for_previous_bound")

var issuedTimestamps = metrics.Server.NewCounter(prometheus.CounterOpts{
	Name: "jorvik_oracle_timestamps_total", Help: "Timestamps issued by this process.",
})

// Group is the part of replica.Group that the oracle uses.
type Group interface {
	Loop() loop.Loop
	Descriptor() keyspace.Descriptor
	Propose(data []byte)
	Confirm(done func())
}

// OracleConfig configures an Oracle.
type OracleConfig struct {
	Runtime   loop.Runtime
	Network   transport.Network
	Group     Group
	ClusterID uint64
	// Clock is the one that answers this server's clock requests.
	Clock *ServerClock
	// PreviousBound is the highest bound that any earlier term committed.
	PreviousBound keyspace.Timestamp
	// Band holds the first keyspace.MaxBandCount timestamps of every request.
	Band keyspace.Band
	// ProposeBound appends a new bound to Group's log.
	ProposeBound func(keyspace.Timestamp)
	// Records receives the entries that the oracle passes to Group.Propose, as they commit.
	Records *BatchRecords
	// MaxRecordBytes is the size of Records at which only recovery gets new records.
	MaxRecordBytes int
	// BeforeFirstRound is optional. What it proposes commits before the oracle's first reply.
	BeforeFirstRound func()
}

// Oracle issues the timestamps of one leadership. Except for the two handlers, its
// methods run on the group's loop.
type Oracle struct {
	config    OracleConfig
	isStopped bool
	// isAwaitingBound is set while the clock has yet to reach PreviousBound.
	isAwaitingBound bool
	// next is the lowest unissued timestamp. It never exceeds proposedBound.
	next, proposedBound keyspace.Timestamp
	clock               majorityClock
	// clockSession tells this oracle's clock requests from those of an earlier process.
	clockSession uint64
	batches      batchLog

	gatewayPacer, serverPacer pacer

	// clockWindow is roundsPerWindow times a moving average of the intervals between rounds.
	clockWindow time.Duration

	openRoundCount int
	lastRoundAt    time.Duration
	requests       flow.RateMeter
	roundTimer     loop.Timer

	mutex sync.Mutex
	queue []queuedRequest
	// queuedCount also counts the requests that wait for their confirmation.
	queuedCount int
}

type queuedRequest struct {
	request
	from  keyspace.Address
	first keyspace.Timestamp // Set by its round.
}

// NewOracle starts a leadership's oracle. It answers once a majority of the voters' clocks have reached config.PreviousBound.
func NewOracle(config OracleConfig) *Oracle {
	o := &Oracle{
		config:        config,
		next:          max(config.PreviousBound, 1),
		proposedBound: config.PreviousBound,
		clock:         majorityClock{readings: map[keyspace.Address]clockReading{}},
		clockSession:  config.Runtime.Uint64(),
		batches:       batchLog{proposed: map[keyspace.Timestamp]keyspace.Timestamp{}, proposedExpiredID: config.Records.expiredID},
		gatewayPacer:  newPacer(gatewayRequestBudget),
		serverPacer:   newPacer(serverRequestBudget),
	}
	o.clock.inherit(config.Clock.getMajorityOrigin())
	// If every member that answers has restarted, dates at least advance from where they had stopped.
	o.clock.inherit(config.PreviousBound.Time().Add(-maxBoundLead - config.Runtime.Now()))
	o.pollClocks()
	return o
}

// scheduleServing delays the first round until its timestamps are not dated ahead of the clock, which has just become known.
func (o *Oracle) scheduleServing() {
	lead := o.next.Time().Sub(o.clock.origin.Add(o.config.Runtime.Now()))
	if lead <= 0 || lead > maxHandoverWait {
		o.scheduleRound()
		return
	}
	pathHandoverWait.Record()
	o.isAwaitingBound = true
	o.config.Group.Loop().After(lead, func() {
		o.isAwaitingBound = false
		o.scheduleRound()
	})
}

// Stop ends the leadership. Unanswered requests are dropped; clients resend them.
func (o *Oracle) Stop() {
	o.isStopped = true
	batchRecordCount.Set(0)
}

// Advance follows the clock, and returns a lower bound of every timestamp that is issued later.
func (o *Oracle) Advance() keyspace.Timestamp {
	batchRecordCount.Set(float64(o.config.Records.count))
	return o.allocate(0)
}

// Issue returns a timestamp, which may be used once a Group.Confirm that follows has completed.
// Before the first round its date may be ahead of the clock, so it must date no commit or snapshot.
func (o *Oracle) Issue() keyspace.Timestamp { return o.allocate(1) }

// AdvanceAbove makes later timestamps exceed floor, which is below MaxTimestamp.
// That holds in later terms too, once a Group.Confirm that follows has completed.
func (o *Oracle) AdvanceAbove(floor keyspace.Timestamp) {
	o.next = max(o.next, floor+1)
	o.Advance()
}

// SetBand changes OracleConfig.Band.
func (o *Oracle) SetBand(band keyspace.Band) { o.config.Band = band }

// HandleRequest receives a message of transport.ChannelOracleRequest. It is safe
// for concurrent use.
func (o *Oracle) HandleRequest(from keyspace.Address, message []byte) {
	decoded, err := decodeRequest(message)
	if err != nil || decoded.clusterID != o.config.ClusterID {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.queuedCount >= maxQueuedCount {
		return
	}
	o.queuedCount += 1 + len(decoded.batches)
	o.queue = append(o.queue, queuedRequest{request: decoded, from: from})
	if len(o.queue) == 1 {
		o.config.Group.Loop().Post(o.scheduleRound)
	}
}

// scheduleRound serves the queue now, or at the end of the round interval if a round is in flight.
func (o *Oracle) scheduleRound() {
	if o.roundTimer != nil {
		o.roundTimer.Stop()
		o.roundTimer = nil
	}
	now := o.config.Runtime.Now()
	if delay := o.lastRoundAt + o.getRoundInterval(now) - now; delay > 0 && o.openRoundCount > 0 {
		o.roundTimer = o.config.Group.Loop().After(delay, o.scheduleRound)
	} else if !o.isStopped && o.clock.isKnown && !o.isAwaitingBound {
		o.startRound()
	}
}

func (o *Oracle) getRoundInterval(now time.Duration) time.Duration {
	if o.requests.GetRate(now) < busyRequestRate {
		return minRoundInterval
	}
	followerCount := len(o.config.Group.Descriptor().Replicas) - 1
	return max(minRoundInterval, time.Duration(followerCount)*busyIntervalPerFollower)
}

// startRound answers all queued requests with one Raft round.
func (o *Oracle) startRound() {
	o.mutex.Lock()
	round := o.queue
	o.queue = nil
	o.mutex.Unlock()
	if len(round) == 0 {
		return
	}
	if o.config.BeforeFirstRound != nil {
		o.config.BeforeFirstRound()
		o.config.BeforeFirstRound = nil
	}
	o.updateClockWindow()
	var totalCount uint64
	queuedCount := len(round)
	for _, queued := range round {
		totalCount, queuedCount = totalCount+queued.count, queuedCount+len(queued.batches)
	}
	for index := range round {
		round[index].first = o.allocate(round[index].count)
	}
	newIDs, batchTimestamps := o.assignBatchTimestamps(round)
	o.openRoundCount, o.lastRoundAt = o.openRoundCount+1, o.config.Runtime.Now()
	o.requests.Add(o.lastRoundAt, len(round))
	// Confirm also waits for every earlier proposal, so the bound and the records have committed.
	o.config.Group.Confirm(func() {
		o.sendReplies(round, batchTimestamps)
		for _, id := range newIDs {
			delete(o.batches.proposed, id)
		}
		issuedTimestamps.Add(float64(totalCount) + float64(len(newIDs)))
		o.mutex.Lock()
		o.queuedCount -= queuedCount
		o.mutex.Unlock()
		if o.openRoundCount--; o.openRoundCount == 0 && o.roundTimer != nil {
			o.scheduleRound()
		}
	})
}

func (o *Oracle) sendReplies(round []queuedRequest, batchTimestamps []keyspace.Timestamp) {
	now := o.config.Runtime.Now()
	for _, queued := range round {
		answer := reply{id: queued.id, first: queued.first, maxLag: o.clock.maxLag, batchTimestamps: batchTimestamps[:len(queued.batches)]}
		senders := &o.gatewayPacer
		if queued.isFromServer {
			senders = &o.serverPacer
		}
		answer.requestInterval = senders.recordRequest(queued.from, now)
		o.config.Network.Send(queued.from, transport.ChannelOracleReply, encodeReply(answer))
		batchTimestamps = batchTimestamps[len(queued.batches):]
	}
}

// updateClockWindow precedes each round. An interval that no window would cover counts as zero,
// because a longer window would only lengthen a handover.
func (o *Oracle) updateClockWindow() {
	interval := o.config.Runtime.Now() - o.lastRoundAt
	if interval > maxClockWindow {
		interval = 0
	}
	o.clockWindow = min(o.clockWindow-o.clockWindow/roundsPerWindow+interval, maxClockWindow)
}

// allocate reserves count timestamps, and proposes a bound above them once they near the
// previous one. An earlier proposal would gain nothing, because its round waits for it too.
func (o *Oracle) allocate(count uint64) keyspace.Timestamp {
	now, window := o.config.Runtime.Now(), minClockWindow
	if now-o.lastRoundAt <= maxClockWindow {
		window = max(o.clockWindow, minClockWindow)
	}
	clock, clockWindow := o.clock.read(now), keyspace.Timestamp(window.Milliseconds())<<keyspace.LogicalBits
	first := o.config.Band.Align(max(o.next, clock), count)
	o.next = first + keyspace.Timestamp(count)
	if o.proposedBound < o.next+countWindow/2 {
		o.proposedBound = max(clock+clockWindow, o.next+countWindow)
		o.config.ProposeBound(o.proposedBound)
	}
	return first
}
