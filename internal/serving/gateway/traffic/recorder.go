package traffic

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	SampleInterval = time.Second
	sampleCount    = 180
	// About sampledOrderCount orders of each interval estimate the items' rates.
	sampledOrderCount   = 4096
	maxTrackedItemCount = 8192
	hotItemCount        = 10
)

// ResultKind is the label under which an answer is counted. From resultKindCount on, it is a rejection and its reason.
type ResultKind uint8

const (
	resultCommitted ResultKind = iota
	resultRejected
	resultAborted
	resultUnknown
	resultRefused
	resultInvalid
	resultKindCount
)

// rejectReasonLimit exceeds every jorvikv1.RejectReason.
const rejectReasonLimit = 16

var resultKindNames = [resultKindCount]string{"committed", "rejected", "aborted", "unknown", "refused", "invalid"}

// latencyBounds are the upper bounds of the latency buckets, in seconds.
var latencyBounds = [...]float64{
	.001, .002, .003, .005, .0075, .01, .015, .02, .03, .04, .05, .06, .08,
	.1, .12, .15, .2, .25, .3, .4, .5, .6, .8, 1, 1.2, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10, 12, 15, 20,
}

type answerCounts struct {
	results        [resultKindCount]uint64
	rejections     [rejectReasonLimit]uint64
	latencies      [len(latencyBounds) + 1]uint64
	latencySeconds float64
}

func (c *answerCounts) countLatencies() (total uint64) {
	for _, count := range c.latencies {
		total += count
	}
	return total
}

// estimateQuantile interpolates within a bucket. It returns milliseconds, or 0
// without any latency.
func (c *answerCounts) estimateQuantile(quantile float64) float64 {
	rank, lowerBound := quantile*float64(c.countLatencies()), 0.0
	if rank == 0 {
		return 0
	}
	for bucket, upperBound := range latencyBounds {
		count := float64(c.latencies[bucket])
		if rank <= count {
			return 1000 * (lowerBound + (upperBound-lowerBound)*rank/count)
		}
		rank, lowerBound = rank-count, upperBound
	}
	return 1000 * lowerBound
}

// Sample summarizes one interval for the status page.
type Sample struct {
	UnixMilliseconds int64              `json:"unix_ms"`
	Rates            map[string]float64 `json:"orders_per_second"`
	MedianLatency    float64            `json:"p50_ms"`
	TailLatency      float64            `json:"p99_ms"`
}

type ItemRate struct {
	ItemID string  `json:"item_id"`
	Rate   float64 `json:"orders_per_second"`
}

// Report is immutable once published.
type Report struct {
	Samples  []Sample   `json:"samples"`
	HotItems []ItemRate `json:"hot_items"`
	// SaleID is that of a share of the latest orders that had one.
	SaleID string `json:"sale_id"`
}

// Recorder counts the answers of one gateway.
type Recorder struct {
	// Only CloseSample uses these.
	sampleStart time.Time
	itemRates   map[string]float64

	// The counts are atomic because the coordinator's loops record unary calls, and a
	// loop that blocks on a mutex is scheduled again after all runnable calls.
	results            [resultKindCount]atomic.Uint64
	rejections         [rejectReasonLimit]atomic.Uint64
	latencies          [len(latencyBounds) + 1]atomic.Uint64
	latencyNanoseconds atomic.Int64
	// One order in samplingPeriod, on average, is counted in itemCounts.
	samplingPeriod atomic.Int64

	// mutex guards the fields below it.
	mutex      sync.Mutex
	itemCounts map[string]*int
	report     Report
	// saleID is that of most of the last interval's sampled orders, if one has a majority. saleLead is its lead in that vote.
	saleID   string
	saleLead int
	// These count the sampled orders of report.SaleID and of all sales, and decay with each interval.
	reportedSaleCount, saleOrderCount float64
}

