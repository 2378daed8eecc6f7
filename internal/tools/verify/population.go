package verify

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// The catalog is small, so that calls conflict. Scarce items and underfunded accounts come first.
// Adjustments supply about half of the demand for them, which keeps them near zero.
const (
	scarceItemCount  = 4
	hotItem          = scarceItemCount
	itemCount        = 32
	underfundedCount = 8
	limitedCount     = 4 // The accounts after the underfunded ones order with purchase limits.
	accountCount     = 1000
	ampleAmount      = 1_000_000_000_000

	ordersPerSale   = 400
	ordersPerCoupon = 5 // Two fifths of the orders have a coupon, so about two compete for each.
	recentCapacity  = 4096
)

// recentList keeps the latest values. It is safe for concurrent use.
type recentList[T any] struct {
	mutex  sync.Mutex
	values [recentCapacity]T
	count  int
}

// add appends the value that build returns for the number of earlier values.
func (l *recentList[T]) add(build func(number int) T) T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	value := build(l.count)
	l.values[l.count%recentCapacity] = value
	l.count++
	return value
}

// pick returns a value, with a bias to the newest. The list must not be empty.
func (l *recentList[T]) pick(random *rand.Rand) T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	age := random.IntN(min(l.count, recentCapacity>>random.IntN(10)))
	return l.values[(l.count-1-age)%recentCapacity]
}

// population names the rows of one recording and generates its requests.
type population struct {
	prefix      string
	couponCount int
	orders      recentList[*jorvikv1.PlaceOrderRequest]
	timestamps  recentList[uint64] // Valid values of snapshot_ts.
	freshReads  readArchive
	// allowsHoldTimeouts is set once the feed has shown that no gateway would ignore one.
	allowsHoldTimeouts atomic.Bool
	// hasVersion4 is set once no gateway would refuse a method of that version, or ignore one of its fields.
	hasVersion4 atomic.Bool
}

func (p *population) formatID(kind string, number int) string {
	return fmt.Sprintf("%s-%s-%d", p.prefix, kind, number)
}

func (p *population) newCatalog() Catalog {
	catalog := Catalog{Stock: map[string]int64{}, Balances: map[string]int64{}, Coupons: map[string]bool{}}
	for item := range itemCount {
		catalog.Stock[p.formatID("item", item)] = ampleAmount
	}
	for item := range scarceItemCount {
		catalog.Stock[p.formatID("item", item)] = 5
	}
	for shopper := range accountCount {
		catalog.Balances[p.formatID("shopper", shopper)] = ampleAmount
	}
	for shopper := range underfundedCount {
		catalog.Balances[p.formatID("shopper", shopper)] = 100
	}
	for coupon := range p.couponCount {
		catalog.Coupons[p.formatID("coupon", coupon)] = true
	}
	return catalog
}

// newOrder returns an order with a new ID. Each reason for rejection has some probability.
func (p *population) newOrder(random *rand.Rand) *jorvikv1.PlaceOrderRequest {
	return p.addOrder(random, func(*jorvikv1.PlaceOrderRequest) {})
}

// addOrder is newOrder, and applies change before another session can pick the order.
func (p *population) addOrder(random *rand.Rand, change func(*jorvikv1.PlaceOrderRequest)) *jorvikv1.PlaceOrderRequest {
	return p.orders.add(func(number int) *jorvikv1.PlaceOrderRequest {
		order := &jorvikv1.PlaceOrderRequest{OrderId: p.formatID("order", number), Amount: random.Int64N(100)}
		order.IsFree = order.Amount == 0
		for range max(1, random.IntN(10)-6) {
			itemID := p.formatID("item", pickItem(random))
			if !slices.ContainsFunc(order.Lines, func(line *jorvikv1.OrderLine) bool { return line.ItemId == itemID }) {
				order.Lines = append(order.Lines, &jorvikv1.OrderLine{ItemId: itemID, Quantity: 1 + random.Int64N(2)})
			}
		}
		if random.IntN(4) == 0 && p.hasVersion4.Load() {
			for _, line := range order.Lines {
				line.Amount = new(int64(0))
			}
			order.Lines[0].Amount, order.Metadata = new(order.Amount), map[string]string{"channel": "verify"}
		}
		shopper := random.IntN(accountCount + 5) // The last five do not exist.
		switch percentile := random.IntN(100); {
		case percentile < 15:
			shopper = random.IntN(underfundedCount)
		case percentile < 30:
			shopper = underfundedCount + random.IntN(limitedCount)
			order.SaleId, order.Lines[0].PerShopperLimit = p.formatID("sale", number/ordersPerSale), 2+random.Int64N(6)
		}
		order.ShopperId = p.formatID("shopper", shopper)
		switch percentile := random.IntN(100); {
		case percentile < 1:
			order.CouponCode = p.formatID("coupon", -1)
		case percentile < 40 && number/ordersPerCoupon < p.couponCount:
			order.CouponCode = p.formatID("coupon", number/ordersPerCoupon)
		}
		if p.allowsHoldTimeouts.Load() && random.IntN(5) == 0 {
			order.HoldTimeoutMs = 1 + random.Uint32N(maxHoldTimeoutMs>>random.IntN(8))
		}
		change(order)
		return order
	})
}

func pickItem(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < 50:
		return hotItem
	case percentile < 75:
		return random.IntN(scarceItemCount)
	default:
		return random.IntN(itemCount + 1) // The last does not exist.
	}
}

// newAdjustment returns an adjustment of a scarce item or an underfunded account.
func (p *population) newAdjustment(random *rand.Rand) proto.Message {
	requestID := fmt.Sprintf("%s-adjustment-%x", p.prefix, random.Uint64())
	delta := 1 + random.Int64N(12)
	if random.IntN(4) == 0 {
		delta = -1 - random.Int64N(3)
	}
	if random.IntN(2) == 0 {
		return &jorvikv1.AdjustStockRequest{
			RequestId: requestID, ItemId: p.formatID("item", random.IntN(scarceItemCount)), Delta: delta,
			AllowShortfall: random.IntN(2) == 0 && p.hasVersion4.Load(),
		}
	}
	return &jorvikv1.AdjustBalanceRequest{RequestId: requestID, ShopperId: p.formatID("shopper", random.IntN(underfundedCount)), Delta: 20 * delta}
}

// newRead returns a fresh read of every key that the orders touch.
func newRead(orders ...*jorvikv1.PlaceOrderRequest) *jorvikv1.ReadSnapshotRequest {
	read := &jorvikv1.ReadSnapshotRequest{}
	for _, order := range orders {
		if slices.Contains(read.OrderIds, order.OrderId) {
			continue
		}
		read.OrderIds = append(read.OrderIds, order.OrderId)
		read.HoldKeys = append(read.HoldKeys, &jorvikv1.HoldKey{ShopperId: order.ShopperId, OrderId: order.OrderId})
		read.ShopperIds = appendDistinct(read.ShopperIds, order.ShopperId)
		read.CouponCodes = appendDistinct(read.CouponCodes, order.CouponCode)
		for _, line := range order.Lines {
			read.ItemIds = appendDistinct(read.ItemIds, line.ItemId)
		}
	}
	return read
}

func appendDistinct(ids []string, id string) []string {
	if id == "" || slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}
