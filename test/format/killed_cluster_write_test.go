package format

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

var (
	archiveFlag = flag.String("archive", "", "write the fixture of a killed cluster to this `file`, which must not exist")
	binaryFlag  = flag.String("binary", "", "write that fixture with this jorvik `binary` instead of this build")
)

const (
	limitedItemID      = "limited"
	limitedSaleID      = "midnight"
	catalogSize        = 100 // Of ordinary items, and of shoppers with funds.
	catalogCouponCount = 500
	finalSessionCount  = 500
	maxIDSize          = 128
	largeSupply        = 1_000_000
	minLockCount       = 100
	sessionTimeout     = 10 * time.Second
)

// TestWriteKilledCluster kills three servers and their gateway during a sale, and archives their directories
// with every call. The small memory budget forces checkpoints under load, and abandoned attempts leave locks.
func TestWriteKilledCluster(t *testing.T) {
	if *archiveFlag == "" {
		t.Skip("writes a fixture; pass -archive")
	}
	lockFixturePorts(t)
	var recorder callRecorder
	directory := t.TempDir()
	c := startProcessCluster(t, localcluster.Config{
		Directory: directory, Binary: cmp.Or(*binaryFlag, buildBinary(t)), BasePort: fixtureLockPort + 2,
		ServerFlags: []string{"--memory=48MiB"}, GatewayFlags: []string{"--fault-abandon-rate=0.02"},
	}, grpc.WithUnaryInterceptor(recorder.interceptCall))
	w := workload{jorvikv1.NewOrderServiceClient(c.connection), jorvikv1.NewCatalogServiceClient(c.connection)}
	w.createCatalog(t)
	w.applyCorrections(t, "checkpointed")

	ctx, cancel := context.WithCancel(t.Context())
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	startWorkers := func(count int) {
		for range count {
			workers.Go(func() {
				for ctx.Err() == nil {
					w.runSession(ctx, startedCount.Add(1))
				}
			})
		}
	}
	waitForStatus := func(check func(*assert.CollectT, *jorvikv1.GetStatusResponse)) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			status, err := c.store.GetStatus(ctx, new(jorvikv1.GetStatusRequest))
			require.NoError(collect, err)
			check(collect, status)
		}, 5*waitTimeout, pollInterval)
	}
	// Under light load most of the log is padding, so it reaches the size for a checkpoint with little data.
	startWorkers(3)
	waitForStatus(func(collect *assert.CollectT, status *jorvikv1.GetStatusResponse) {
		checkpoints, err := filepath.Glob(filepath.Join(directory, "server-*/store/stores/*/*.segment"))
		require.NoError(collect, err)
		require.GreaterOrEqual(collect, len(checkpoints), len(c.Servers())*len(status.Shards))
	})
	w.applyCorrections(t, "logged")
	minSessionCount := startedCount.Load() + finalSessionCount
	startWorkers(concurrency)
	waitForStatus(func(collect *assert.CollectT, status *jorvikv1.GetStatusResponse) {
		require.GreaterOrEqual(collect, startedCount.Load(), minSessionCount)
		require.GreaterOrEqual(collect, status.LockCount, int64(minLockCount))
		t.Logf("%d shards have %d locks after %d sessions", len(status.Shards), status.LockCount, startedCount.Load())
	})
	processes := append(c.Servers(), c.Gateways()...)
	for _, stop := range []func(string) error{c.Pause, c.Kill} {
		for _, process := range processes {
			require.NoError(t, stop(process.Name))
		}
		cancel()
	}
	workers.Wait()
	writeArchive(t, directory, c.Servers(), recorder.calls)
}

// writeArchive keeps the data directories and the servers' addresses, without logs and paths.
func writeArchive(t *testing.T, directory string, servers []localcluster.Process, calls []*recordedCall) {
	content := t.TempDir()
	for index, server := range servers {
		require.NoError(t, os.Rename(filepath.Join(directory, server.Name), filepath.Join(content, server.Name)))
		servers[index].PID, servers[index].DataDirectory, servers[index].Command = 0, "", nil
	}
	for name, value := range map[string]any{"cluster.json": map[string]any{"processes": servers}, callsFile: calls} {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(content, name), encoded, 0o600))
	}
	file, err := os.OpenFile(*archiveFlag, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	// One window spans all files, so the three replicas of an entry take the space of one.
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(t, err)
	archive := tar.NewWriter(compressor)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(content)), archive.Close(), compressor.Close(), file.Close()))
}

// workload ignores most results, because the recorder has them.
type workload struct {
	orders  jorvikv1.OrderServiceClient
	catalog jorvikv1.CatalogServiceClient
}

