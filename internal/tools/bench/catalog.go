package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	maxRowsPerCall     = 10_000
	callsPerGateway    = 8
	maxConcurrentCalls = 32
	loadProgressPeriod = 5 * time.Second
)

// Load creates this worker's accounts, coupons and earlier orders, for later runs that skip loading.
func Load(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	gateways, err := gatewaypool.Dial(config.Connection, 4)
	if err != nil {
		return err
	}
	defer gateways.Close()
	l := &loader{newGenerator(config), gateways}
	if config.HistoryOrderCount > 0 {
		return l.loadHistory(ctx)
	}
	_, err = l.loadShared(ctx)
	return err
}

type loader struct {
	*generator
	gateways *gatewaypool.Pool
}

// loadShared creates the rows that runs may share, and reports whether it created every account.
func (l *loader) loadShared(ctx context.Context) (accountsAreNew bool, err error) {
	if !l.SkipAccounts {
		existingCount, err := l.loadTable(ctx, "accounts", l.accountCount, l.createAccounts)
		if err != nil {
			return false, err
		}
		accountsAreNew = existingCount == 0
	}
	if !l.SkipCoupons {
		_, err = l.loadTable(ctx, "coupons", l.couponCount, l.createCoupons)
	}
	return accountsAreNew, err
}

// createFunc creates the rows in [start, end) and returns how many existed.
type createFunc func(ctx context.Context, gateway *gatewaypool.Gateway, start, end int64) (int, error)

func (l *loader) loadTable(ctx context.Context, table string, rowCount int64, create createFunc) (int64, error) {
	var existingCount atomic.Int64
	err := l.loadChunks(ctx, table, rowCount, l.getChunking(maxRowsPerCall), func(ctx context.Context, start, end int64) error {
		return l.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
			count, err := create(ctx, gateway, start, end)
			existingCount.Add(int64(count))
			return err
		})
	})
	return existingCount.Load(), err
}

// loadChunks is chunks.forEach with reports of its progress.
func (l *loader) loadChunks(ctx context.Context, table string, rowCount int64, chunks chunking, load chunkFunc) error {
	started := time.Now()
	var loadedCount, reportCount atomic.Int64
	err := chunks.forEach(ctx, rowCount, func(ctx context.Context, start, end int64) error {
		err := load(ctx, start, end)
		loaded := loadedCount.Add(end - start)
		if period := int64(time.Since(started) / loadProgressPeriod); reportCount.Swap(period) < period && err == nil {
			l.Logf("loading %s: %d of %d", table, loaded, rowCount)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("loading %s: %w", table, err)
	}
	seconds := time.Since(started).Seconds()
	l.Logf("loaded %d %s in %.1f s (%.0f rows/s)", rowCount, table, seconds, float64(rowCount)/seconds)
	return nil
}

// chunking divides work into chunks of size elements, of which concurrency are visited at a time.
type chunking struct {
	size        int64
	concurrency int
}

// chunkFunc visits the elements in [start, end).
type chunkFunc func(ctx context.Context, start, end int64) error

func (g *generator) getChunking(size int64) chunking {
	return chunking{size, min(callsPerGateway*len(g.Connection.Addresses), maxConcurrentCalls)}
}

func (g *generator) forEachChunk(ctx context.Context, total, chunkSize int64, visit chunkFunc) error {
	return g.getChunking(chunkSize).forEach(ctx, total, visit)
}

// forEach calls visit concurrently for consecutive ranges that cover [0, total).
func (c chunking) forEach(ctx context.Context, total int64, visit chunkFunc) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(c.concurrency)
	for start := int64(0); start < total && groupContext.Err() == nil; start += c.size {
		group.Go(func() error { return visit(groupContext, start, min(start+c.size, total)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (l *loader) createItems(ctx context.Context, gateway *gatewaypool.Gateway, start, end int64) (int, error) {
	request := &jorvikv1.CreateItemsRequest{}
	for _, itemID := range l.itemIDs[start:end] {
		request.Items = append(request.Items, &jorvikv1.Item{ItemId: itemID, Stock: l.initialStock})
	}
	response, err := gateway.CreateItems(ctx, request)
	return len(response.GetExistingItemIds()), err
}

func (l *loader) createAccounts(ctx context.Context, gateway *gatewaypool.Gateway, start, end int64) (int, error) {
	request, accounts := &jorvikv1.CreateAccountsRequest{Accounts: make([]*jorvikv1.Account, end-start)}, make([]jorvikv1.Account, end-start)
	shopperIDs := buildStrings(len(accounts), func(buffer []byte, index int) []byte { return l.appendShopperID(buffer, start+int64(index)) })
	for index := range accounts {
		accounts[index].ShopperId, accounts[index].Balance = shopperIDs[index], l.getInitialBalance(start+int64(index))
		request.Accounts[index] = &accounts[index]
	}
	response, err := gateway.CreateAccounts(ctx, request)
	return len(response.GetExistingShopperIds()), err
}

func (l *loader) createCoupons(ctx context.Context, gateway *gatewaypool.Gateway, start, end int64) (int, error) {
	couponCodes := buildStrings(int(end-start), func(buffer []byte, index int) []byte { return l.appendCouponCode(buffer, start+int64(index)) })
	response, err := gateway.CreateCoupons(ctx, &jorvikv1.CreateCouponsRequest{CouponCodes: couponCodes})
	return len(response.GetExistingCouponCodes()), err
}
