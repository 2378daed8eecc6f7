package verify

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// A session that is due while this many run is skipped.
	maxConcurrentSessions = 1024
	maxConcurrentCalls    = 128
	keysPerRequest        = 1000
	finalRepeatCount      = 2000 // Reads that Finish repeats, on both sides of the safe point.
	probeOrderCount       = 64
	upgradePollInterval   = 250 * time.Millisecond
	// snapshotLifetime is the time for which a snapshot must stay readable.
	snapshotLifetime = 10 * time.Minute
)

// Config configures a recording.
type Config struct {
	Connection client.Config
	Rate       int // Sessions per second. A session makes about two calls and one order.
	Seed       uint64
	// ExpectedDuration sizes the supply of coupons. Later orders have none.
	ExpectedDuration time.Duration
}

// Recording is traffic in progress, under a fresh prefix.
type Recording struct {
	recorder
	population
	config    Config
	catalogTS uint64 // A snapshot after the creation of the catalog and before any order.

	ctx          context.Context
	stopSessions func() // Also waits for them. It is idempotent.
	sessionCount atomic.Int64
	// cursor is the feed's last resolved_ts.
	cursor atomic.Uint64
}

// Start creates a catalog and starts the traffic. The caller must call Close.
func Start(ctx context.Context, config Config) (*Recording, error) {
	gateways, err := gatewaypool.Dial(config.Connection, 0)
	if err != nil {
		return nil, err
	}
	r := &Recording{config: config, ctx: ctx}
	r.gateways, r.prefix = gateways, "verify-"+bench.NewPrefix()
	r.couponCount = 100 + int(config.ExpectedDuration.Seconds())*config.Rate/ordersPerCoupon
	r.catalog = r.newCatalog()
	if err := r.createCatalog(ctx); err != nil {
		gateways.Close()
		return nil, fmt.Errorf("creating the catalog: %w", err)
	}
	version, err := r.readGatewayVersion(ctx)
	if err != nil {
		gateways.Close()
		return nil, fmt.Errorf("reading the gateway version: %w", err)
	}
	r.allowsVersion1 = version < keyspace.ClusterVersion2
	r.hasVersion4.Store(version >= keyspace.ClusterVersion4)
	r.epoch = time.Now()
	r.watchOnce(ctx, 0, 0) // It enables hold timeouts.
	// Sessions pick from these lists, so they must not be empty.
	r.timestamps.add(func(int) uint64 { return r.catalogTS })
	r.sendThrough(0, sessionCallTimeout, r.newOrder(rand.New(rand.NewPCG(config.Seed, 0))))

	scheduling, cancel := context.WithCancel(ctx)
	var sessions sync.WaitGroup
	sessions.Go(func() { r.scheduleSessions(scheduling, &sessions) })
	sessions.Go(func() { r.followChanges(scheduling) })
	sessions.Go(func() { r.waitForUpgrade(scheduling) })
	r.stopSessions = func() {
		cancel()
		sessions.Wait()
	}
	return r, nil
}

// Close stops the traffic and closes the connections.
func (r *Recording) Close() {
	r.stopSessions()
	r.gateways.Close()
}

// GetHotItemID returns the item that half of the orders have.
func (r *Recording) GetHotItemID() string { return r.formatID("item", hotItem) }

// GetSessionCount returns the number of sessions that have finished, successfully or not.
func (r *Recording) GetSessionCount() int64 { return r.sessionCount.Load() }

func (r *Recording) createCatalog(ctx context.Context) error {
	items, accounts := &jorvikv1.CreateItemsRequest{}, &jorvikv1.CreateAccountsRequest{}
	for itemID, stock := range r.catalog.Stock {
		items.Items = append(items.Items, &jorvikv1.Item{ItemId: itemID, Stock: stock})
	}
	for shopperID, balance := range r.catalog.Balances {
		accounts.Accounts = append(accounts.Accounts, &jorvikv1.Account{ShopperId: shopperID, Balance: balance})
	}
	requests := []proto.Message{items, accounts}
	for codes := range slices.Chunk(slices.Collect(maps.Keys(r.catalog.Coupons)), keysPerRequest) {
		requests = append(requests, &jorvikv1.CreateCouponsRequest{CouponCodes: codes})
	}
	for _, request := range requests {
		if err := r.gateways.Retry(ctx, func(ctx context.Context, gateway *gatewaypool.Gateway) error {
			_, err := invokeMethod(ctx, gateway, request)
			return err
		}); err != nil {
			return err
		}
	}
	snapshot, err := r.gateways.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{})
	r.catalogTS = snapshot.GetSnapshotTs()
	return err
}

// waitForUpgrade enables the methods and fields of version 4 once the cluster has that version.
func (r *Recording) waitForUpgrade(ctx context.Context) {
	for !r.hasVersion4.Load() && gatewaypool.Sleep(ctx, upgradePollInterval) {
		version, err := r.readGatewayVersion(ctx)
		r.hasVersion4.Store(err == nil && version >= keyspace.ClusterVersion4)
	}
}

