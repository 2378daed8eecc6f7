package audit

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

// summaryPageSize is the number of summaries in a page. Each covers up to 4,096 rows.
const summaryPageSize = 256

// auditOnServers returns no report if there are violations that only a scan of the listings can name.
func (s *scanner) auditOnServers(ctx context.Context) (*Report, error) {
	bounds := new(boundChecker)
	defer bounds.closeFiles()
	var mutex sync.Mutex
	var total consistency.Summary
	seed := 1 + rand.Uint64N(math.MaxUint64)
	visitPage := func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.GetAdminService().SummarizeRows(ctx, &jorvikv1.SummarizeRowsRequest{
			SnapshotTs: r.snapshotTS, PageSize: min(r.size, summaryPageSize), PageToken: r.token,
			PartitionIndex: r.index, PartitionCount: r.count, Seed: seed,
		})
		for _, encoded := range page.GetSummaries() {
			summary, err := consistency.DecodeSummary(encoded, bounds)
			if err != nil {
				return nil, err
			}
			v.Counts.Merge(summary.Counts)
			mutex.Lock()
			total.Merge(summary)
			mutex.Unlock()
		}
		return page, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for partition := range s.Concurrency {
		group.Go(func() error { return s.scanPartition(ctx, visitPage, partition, new(consistency.Visitor)) })
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("summarizing the rows at snapshot_ts %d: %w", s.snapshotTS, err)
	}
	if !total.IsConsistent() {
		return nil, nil
	}
	var violations consistency.ViolationList
	err := bounds.reportViolations(&violations)
	return s.buildReport(total.Counts, violations), err
}
