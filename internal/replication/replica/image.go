package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// A process that is resumed from a machine image has forgotten votes and acknowledgements like one
// that starts on an old disk, but has already run S15. Its peers' heartbeats make it run S15 again (S29).

const (
	// maxReplacedCount bounds the earlier processes that are remembered for one address.
	maxReplacedCount = 64
	// replacedRoundGap exceeds the rounds that a process can be ahead of what its peer has heard.
	replacedRoundGap = 1 << 16
	// maxClockDriftDivisor is the inverse of the rate at which two monotonic clocks may drift apart.
	maxClockDriftDivisor = 4
)

// continuity is the part of a heartbeat that shows its recipient whether it has been resumed from an image.
type continuity struct {
	// round is the sender's, and roundEcho the highest that it has heard from the addressed process.
	round, roundEcho uint64
	// firstIncarnation is the first process that the sender has heard at the recipient's address.
	firstIncarnation incarnation
	// sendTime is on the sender's monotonic clock.
	sendTime time.Duration
}

func appendContinuity(buffer []byte, c continuity) []byte {
	return appendUvarints(buffer, c.round, c.roundEcho, uint64(c.firstIncarnation), uint64(c.sendTime))
}

func readContinuity(reader *wire.Reader) continuity {
	return continuity{reader.Uvarint(), reader.Uvarint(), incarnation(reader.Uvarint()), time.Duration(reader.Uvarint())}
}

// processRecord is what this process has heard at one address. It outlasts the sessions with that address.
type processRecord struct {
	// round advances when the peer echoes it, so a resumed image cannot catch up with its machine's later rounds.
	round          uint64
	roundStartTime time.Duration

	firstIncarnation incarnation
	current          heardProcess
	// replaced holds the earlier processes, each with the round from which it is accepted again.
	replaced []heardProcess
	clock    clockSample
}

type heardProcess struct {
	incarnation incarnation
	round       uint64
}

// clockSample says that the current process's clock showed peerTime after this one's had shown localTime. Zero is none.
type clockSample struct {
	peerTime, localTime time.Duration
}

func (h *Host) getProcessRecordLocked(address keyspace.Address) *processRecord {
	if h.processRecords[address] == nil {
		h.processRecords[address] = &processRecord{round: 1, roundStartTime: h.config.Runtime.Now()}
	}
	return h.processRecords[address]
}

func (h *Host) newContinuity(record *processRecord, recipient heardProcess) continuity {
	return continuity{record.round, recipient.round, record.firstIncarnation, h.config.Runtime.Now()}
}

// findRefusal reports whether a heartbeat comes from a process that another has replaced, and that has yet to rejoin.
func (p *processRecord) findRefusal(sender incarnation, beat continuity) (refused heardProcess, isRefused bool) {
	for _, earlier := range p.replaced {
		if earlier.incarnation == sender && beat.round < earlier.round {
			return earlier, true
		}
	}
	return heardProcess{}, false
}

// switchProcess records a process that has proved to be alive.
func (p *processRecord) switchProcess(next incarnation) {
	p.replaced = slices.DeleteFunc(p.replaced, func(earlier heardProcess) bool { return earlier.incarnation == next })
	if p.current.incarnation != 0 {
		p.replaced = append(p.replaced[max(0, len(p.replaced)+1-maxReplacedCount):], heardProcess{p.current.incarnation, p.current.round + replacedRoundGap})
	}
	p.firstIncarnation, p.current, p.clock = cmp.Or(p.firstIncarnation, next), heardProcess{incarnation: next}, clockSample{}
}

// checkContinuityLocked takes in a heartbeat, and starts S15 again if it shows that this process has been set back.
func (h *Host) checkContinuityLocked(record *processRecord, e envelope, beat continuity, isProof bool) {
	now, reason := h.config.Runtime.Now(), ""
	if isProof && e.fromIncarnation != record.current.incarnation {
		// Either the sender started after this process, and has heard a later one here, or it is an image itself.
		if record.current.incarnation != 0 && beat.firstIncarnation != 0 && beat.firstIncarnation != h.incarnation {
			reason = "the peer's new process has heard another one at this address"
		}
		record.switchProcess(e.fromIncarnation)
	}
	isCurrent := e.fromIncarnation == record.current.incarnation
	if isCurrent {
		record.current.round = max(record.current.round, beat.round)
		elapsed := now - record.clock.localTime
		if record.clock != (clockSample{}) && beat.sendTime-record.clock.peerTime > elapsed+elapsed/maxClockDriftDivisor+h.config.FailureTimeout {
			reason = "the monotonic clock has missed time that the peer's has counted"
		}
	}
	if e.toIncarnation == h.incarnation && beat.roundEcho >= record.round {
		if beat.roundEcho > record.round {
			reason = "the peer has heard a later state of this server"
		} else if isCurrent {
			record.clock = clockSample{beat.sendTime, record.roundStartTime}
		}
		record.round, record.roundStartTime = beat.roundEcho+1, now
	}
	if reason != "" {
		h.config.Logger.Warn("this process may have been resumed from a machine image; its replicas rejoin before they vote", "reason", reason, "peer", e.address)
		h.restartRejoinsLocked()
	}
}

// restartRejoinsLocked precedes every later message to a replica, and none is sent until all have left Raft.
func (h *Host) restartRejoinsLocked() {
	pathImageResumed.Record()
	h.hasResumed.Store(true)
	for _, record := range h.processRecords {
		record.clock = clockSample{}
	}
	h.unstoppedCount.Add(int64(len(h.sortedReplicas)))
	h.notifyReplicasLocked(func(r *replica) {
		r.rejoin.recordRequest = nil
		r.restartRejoin()
		h.unstoppedCount.Add(-1)
	})
}
