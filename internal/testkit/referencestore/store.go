// Package referencestore implements the public API in memory under one mutex. It is an executable
// specification for testing the checkers: they must accept it, and must reject it once a gRPC
// interceptor falsifies its answers.
package referencestore

import (
	"sort"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

type version[Row any] struct {
	commitTS uint64
	row      *Row // Immutable.
}

// table maps keys to their versions, in ascending order of commitTS.
type table[Row any] map[string][]version[Row]

// get returns nil if key does not exist at snapshotTS.
func (t table[Row]) get(key string, snapshotTS uint64) *Row {
	versions := t[key]
	count := sort.Search(len(versions), func(index int) bool { return versions[index].commitTS > snapshotTS })
	if count == 0 {
		return nil
	}
	return versions[count-1].row
}

func (t table[Row]) put(key string, commitTS uint64, row *Row) {
	t[key] = append(t[key], version[Row]{commitTS, row})
}

type purchaseKey struct{ shopperID, saleID, itemID string }

type decision struct {
	request *jorvikv1.PlaceOrderRequest // Nil if the order was aborted.
	outcome *jorvikv1.Outcome
}

// Store serves OrderService and CatalogService.
type Store struct {
	jorvikv1.UnimplementedOrderServiceServer
	jorvikv1.UnimplementedCatalogServiceServer

	mutex     sync.Mutex
	clock     uint64 // The latest timestamp.
	items     table[jorvikv1.Item]
	accounts  table[jorvikv1.Account]
	coupons   table[jorvikv1.Coupon]
	orders    table[jorvikv1.Order]
	purchased map[purchaseKey]int64
	// timedOrders have an expires_at that has not been reached, and are sorted by it. An entry may predate an extension.
	timedOrders []*jorvikv1.Order
	decisions   map[string]decision
	releases    map[string]releaseResult
	entries     []*jorvikv1.LedgerEntry
	adjustments map[string]uint64 // The commit_ts by request ID, or 0 for a failed adjustment.
}

// New returns an empty store.
func New() *Store {
	return &Store{
		items: table[jorvikv1.Item]{}, accounts: table[jorvikv1.Account]{}, coupons: table[jorvikv1.Coupon]{}, orders: table[jorvikv1.Order]{},
		purchased: map[purchaseKey]int64{}, decisions: map[string]decision{}, adjustments: map[string]uint64{},
		releases: map[string]releaseResult{},
	}
}

// Serve runs a gateway until stop is called or t ends. Its port is reserved, so a
// client that retries after stop reaches no other test's store.
func (s *Store) Serve(t testing.TB, options ...grpc.ServerOption) (address string, stop func()) {
	listener := freeporttest.Listen(t)
	server := grpc.NewServer(append(options, grpc.ForceServerCodecV2(jorvikv1.Codec{}))...)
	jorvikv1.RegisterOrderServiceServer(server, s)
	jorvikv1.RegisterCatalogServiceServer(server, s)
	jorvikv1.RegisterAdminServiceServer(server, adminServer{})
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }() // Returns when stop is called.
	t.Cleanup(server.Stop)
	return listener.Addr().String(), server.Stop
}

// lock acquires the mutex and advances the clock, so that each call has a timestamp of its own.
func (s *Store) lock() (unlock func()) {
	s.mutex.Lock()
	s.advanceClock()
	return s.mutex.Unlock
}

func (s *Store) advanceClock() {
	s.clock = max(s.clock+1, uint64(keyspace.NewTimestamp(time.Now())))
	s.expireHolds()
}

func (s *Store) addStock(itemID string, stock, supplied int64) {
	item := s.items.get(itemID, s.clock)
	stock += item.GetStock() - item.GetShortfall()
	s.items.put(itemID, s.clock, &jorvikv1.Item{
		ItemId: itemID, Stock: max(stock, 0), Shortfall: max(-stock, 0), TotalSupplied: item.GetTotalSupplied() + supplied,
	})
}

func (s *Store) addBalance(shopperID string, balance, funded int64) {
	account := s.accounts.get(shopperID, s.clock)
	s.accounts.put(shopperID, s.clock, &jorvikv1.Account{
		ShopperId: shopperID, Balance: account.GetBalance() + balance, TotalFunded: account.GetTotalFunded() + funded, Blocked: account.GetBlocked(),
	})
}
