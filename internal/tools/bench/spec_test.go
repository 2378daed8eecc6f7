package bench

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestWorkloadsParse(t *testing.T) {
	paths, err := filepath.Glob("../../../bench/workloads/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, name := range append(paths, "zipf", "hot", "sellout", "soldout") {
		_, err := LoadSpec(name)
		assert.NoError(t, err)
	}
}

func TestParseSpecNamesInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		"itmes: 3":                 "itmes",
		"items: 0":                 "items is 0",
		"phases: [{seconds: 1}]":   "phases[0].rate is 0",
		"duplicate_fraction: .nan": "duplicate_fraction is NaN",
		"order_ids: ulid":          `order_ids is "ulid"`,
		"{items: 2, max_lines: 3}": "max_lines is 3",
	} {
		_, err := parseSpec([]byte(text))
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzParseSpec(f *testing.F) {
	f.Add([]byte(everyFeature))
	f.Add([]byte("phases: [{seconds: 1, rate: 5, hot_fraction: 1}]\nhot_item_seconds: 0.1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if spec, err := parseSpec(data); err == nil {
			var o order
			newGenerator(Config{Spec: spec, WorkerCount: 1}).generate(0, &o)
			assert.NotEmpty(t, o.lines)
		}
	})
}

func TestZipfHasDefinedDistributionAndDistinctIDs(t *testing.T) {
	spec, err := LoadSpec("zipf")
	require.NoError(t, err)
	itemCounts, identifiers := make([]float64, spec.Items), map[string]bool{}
	const orderCount = 100_000
	for worker := range int64(2) {
		g := newGenerator(Config{Spec: spec.Scale(orderCount, time.Second), Prefix: "test", WorkerIndex: worker, WorkerCount: 2})
		var o order
		var request jorvikv1.PlaceOrderRequest
		for index := range g.orderCount {
			g.generate(index, &o)
			g.fillRequest(&o, &request)
			itemCounts[o.lines[0].item]++
			identifiers[request.OrderId], identifiers[request.CouponCode] = true, true
		}
		assert.EqualValues(t, 4, uuid.MustParse(request.OrderId).Version())
		assert.InDelta(t, time.Second, o.due, float64(time.Millisecond))
	}
	assert.Equal(t, 2*orderCount, len(identifiers))
	const harmonicNumber = 14.007 // The sum of k^-0.9 for k from 1 to 5,000.
	for _, item := range []int{0, 1, 9} {
		assert.InEpsilon(t, orderCount*math.Pow(float64(item+1), -0.9)/harmonicNumber, itemCounts[item], 0.1)
	}
}

func TestMissesRankAboveEveryAnswer(t *testing.T) {
	var histogram Histogram
	for range 990 {
		histogram.record(10 * time.Millisecond)
	}
	atLimit := histogram.summarize(1000)
	assert.True(t, atLimit.Passed)
	assert.InEpsilon(t, 10, float64(atLimit.P99), 0.01)
	assert.Equal(t, "miss", atLimit.P999.String())

	histogram.record(LatencyLimit + time.Microsecond)
	assert.False(t, histogram.summarize(1001).Passed)
}

func TestWindowSelectsSeconds(t *testing.T) {
	report := &Report{ElapsedSeconds: 4, Run: RunIdentity{Spec: Spec{Phases: []Phase{{Seconds: 4, Rate: 1}}}}}
	for index, latency := range []time.Duration{time.Millisecond, time.Second, time.Millisecond, time.Millisecond} {
		second := report.Seconds.getSecond(time.Duration(index) * time.Second)
		second.Counts.Scheduled, second.CommitsAnswered = 1, 1
		second.Latency.record(latency)
	}
	report.summarize()
	window, err := ParseWindow("0-1,2-4")
	require.NoError(t, err)
	report.AddWindow(window)
	assert.False(t, report.Summary.Orders.Passed)
	assert.Equal(t, 1, report.Summary.WorstSecond)
	assert.True(t, report.Windows[0].Orders.Passed)
	assert.EqualValues(t, 3, report.Windows[0].Orders.Count)

	_, err = ParseWindow("3-3")
	assert.Error(t, err)
}