func (r *Recording) scheduleSessions(ctx context.Context, sessions *sync.WaitGroup) {
	slots, start := make(chan struct{}, maxConcurrentSessions), time.Now()
	for number := uint64(1); gatewaypool.Sleep(ctx, 2*time.Millisecond); {
		for due := uint64(time.Since(start).Seconds() * float64(r.config.Rate)); number <= due; number++ {
			s := &session{r, rand.New(rand.NewPCG(r.config.Seed, number))}
			select {
			case slots <- struct{}{}:
				sessions.Go(func() {
					s.run()
					r.sessionCount.Add(1)
					<-slots
				})
			default:
			}
		}
	}
}

// WaitUntilAvailable returns once new orders, enough to reach every shard of a small cluster, have
// outcomes, and their keys have been read. The calls are part of the history.
func (r *Recording) WaitUntilAvailable(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(time.Since(r.epoch))))
	var orders []*jorvikv1.PlaceOrderRequest
	var requests []proto.Message
	for range probeOrderCount {
		order := r.newOrder(random)
		orders, requests = append(orders, order), append(requests, order)
	}
	if _, err := r.invokeAll(ctx, requests); err != nil {
		return err
	}
	_, err := r.invokeUntilAnswered(ctx, newRead(orders...))
	return err
}

// invokeAll returns a call with a definite reply for each request.
func (r *Recording) invokeAll(ctx context.Context, requests []proto.Message) ([]*Call, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCalls)
	calls := make([]*Call, len(requests))
	for index := 0; index < len(requests) && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			calls[index], err = r.invokeUntilAnswered(ctx, requests[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if slices.Contains(calls, nil) {
		return nil, context.Cause(ctx)
	}
	return calls, nil
}

// Finish stops the traffic, resolves every unknown result and reads the final snapshot. The cluster
// must be available, or become so within two minutes. After an error the history is incomplete.
func (r *Recording) Finish(ctx context.Context) (*History, error) {
	r.stopSessions()
	x := newIndex(r.listCalls())
	_, err := r.invokeAll(ctx, append(listResolutions(x), r.freshReads.listSample(finalRepeatCount)...))
	if err == nil && r.hasVersion4.Load() {
		_, err = r.invokeAll(ctx, r.listFinalLedgerRequests())
	}
	if err == nil {
		err = r.waitForExpiries(ctx, x)
	}
	if err == nil {
		r.watchOnce(ctx, r.gateways.Pick().Index, 0)
		err = r.readFinalSnapshot(ctx, x)
	}
	return &History{Catalog: r.catalog, Calls: r.listCalls()}, err
}

// listResolutions also asks again for the answers that the final snapshot cannot confirm.
func listResolutions(x *index) (requests []proto.Message) {
	for _, order := range x.orders {
		if order.answer == nil {
			requests = append(requests, &jorvikv1.ResolveOrderRequest{OrderId: order.id})
		} else if order.getOutcome().CommitTs == 0 {
			requests = append(requests, &jorvikv1.GetOutcomeRequest{OrderId: order.id})
		}
	}
	for _, adjustment := range x.adjustments {
		requests = append(requests, adjustment.calls[0].Request)
	}
	return requests
}

func (r *Recording) readFinalSnapshot(ctx context.Context, x *index) error {
	first, err := r.invokeUntilAnswered(ctx, &jorvikv1.ReadSnapshotRequest{
		ItemIds: slices.Collect(maps.Keys(r.catalog.Stock)), ShopperIds: slices.Collect(maps.Keys(r.catalog.Balances)),
	})
	if err != nil {
		return err
	}
	var reads []proto.Message
	for codes := range slices.Chunk(slices.Collect(maps.Keys(r.catalog.Coupons)), keysPerRequest) {
		reads = append(reads, &jorvikv1.ReadSnapshotRequest{SnapshotTs: first.getSnapshotTS(), CouponCodes: codes})
	}
	for orders := range slices.Chunk(x.orders, keysPerRequest/2) {
		read := &jorvikv1.ReadSnapshotRequest{SnapshotTs: first.getSnapshotTS()}
		for _, order := range orders {
			read.OrderIds = append(read.OrderIds, order.id)
			if shopperID := findShopper(order); shopperID != "" {
				read.HoldKeys = append(read.HoldKeys, &jorvikv1.HoldKey{ShopperId: shopperID, OrderId: order.id})
			}
		}
		reads = append(reads, read)
	}
	calls, err := r.invokeAll(ctx, reads)
	for _, call := range calls {
		// The read observes the state at the time of first, whenever it ran.
		call.IsFinal, call.Start = true, first.Start
	}
	return err
}

func findShopper(order *orderCalls) string {
	for _, call := range order.calls {
		if request, ok := call.Request.(*jorvikv1.PlaceOrderRequest); ok {
			return request.ShopperId
		}
	}
	return ""
}