// NewRecorder returns a recorder whose first interval starts now.
func NewRecorder() *Recorder {
	r := &Recorder{
		sampleStart: time.Now(), itemRates: map[string]float64{}, itemCounts: map[string]*int{},
		report: Report{Samples: []Sample{}, HotItems: []ItemRate{}},
	}
	r.samplingPeriod.Store(1)
	return r
}

// CountRefusals records the orders of a call that was refused as a whole.
func (r *Recorder) CountRefusals(orderCount int) { r.results[resultRefused].Add(uint64(orderCount)) }

// Tally sums answers that are sent together, so that they update the recorder's shared counters once.
type Tally struct {
	recorder       *Recorder
	answeredAt     time.Time
	samplingPeriod int64
	counts         answerCounts
	// latency and bucket are those of the last answer, which was received at receivedAt.
	receivedAt time.Time
	latency    float64
	bucket     int
}

// BeginTally returns an empty tally of answers that are sent now.
func (r *Recorder) BeginTally() Tally {
	return Tally{recorder: r, answeredAt: time.Now(), samplingPeriod: r.samplingPeriod.Load()}
}

// AddAnswer records an answer, and reports whether the caller must pass its request to SampleItems.
func (t *Tally) AddAnswer(kind ResultKind, receivedAt time.Time) (isSampled bool) {
	if kind >= resultKindCount {
		t.counts.rejections[kind-resultKindCount]++
		kind = resultRejected
	}
	t.counts.results[kind]++
	if kind == resultInvalid {
		return false
	}
	if kind != resultRefused {
		if !receivedAt.Equal(t.receivedAt) {
			t.receivedAt, t.latency = receivedAt, t.answeredAt.Sub(receivedAt).Seconds()
			t.bucket, _ = slices.BinarySearch(latencyBounds[:], t.latency)
		}
		t.counts.latencies[t.bucket]++
		t.counts.latencySeconds += t.latency
	}
	// A fixed period would miss the items of a periodic workload.
	return rand.N(t.samplingPeriod) == 0
}

// Commit adds the answers to the recorder. It must be called once.
func (t *Tally) Commit() {
	addAtomically(t.recorder.results[:], t.counts.results[:])
	addAtomically(t.recorder.rejections[:], t.counts.rejections[:])
	addAtomically(t.recorder.latencies[:], t.counts.latencies[:])
	t.recorder.latencyNanoseconds.Add(int64(t.counts.latencySeconds * float64(time.Second)))
}

func addAtomically(totals []atomic.Uint64, counts []uint64) {
	for i, count := range counts {
		if count != 0 {
			totals[i].Add(count)
		}
	}
}

// takeCounts returns the counts since its last call.
func (r *Recorder) takeCounts() (counts answerCounts) {
	for kind := range counts.results {
		counts.results[kind] = r.results[kind].Swap(0)
	}
	for reason := range counts.rejections {
		counts.rejections[reason] = r.rejections[reason].Swap(0)
	}
	for bucket := range counts.latencies {
		counts.latencies[bucket] = r.latencies[bucket].Swap(0)
	}
	counts.latencySeconds = time.Duration(r.latencyNanoseconds.Swap(0)).Seconds()
	return counts
}

// ClassifyResult returns the kind of outcome, or else that of err.
func ClassifyResult(outcome *schema.Outcome, err error) ResultKind {
	switch outcome.Status {
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED:
		return resultCommitted
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED:
		return resultKindCount + min(ResultKind(outcome.RejectReason), rejectReasonLimit-1)
	case jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED:
		return resultAborted
	}
	return classifyError(err)
}

func classifyError(err error) ResultKind {
	switch status.Code(err) {
	case codes.ResourceExhausted, codes.FailedPrecondition:
		return resultRefused
	case codes.InvalidArgument, codes.AlreadyExists:
		return resultInvalid
	default:
		return resultUnknown
	}
}

