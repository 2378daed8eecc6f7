package bench

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// maxTickCount bounds the events of each kind that a worker keeps for an item.
	maxTickCount = 60_000
	// maxExportedEventCount is about the most events of each kind in the report of one of several workers.
	maxExportedEventCount = 60_000
	// workerClockMarginMs is added to the measured difference between the clocks of workers.
	workerClockMarginMs = 100
)

// stockEvent is a sale or a return of units, or an order for units that was answered "sold out".
// Times are from the start of the run.
type stockEvent struct {
	atMs       uint32
	durationMs uint32 // From an order's due time to its answer "sold out".
	units      uint32
}

// stockEvents is marshalled as base64 of varints.
type stockEvents []stockEvent

func roundDown(offset, tick time.Duration) uint32 {
	return uint32(offset.Truncate(tick).Milliseconds())
}
func roundUp(offset, tick time.Duration) uint32 { return roundDown(offset+tick-1, tick) }

// addUnits adds units to the last event if that is at atMs.
func (e *stockEvents) addUnits(atMs, units uint32) {
	if last := len(*e) - 1; last >= 0 && (*e)[last].atMs == atMs && (*e)[last].units <= math.MaxUint32-units {
		(*e)[last].units += units
	} else {
		*e = append(*e, stockEvent{atMs: atMs, units: units})
	}
}

func (e stockEvents) MarshalText() ([]byte, error) {
	var data []byte
	var previousMs int64
	for _, event := range e {
		for _, value := range [...]int64{int64(event.atMs) - previousMs, int64(event.durationMs), int64(event.units)} {
			data = binary.AppendVarint(data, value)
		}
		previousMs = int64(event.atMs)
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

func (e *stockEvents) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	for atMs := int64(0); err == nil && len(data) > 0; {
		var values [3]int64
		for index := range values {
			value, size := binary.Varint(data)
			if size <= 0 {
				return errors.New("a stock history ends within an event")
			}
			values[index], data = value, data[size:]
		}
		atMs += values[0]
		*e = append(*e, stockEvent{uint32(atMs), uint32(values[1]), uint32(values[2])})
	}
	return err
}

// accumulate sorts e, and returns a function that gives the units of the events up to a time.
func (e stockEvents) accumulate() func(untilMs int64) int64 {
	slices.SortFunc(e, func(a, b stockEvent) int { return cmp.Compare(a.atMs, b.atMs) })
	sums := make([]int64, len(e)+1)
	for index, event := range e {
		sums[index+1] = sums[index] + int64(event.units)
	}
	return func(untilMs int64) int64 {
		return sums[sort.Search(len(e), func(index int) bool { return int64(e[index].atMs) > untilMs })]
	}
}

// itemHistory bounds an item's stock from below at any time: a sale is dated no later than it took
// effect, and a return no earlier.
type itemHistory struct {
	Sales    stockEvents `json:"sales"`   // At the due times of committed orders.
	Returns  stockEvents `json:"returns"` // At their acknowledgement, or their arrival in the feed.
	SoldOuts stockEvents `json:"sold_outs"`
	// Reserved samples the answers STOCK_RESERVED. Only a worker that has one sets the fields below.
	Reserved stockEvents `json:"reserved,omitempty"`
	Failures stockEvents `json:"failures,omitempty"` // At the due times of the orders that may have locked units in vain.
	// ExaminedUnits is the part of StockReport.Ordered that Sales and Failures account for.
	ExaminedUnits int64 `json:"examined_units,omitempty"`
}

func (h *itemHistory) hasRejection() bool { return len(h.SoldOuts)+len(h.Reserved) > 0 }

// coarsen returns a smaller history with a resolution of tick.
func (h *itemHistory) coarsen(tick time.Duration) *itemHistory {
	toOffset := func(event stockEvent) time.Duration { return time.Duration(event.atMs) * time.Millisecond }
	coarse := &itemHistory{ExaminedUnits: h.ExaminedUnits}
	for _, sale := range h.Sales {
		coarse.Sales.addUnits(roundDown(toOffset(sale), tick), sale.units)
	}
	for _, returned := range h.Returns {
		coarse.Returns.addUnits(roundUp(toOffset(returned), tick), returned.units)
	}
	for _, failure := range h.Failures {
		coarse.Failures.addUnits(roundDown(toOffset(failure), tick), failure.units)
	}
	sampleAnswers := func(answers stockEvents) (sample stockEvents) {
		for _, answer := range answers {
			if last := len(sample) - 1; last < 0 || roundDown(toOffset(answer), tick) > sample[last].atMs || answer.units < sample[last].units {
				sample = append(sample, answer)
			}
		}
		return sample
	}
	coarse.SoldOuts, coarse.Reserved = sampleAnswers(h.SoldOuts), sampleAnswers(h.Reserved)
	return coarse
}

// coarsenHistories keeps the report of one of several workers small, and returns its resolution.
func coarsenHistories(histories map[int]*itemHistory, duration time.Duration) (tick time.Duration) {
	tick = (duration * time.Duration(len(histories)) / maxExportedEventCount).Truncate(time.Millisecond) + time.Millisecond
	for item, history := range histories {
		histories[item] = history.coarsen(tick)
	}
	return tick
}

// checkSoldOuts finds the answers "sold out" for which the item had enough units from the order's due
// time until its answer. It needs the histories of all workers, and also judges STOCK_RESERVED.
func (r *Report) checkSoldOuts() {
	var marginMs int64
	if starts := r.Stock.ClusterStartsMs; r.Run.WorkerCount > 1 && len(starts) > 0 {
		marginMs = workerClockMarginMs + slices.Max(starts) - slices.Min(starts)
	}
	for item, history := range r.Stock.Histories {
		r.checkReserved(item, history, marginMs)
		getSold, getReturned := history.Sales.accumulate(), history.Returns.accumulate()
		// A worker that was never told "sold out" gives no history, so its sales count from the start.
		initial := r.Stock.Initial - (r.Stock.Sold[item] - getSold(math.MaxInt64))
		for _, answer := range history.SoldOuts {
			dueMs, answeredMs := int64(answer.atMs), int64(answer.atMs+answer.durationMs)
			if lowest := initial + getReturned(dueMs-marginMs) - getSold(answeredMs+marginMs); lowest >= int64(answer.units) {
				r.addViolation("an order for %d of %s%d was answered sold out, but the stock was at least %d from %d to %d ms",
					answer.units, r.Stock.ItemPrefix, item, lowest, dueMs, answeredMs)
				break
			}
		}
	}
	r.Stock.Histories, r.Stock.ClusterStartsMs = nil, nil
}
