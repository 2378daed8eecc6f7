package simenv

import "time"

// retransmissionTimeout is TCP's minimum on Linux.
const retransmissionTimeout = 200 * time.Millisecond

// Degradation makes a host's network slow. Its messages stay in order, as over TCP.
type Degradation struct {
	// Delay is added to what the host sends.
	Delay time.Duration
	// BytesPerSecond, unless zero, limits each direction. The excess queues.
	BytesPerSecond int
	// RetransmissionRate is the probability that a message, and all behind it on its link,
	// wait for a retransmission.
	RetransmissionRate float64
}

// degradedInterface is the state of a host's network under a Degradation.
type degradedInterface struct {
	Degradation
	sendEndTime, receiveEndTime time.Duration
}

// Degrade replaces the degradation of the host's later messages. The zero value ends it.
func (h *Host) Degrade(degradation Degradation) {
	h.degraded = degradedInterface{Degradation: degradation}
}

func (s *Simulator) drawDegradationDelay(sender, receiver *Host, size int) time.Duration {
	return sender.degraded.Delay + s.drawTransferDelay(sender.degraded.Degradation, &sender.degraded.sendEndTime, size) +
		s.drawTransferDelay(receiver.degraded.Degradation, &receiver.degraded.receiveEndTime, size)
}

func (s *Simulator) drawTransferDelay(d Degradation, endTime *time.Duration, size int) (delay time.Duration) {
	if d.BytesPerSecond > 0 {
		*endTime = max(*endTime, s.now) + time.Duration(size)*time.Second/time.Duration(d.BytesPerSecond)
		delay = *endTime - s.now
	}
	if d.RetransmissionRate > 0 && s.DrawBool(d.RetransmissionRate) {
		delay += retransmissionTimeout
	}
	return delay
}

// StealCPU stops the host's process for share of the time, in bursts of up to twice meanBurst, for duration from now.
func (h *Host) StealCPU(share float64, meanBurst, duration time.Duration) {
	if duration <= 0 {
		return
	}
	s := h.simulator
	burst, gap := s.DrawDuration(0, 2*meanBurst), s.DrawDuration(0, time.Duration(float64(2*meanBurst)*(1-share)/share))
	h.Pause()
	s.After(burst, h.Resume)
	s.After(burst+gap, func() { h.StealCPU(share, meanBurst, duration-burst-gap) })
}
