package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

// After a summary for the status page, the next starts no sooner than minSaleRefreshDelay, and than
// saleRefreshFactor times the shorter of the last two durations, because one long summary has probably waited for a shard.
// So the page takes about a twentieth of a continuous scan, however many watch it.
const (
	minSaleRefreshDelay = 2 * time.Second
	saleRefreshFactor   = 19
)

// runningSale keeps the last totals for all viewers of the status page. Without a viewer it reads nothing.
type runningSale struct {
	sumTotals func(ctx context.Context, saleID string, done func(*jorvikv1.GetSaleSummaryResponse, error))

	mutex         sync.Mutex
	report        httpapi.SaleReport
	isRefreshing  bool
	nextRefreshAt time.Time
	// lastDuration is that of the last successful summary of report.SaleID, or zero.
	lastDuration time.Duration
}

// getReport returns at once, and starts a refresh for saleID if one is due.
func (r *runningSale) getReport(ctx context.Context, saleID string) httpapi.SaleReport {
	r.mutex.Lock()
	now := time.Now()
	report, isDue := r.report, saleID != "" && !r.isRefreshing && !now.Before(r.nextRefreshAt)
	r.isRefreshing = r.isRefreshing || isDue
	r.mutex.Unlock()
	if isDue {
		r.sumTotals(ctx, saleID, func(summary *jorvikv1.GetSaleSummaryResponse, err error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			duration, formerDuration := time.Since(now), r.lastDuration
			if r.report.SaleID != saleID {
				formerDuration = 0
			}
			r.report = httpapi.SaleReport{SaleID: saleID, Totals: summary.GetTotals(), ReadAt: now, Error: status.Convert(err).Message()}
			delay := duration // A failure's time was mostly a wait.
			if r.lastDuration = formerDuration; err == nil {
				delay, r.lastDuration = saleRefreshFactor*min(duration, cmp.Or(formerDuration, duration)), duration
			}
			r.isRefreshing, r.nextRefreshAt = false, time.Now().Add(max(minSaleRefreshDelay, delay))
		})
	}
	if report.SaleID != saleID {
		return httpapi.SaleReport{SaleID: saleID}
	}
	return report
}

func (g *Gateway) getRunningSale() httpapi.SaleReport {
	if g.phase.openState.Load() == nil { // A restore may be unfinished.
		return httpapi.SaleReport{}
	}
	return g.runningSale.getReport(g.policy.Draining, g.traffic.GetReport().SaleID)
}
