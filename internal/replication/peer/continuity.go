package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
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
	// firstProcess is the first process that the sender has heard at the recipient's address.
	firstProcess recovery.ProcessID
	// sendTime is on the sender's monotonic clock.
	sendTime time.Duration
}

func appendContinuity(buffer []byte, c continuity) []byte {
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, c.round), c.roundEcho)
	return wire.AppendUvarint(wire.AppendUint64(buffer, c.firstProcess), uint64(c.sendTime))
}

func readContinuity(reader *wire.Reader) continuity {
	return continuity{reader.Uvarint(), reader.Uvarint(), readProcess(reader), time.Duration(reader.Uvarint())}
}

// processRecord is what this process has heard at one address. It outlasts the sessions with that address.
type processRecord struct {
	// round advances when the peer echoes it, so a resumed image cannot catch up with its machine's later rounds.
	round          uint64
	roundStartTime time.Duration

	firstProcess recovery.ProcessID
	current      heardProcess
	// replaced holds the earlier processes, each with the round from which it is accepted again.
	replaced []heardProcess
	clock    clockSample
}

type heardProcess struct {
	process recovery.ProcessID
	round   uint64
}

// clockSample says that the current process's clock showed peerTime after this one's had shown localTime. Zero is none.
type clockSample struct {
	peerTime, localTime time.Duration
}

func (s *Sessions) getProcessRecordLocked(address keyspace.Address) *processRecord {
	if s.processRecords[address] == nil {
		s.processRecords[address] = &processRecord{round: 1, roundStartTime: s.config.Runtime.Now()}
	}
	return s.processRecords[address]
}

// findRefusal reports whether a heartbeat comes from a process that another has replaced, and that has yet to rejoin.
func (p *processRecord) findRefusal(sender recovery.ProcessID, beat continuity) (refused heardProcess, isRefused bool) {
	for _, earlier := range p.replaced {
		if earlier.process == sender && beat.round < earlier.round {
			return earlier, true
		}
	}
	return heardProcess{}, false
}

// switchProcess records a process that has proved to be alive.
func (p *processRecord) switchProcess(next recovery.ProcessID) {
	p.replaced = slices.DeleteFunc(p.replaced, func(earlier heardProcess) bool { return earlier.process == next })
	if p.current.process != 0 {
		p.replaced = append(p.replaced[max(0, len(p.replaced)+1-maxReplacedCount):], heardProcess{p.current.process, p.current.round + replacedRoundGap})
	}
	p.firstProcess, p.current, p.clock = cmp.Or(p.firstProcess, next), heardProcess{process: next}, clockSample{}
}

// checkContinuityLocked takes in a heartbeat, and calls Config.OnResume if it shows that this process has been set back.
func (s *Sessions) checkContinuityLocked(address keyspace.Address, header Header, beat continuity, isProof bool) {
	record, now, reason := s.processRecords[address], s.config.Runtime.Now(), ""
	if isProof && header.FromProcess != record.current.process {
		// Either the sender started after this process, and has heard a later one here, or it is an image itself.
		if record.current.process != 0 && beat.firstProcess != 0 && beat.firstProcess != s.config.Process {
			reason = "the peer's new process has heard another one at this address"
		}
		record.switchProcess(header.FromProcess)
	}
	isCurrent := header.FromProcess == record.current.process
	if isCurrent {
		record.current.round = max(record.current.round, beat.round)
		elapsed := now - record.clock.localTime
		if record.clock != (clockSample{}) && beat.sendTime-record.clock.peerTime > elapsed+elapsed/maxClockDriftDivisor+s.config.Clock.failureTimeout {
			reason = "the monotonic clock has missed time that the peer's has counted"
		}
	}
	if header.ToProcess == s.config.Process && beat.roundEcho >= record.round {
		if beat.roundEcho > record.round {
			reason = "the peer has heard a later state of this server"
		} else if isCurrent {
			record.clock = clockSample{beat.sendTime, record.roundStartTime}
		}
		record.round, record.roundStartTime = beat.roundEcho+1, now
	}
	if reason != "" {
		s.config.Logger.Warn("this process may have been resumed from a machine image; its replicas rejoin before they vote", "reason", reason, "peer", address)
		s.reportResumeLocked()
	}
}

func (s *Sessions) reportResumeLocked() {
	s.hasResumed.Store(true)
	for _, record := range s.processRecords {
		record.clock = clockSample{}
	}
	s.config.OnResume()
}

// HasResumed reports whether Config.OnResume has been called, so that this process may have forgotten part of its past.
func (s *Sessions) HasResumed() bool { return s.hasResumed.Load() }