// formatID returns a short ID, a canonical UUID, which has a compact stored form, or a non-ASCII ID of the maximum size.
func formatID(kind string, index uint64) string {
	id := fmt.Sprint(kind, "-", index)
	switch index % 7 {
	case 1, 2:
		return fmt.Sprintf("%08x-0000-4000-8000-%012x", index, len(kind))
	case 3:
		return id + "語" + strings.Repeat("x", maxIDSize-len(id)-len("語"))
	}
	return id
}

func (w workload) createCatalog(t *testing.T) {
	items := []*jorvikv1.Item{{ItemId: "scarce", Stock: 20}}
	for _, id := range []string{limitedItemID, "paused", "future", "closed", "open"} {
		items = append(items, &jorvikv1.Item{ItemId: id, Stock: largeSupply})
	}
	accounts := []*jorvikv1.Account{{ShopperId: "unfunded", Balance: 1}}
	var couponCodes []string
	for index := range uint64(catalogSize) {
		items = append(items, &jorvikv1.Item{ItemId: formatID("item", index), Stock: largeSupply})
		accounts = append(accounts, &jorvikv1.Account{ShopperId: formatID("shopper", index), Balance: largeSupply})
	}
	for index := range uint64(catalogCouponCount) {
		couponCodes = append(couponCodes, formatID("coupon", index))
	}
	sendUntilAnswered(t, w.catalog.CreateItems, &jorvikv1.CreateItemsRequest{Items: items})
	sendUntilAnswered(t, w.catalog.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: accounts})
	sendUntilAnswered(t, w.catalog.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: couponCodes})

	past := timestamppb.New(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))
	future := timestamppb.New(time.Date(2200, 1, 1, 0, 0, 0, 500, time.UTC))
	paused := new(jorvikv1.SetAvailabilityRequest)
	require.NoError(t, protojson.Unmarshal([]byte(`{"paused": true}`), paused))
	for id, request := range map[string]*jorvikv1.SetAvailabilityRequest{
		"paused": paused, "future": {OpensAt: future}, "closed": {ClosesAt: past}, "open": {OpensAt: past, ClosesAt: future},
	} {
		request.RequestId, request.ItemIds = "availability-"+id, []string{id}
		sendUntilAnswered(t, w.catalog.SetAvailability, request)
	}
}

// applyCorrections leaves a revoked coupon, a blocked account, a shortfall and an extended hold, all named id,
// and the rejection that each of the first three causes.
func (w workload) applyCorrections(t *testing.T, id string) {
	placeOrder := func(orderID, shopperID, itemID, couponCode string, holdTimeoutMs uint32) {
		sendUntilAnswered(t, w.orders.PlaceOrder, &jorvikv1.PlaceOrderRequest{
			OrderId: id + "-" + orderID, ShopperId: shopperID, CouponCode: couponCode, IsFree: true, HoldTimeoutMs: holdTimeoutMs,
			Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 5}},
		})
	}
	shopperID := formatID("shopper", 0)
	sendUntilAnswered(t, w.catalog.CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: id, Stock: 6}}})
	sendUntilAnswered(t, w.catalog.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: id, Balance: 1}}})
	sendUntilAnswered(t, w.catalog.CreateCoupons, &jorvikv1.CreateCouponsRequest{CouponCodes: []string{id}})
	placeOrder("excess", id, id, "", 0)
	placeOrder("extended", id, "open", "", 60_000)
	sendUntilAnswered(t, w.orders.ExtendHold, &jorvikv1.ExtendHoldRequest{
		OrderId: id + "-extended", ExpiresAt: timestamppb.New(time.Now().AddDate(0, 0, 40).Truncate(time.Second)),
	})
	sendUntilAnswered(t, w.catalog.RevokeCoupons, &jorvikv1.RevokeCouponsRequest{CouponCodes: []string{id}})
	sendUntilAnswered(t, w.catalog.SetAccountsBlocked, &jorvikv1.SetAccountsBlockedRequest{
		RequestId: id + "-block", ShopperIds: []string{id}, Blocked: true, Reason: id + " block",
	})
	sendUntilAnswered(t, w.catalog.AdjustStock, &jorvikv1.AdjustStockRequest{
		RequestId: id + "-recount", ItemId: id, Delta: -4, AllowShortfall: true, Reason: id + " recount",
	})
	placeOrder("revoked", shopperID, "open", id, 0)
	placeOrder("blocked", id, "open", "", 0)
	placeOrder("short", shopperID, id, "", 0)
}

