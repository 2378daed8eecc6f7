package traffic

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/metrics"
)

// openFeeds has each open *FeedProgress of the process as a key.
var openFeeds sync.Map

// The lag is computed at the scrape, so it also grows while a consumer does not read.
func init() {
	metrics.Gateway.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "jorvik_gateway_feed_lag_seconds",
		Help: "The highest age of the resolved_ts that an open WatchOrders stream has sent, or 0 without a stream.",
	}, func() float64 {
		_, lag := measureFeeds(time.Now())
		return lag.Seconds()
	})
	metrics.Gateway.NewGaugeFunc(prometheus.GaugeOpts{Name: "jorvik_gateway_feed_streams", Help: "Open WatchOrders streams."}, func() float64 {
		streamCount, _ := measureFeeds(time.Now())
		return float64(streamCount)
	})
}

// FeedProgress reports the lag of one WatchOrders stream until Close.
type FeedProgress struct{ resolvedUnixMilliseconds atomic.Int64 }

// OpenFeed starts at the stream's after_ts. For 0 the lag counts from now.
func OpenFeed(afterTS uint64) *FeedProgress {
	p := new(FeedProgress)
	p.resolvedUnixMilliseconds.Store(time.Now().UnixMilli())
	p.RecordCursor(afterTS)
	openFeeds.Store(p, nil)
	return p
}

// RecordCursor records the resolved_ts of a response that has been sent.
func (p *FeedProgress) RecordCursor(resolvedTS uint64) {
	if resolvedTS != 0 {
		p.resolvedUnixMilliseconds.Store(keyspace.Timestamp(resolvedTS).Time().UnixMilli())
	}
}

// Close removes the stream from the metrics.
func (p *FeedProgress) Close() { openFeeds.Delete(p) }

func measureFeeds(now time.Time) (streamCount int, maxLag time.Duration) {
	for feed := range openFeeds.Range {
		streamCount++
		maxLag = max(maxLag, now.Sub(time.UnixMilli(feed.(*FeedProgress).resolvedUnixMilliseconds.Load())))
	}
	return streamCount, maxLag
}