// SampleItems counts the sale and the items of a request that AddAnswer has selected.
func (r *Recorder) SampleItems(request *jorvikv1.PlaceOrderRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request.SaleId != "" {
		if r.saleOrderCount++; request.SaleId == r.report.SaleID {
			r.reportedSaleCount++
		}
	}
	switch {
	case request.SaleId == "":
	case request.SaleId == r.saleID:
		r.saleLead++
	case r.saleLead > 0:
		r.saleLead--
	case schema.ValidateIdentifier("sale_id", request.SaleId) == nil:
		r.saleID, r.saleLead = strings.Clone(request.SaleId), 1
	}
	for _, line := range request.Lines {
		if count, isTracked := r.itemCounts[line.ItemId]; isTracked {
			*count++
		} else if len(r.itemCounts) < maxTrackedItemCount && schema.ValidateIdentifier("item_id", line.ItemId) == nil {
			// A refused order was not validated, and the page could not read an invalid ID.
			r.itemCounts[strings.Clone(line.ItemId)] = new(1)
		}
	}
}

// CloseSample ends the current interval, and publishes the report and the metrics.
func (r *Recorder) CloseSample(now time.Time) {
	counts := r.takeCounts()
	samplingPeriod := r.samplingPeriod.Swap(1 + int64(counts.countLatencies()+counts.results[resultRefused])/sampledOrderCount)
	r.mutex.Lock()
	itemCounts, samples := r.itemCounts, r.report.Samples
	r.itemCounts = make(map[string]*int, len(itemCounts))
	r.selectReportedSale()
	r.mutex.Unlock()
	orderMetrics.addCounts(&counts)

	seconds := max(now.Sub(r.sampleStart), SampleInterval/2).Seconds()
	r.sampleStart = now
	sample := Sample{
		UnixMilliseconds: now.UnixMilli(), Rates: map[string]float64{},
		MedianLatency: counts.estimateQuantile(0.5), TailLatency: counts.estimateQuantile(0.99),
	}
	for kind, count := range counts.results {
		sample.Rates[resultKindNames[kind]] = float64(count) / seconds
	}
	report := Report{
		Samples:  append(slices.Clone(samples[max(len(samples)+1-sampleCount, 0):]), sample),
		HotItems: r.updateItemRates(itemCounts, float64(samplingPeriod)/seconds),
	}
	r.mutex.Lock()
	r.report.Samples, r.report.HotItems = report.Samples, report.HotItems
	r.mutex.Unlock()
}

// selectReportedSale keeps the reported sale while it has a share of the recent orders, so that concurrent sales do not alternate.
func (r *Recorder) selectReportedSale() {
	const minShare, decay = 0.05, 0.7
	if r.reportedSaleCount < minShare*r.saleOrderCount && r.report.SaleID != r.saleID {
		r.report.SaleID, r.reportedSaleCount = r.saleID, r.saleOrderCount
	}
	r.saleLead, r.reportedSaleCount, r.saleOrderCount = 0, decay*r.reportedSaleCount, decay*r.saleOrderCount
}

// updateItemRates updates the items' moving averages, and returns the highest.
func (r *Recorder) updateItemRates(itemCounts map[string]*int, ratePerCount float64) []ItemRate {
	const smoothing, minimumRate = 0.5, 0.01
	for itemID := range r.itemRates {
		r.itemRates[itemID] *= 1 - smoothing
	}
	maps.DeleteFunc(r.itemRates, func(_ string, rate float64) bool { return rate < minimumRate })
	for itemID, count := range itemCounts {
		r.itemRates[itemID] += smoothing * ratePerCount * float64(*count)
	}
	rates := make([]ItemRate, 0, len(r.itemRates))
	for itemID, rate := range r.itemRates {
		rates = append(rates, ItemRate{itemID, rate})
	}
	slices.SortFunc(rates, func(a, b ItemRate) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.ItemID, b.ItemID)) })
	return rates[:min(len(rates), hotItemCount)]
}

// GetReport returns the report of the last CloseSample.
func (r *Recorder) GetReport() Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.report
}