func sendUntilAnswered[Request, Response any](
	t *testing.T, send func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := send(t.Context(), request)
		require.NoError(collect, err)
	}, waitTimeout, pollInterval)
}

// runSession makes the calls of one shopper or operator, and ends at the first error.
func (w workload) runSession(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, sessionTimeout)
	defer cancel()
	random := rand.New(rand.NewPCG(index, 0))
	request := newRandomOrder(index, random)
	requestID, delta := formatID("request", index), []int64{7, -3, -2 * largeSupply}[random.IntN(3)]
	switch random.IntN(25) {
	case 0:
		itemID := formatID("item", random.Uint64N(catalogSize+10))
		_, _ = w.catalog.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{RequestId: requestID, ItemId: itemID, Delta: delta})
	case 1:
		adjustment := &jorvikv1.AdjustBalanceRequest{RequestId: requestID, ShopperId: request.ShopperId, Delta: delta, Reason: requestID}
		_, _ = w.catalog.AdjustBalance(ctx, adjustment)
	case 2:
		_, _ = w.orders.ResolveOrder(ctx, &jorvikv1.ResolveOrderRequest{OrderId: request.OrderId})
	default:
		response, err := w.orders.PlaceOrder(ctx, request)
		if err == nil && response.Outcome.Status == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
			w.settleOrder(ctx, request, requestID, random)
		}
	}
}

// settleOrder releases a part of some orders, and leaves half of all held. It cancels the others, or captures and perhaps refunds them.
func (w workload) settleOrder(ctx context.Context, order *jorvikv1.PlaceOrderRequest, requestID string, random *rand.Rand) {
	if line := order.Lines[0]; line.Quantity > 1 && random.IntN(4) == 0 {
		_, err := w.orders.ReleaseOrder(ctx, &jorvikv1.ReleaseOrderRequest{
			RequestId: requestID, OrderId: order.OrderId, Amount: 3, Reason: "release " + requestID,
			ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: line.ItemId, Quantity: 1}},
		})
		if err != nil {
			return
		}
	}
	choice := random.IntN(10)
	if choice < 5 {
		return
	} else if choice == 5 {
		_, _ = w.orders.CancelOrder(ctx, &jorvikv1.CancelOrderRequest{OrderId: order.OrderId})
		return
	}
	_, err := w.orders.CaptureOrder(ctx, &jorvikv1.CaptureOrderRequest{OrderId: order.OrderId})
	if err != nil || choice < 8 {
		return
	}
	// Some refunds exceed the order's amount, which is a final result too.
	_, _ = w.orders.RefundOrder(ctx, &jorvikv1.RefundOrderRequest{
		RequestId: requestID, OrderId: order.OrderId, Amount: 1 + random.Int64N(order.Amount*5/4),
		ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: order.Lines[0].ItemId, Quantity: 1}},
	})
}

func newRandomOrder(index uint64, random *rand.Rand) *jorvikv1.PlaceOrderRequest {
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: formatID("order", index), ShopperId: formatID("shopper", random.Uint64N(catalogSize)),
		Amount: 10 + random.Int64N(100),
		// Holds expire before the kill, soon after it, after 49 days, or never.
		HoldTimeoutMs: []uint32{200, 60_000, math.MaxUint32, 0, 0}[random.IntN(5)],
	}
	lineCount := 1 + random.IntN(3)
	if index%200 == 0 {
		lineCount = catalogSize
	}
	for _, itemIndex := range random.Perm(catalogSize)[:lineCount] {
		line := &jorvikv1.OrderLine{ItemId: formatID("item", uint64(itemIndex)), Quantity: 1 + random.Int64N(3)}
		request.Lines = append(request.Lines, line)
	}
	if index%5 == 0 {
		request.Metadata = map[string]string{"channel": "app", "note": formatID("note", index)}
		for _, line := range request.Lines {
			line.Amount = new(int64)
		}
		*request.Lines[0].Amount = request.Amount
	}
	if random.IntN(3) == 0 { // Some of these coupons are redeemed or absent.
		request.CouponCode = formatID("coupon", random.Uint64N(catalogCouponCount*11/10))
	}
	switch choice := random.IntN(40); {
	case choice < 8:
		request.Lines[0].ItemId, request.Lines[0].PerShopperLimit = limitedItemID, 6
		request.SaleId, request.HoldTimeoutMs = limitedSaleID, 0
	case choice < 14:
		request.Lines[0].ItemId = []string{"scarce", "paused", "future", "closed", "open", "absent"}[choice-8]
	case choice < 16:
		request.ShopperId = []string{"unfunded", "absent"}[choice-14]
	}
	return request
}
