package audit

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/consistency"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	pageSize    = 5000
	minPageSize = 50
)

// pageRequest has the fields that all List requests share.
type pageRequest struct {
	snapshotTS   uint64
	token        string
	size         int32
	index, count uint32 // The partition.
}

// pageHeader is implemented by all List responses.
type pageHeader interface {
	GetSnapshotTs() uint64
	GetNextPageToken() string
}

// pageFunc fetches a page and, if that succeeds, passes its rows to v.
type pageFunc func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error)

var tables = []struct {
	name      string
	visitPage pageFunc
}{
	{"orders", func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.ListOrders(ctx, &jorvikv1.ListOrdersRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		visitRows(page.GetOrders(), v.VisitOrder)
		return page, err
	}},
	{"holds", func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.ListHolds(ctx, &jorvikv1.ListHoldsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		visitRows(page.GetHolds(), v.VisitHold)
		return page, err
	}},
	{"coupons", func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.ListCoupons(ctx, &jorvikv1.ListCouponsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		visitRows(page.GetCoupons(), v.VisitCoupon)
		return page, err
	}},
	{"accounts", func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.ListAccounts(ctx, &jorvikv1.ListAccountsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		visitRows(page.GetAccounts(), v.VisitAccount)
		return page, err
	}},
	{"items", func(ctx context.Context, gateway *gatewaypool.Gateway, r pageRequest, v *consistency.Visitor) (pageHeader, error) {
		page, err := gateway.ListItems(ctx, &jorvikv1.ListItemsRequest{
			SnapshotTs: r.snapshotTS, PageSize: r.size, PageToken: r.token, PartitionIndex: r.index, PartitionCount: r.count,
		})
		visitRows(page.GetItems(), v.VisitItem)
		return page, err
	}},
	{"counters and records", visitInternalRows},
}

func visitRows[Row any](rows []Row, visit func(Row)) {
	for _, row := range rows {
		visit(row)
	}
}

// scanner reads every table at one snapshot.
type scanner struct {
	Config
	gateways   *gatewaypool.Pool
	snapshotTS uint64
}

// scanTables passes all terms to c, and returns the row counts and the violations of single rows.
func (s *scanner) scanTables(ctx context.Context, c consistency.Collector, bounds consistency.BoundCollector) (counts RowCounts, violations consistency.ViolationList, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.Concurrency)
	var mutex sync.Mutex
	for _, table := range tables {
		for partition := range s.Concurrency {
			group.Go(func() error {
				v := &consistency.Visitor{Collector: c, Bounds: bounds}
				if err := s.scanPartition(ctx, table.visitPage, partition, v); err != nil {
					return fmt.Errorf("listing %s at snapshot_ts %d: %w", table.name, s.snapshotTS, err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				counts.Merge(v.Counts)
				violations.Merge(v.Violations)
				return nil
			})
		}
	}
	err = group.Wait()
	return counts, violations, err
}

func (s *scanner) scanPartition(ctx context.Context, visitPage pageFunc, partition int, v *consistency.Visitor) error {
	request := pageRequest{snapshotTS: s.snapshotTS, size: pageSize, index: uint32(partition), count: uint32(s.Concurrency)}
	for {
		var page pageHeader
		previousCount := v.Counts.GetTotal()
		err := s.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) (err error) {
			page, err = visitPage(ctx, gateway, request, v)
			if status.Code(err) == codes.DeadlineExceeded { // On a slow link, the same page would time out again.
				request.size = max(request.size/4, minPageSize)
			}
			return err
		})
		if err != nil {
			return err
		}
		if page.GetSnapshotTs() != s.snapshotTS {
			return fmt.Errorf("a page has snapshot_ts %d", page.GetSnapshotTs())
		}
		if s.OnProgress != nil {
			s.OnProgress(v.Counts.GetTotal() - previousCount)
		}
		if request.token = page.GetNextPageToken(); request.token == "" {
			return nil
		}
	}
}
