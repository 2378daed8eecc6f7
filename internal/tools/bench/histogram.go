package bench

import (
	"fmt"
	"math"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = 10 * time.Minute

// Histogram holds latencies with a precision of 1%, and the exact number within LatencyLimit.
type Histogram struct {
	WithinLimit int64    `json:"within_limit"`
	Values      *buckets `json:"hdr_microseconds,omitempty"` // Nil if empty.
}

// buckets is marshalled in the compressed V2 format of HdrHistogram.
type buckets struct{ *hdrhistogram.Histogram }

func (b *buckets) MarshalText() ([]byte, error) {
	return b.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (b *buckets) UnmarshalText(text []byte) (err error) {
	b.Histogram, err = hdrhistogram.Decode(text)
	return err
}

func (h *Histogram) getBuckets() *buckets {
	if h.Values == nil {
		h.Values = &buckets{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)}
	}
	return h.Values
}

func (h *Histogram) record(latency time.Duration) {
	if latency <= LatencyLimit {
		h.WithinLimit++
	}
	_ = h.getBuckets().RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is in range.
}

func (h *Histogram) merge(other Histogram) {
	h.WithinLimit += other.WithinLimit
	if other.Values != nil {
		h.getBuckets().Merge(other.Values.Histogram)
	}
}

func (h *Histogram) getCount() int64 {
	if h.Values == nil {
		return 0
	}
	return h.Values.TotalCount()
}

// Milliseconds is a percentile. It is infinite, and null in JSON, if it falls among the misses.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(m)), nil
}

func (m Milliseconds) String() string {
	if math.IsInf(float64(m), 1) {
		return "miss"
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

// Percentiles summarizes the latency of Count calls, of which Answered have a latency.
type Percentiles struct {
	Count       int64        `json:"count"`
	Answered    int64        `json:"answered"`
	WithinLimit int64        `json:"within_limit"`
	P50         Milliseconds `json:"p50_ms"`
	P99         Milliseconds `json:"p99_ms"`
	P999        Milliseconds `json:"p999_ms"`
	Max         Milliseconds `json:"max_answered_ms"`
	Passed      bool         `json:"passed"` // At least 99% are within LatencyLimit.
}

// summarize ranks the count - h.getCount() calls that have no latency above all others.
func (h *Histogram) summarize(count int64) Percentiles {
	answered := h.getCount()
	getValue := func(rank int64) Milliseconds {
		switch {
		case rank > answered:
			return Milliseconds(math.Inf(1))
		case rank == 0:
			return 0
		}
		return Milliseconds(h.Values.ValueAtPercentile(100*float64(rank)/float64(answered))) / 1000
	}
	getRank := func(perMille int64) int64 { return (count*perMille + 999) / 1000 }
	return Percentiles{
		Count: count, Answered: answered, WithinLimit: h.WithinLimit,
		P50: getValue(getRank(500)), P99: getValue(getRank(990)), P999: getValue(getRank(999)), Max: getValue(answered),
		Passed: count > 0 && h.WithinLimit >= getRank(990),
	}
}
