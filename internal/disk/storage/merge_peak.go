package storage

import (
	"math"
	"sync"
	"time"
)

// peakTimeConstant is the time in which a checkpoint's weight in the measured rate falls by the factor e.
const peakTimeConstant = 20 * time.Second

// peakDetector tells when the checkpoints of an engine or the writes to its log are so frequent that merges
// should leave the processors and the disk to them, and resumes the merges afterwards.
type peakDetector struct {
	// threshold is the rate of checkpoints, in bytes a second, from which there is a peak.
	threshold float64

	mutex sync.Mutex
	load  loadMeter
	// rate is the exponential moving average at rateTime. It falls to threshold at endTime.
	rate              float64
	rateTime, endTime time.Time
	// timer is set while waitingStores is not empty.
	waitingStores map[*runStore]struct{}
	timer         *time.Timer
}

func (d *peakDetector) recordCheckpoint(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, timeConstant := time.Now(), peakTimeConstant.Seconds()
	d.rate = d.rate*math.Exp(-now.Sub(d.rateTime).Seconds()/timeConstant) + float64(byteCount)/timeConstant
	if d.rateTime = now; d.rate > d.threshold {
		d.endTime = now.Add(time.Duration(math.Log(d.rate/d.threshold) * float64(peakTimeConstant)))
	}
}

// deferUntilPeakEnds reports whether there is a peak. If so, store's merges are planned again when it may have ended.
func (d *peakDetector) deferUntilPeakEnds(store *runStore) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.load.update()
	remaining := max(time.Until(d.endTime), d.load.getBurstRemainder())
	if remaining <= 0 {
		return false
	}
	if d.timer == nil {
		d.waitingStores, d.timer = map[*runStore]struct{}{}, time.AfterFunc(remaining, d.resumeStores)
	}
	d.waitingStores[store] = struct{}{}
	return true
}

// isIdle reports whether the process serves so few writes that a merge need not be paced.
func (d *peakDetector) isIdle() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.load.update()
	return d.load.isIdle
}

// getLogRate returns the bytes a second that the process has recently written to its log.
func (d *peakDetector) getLogRate() float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.load.update()
	return d.load.rate
}

func (d *peakDetector) resumeStores() {
	d.mutex.Lock()
	stores := d.waitingStores
	d.waitingStores, d.timer = nil, nil
	d.mutex.Unlock()
	for store := range stores {
		store.mutex.Lock()
		store.scheduleMerges()
		store.mutex.Unlock()
	}
}

func (d *peakDetector) removeStore(store *runStore) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delete(d.waitingStores, store); len(d.waitingStores) == 0 && d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}
