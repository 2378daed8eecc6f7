package bench

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// couponGroupSize is how many consecutive orders of a worker may share a coupon.
const couponGroupSize = 16

var longIDPrefix = strings.Repeat("checkout/", 9)

// random is a SplitMix64 generator. Seeding it is free, so each order has its own.
type random uint64

func (r *random) nextUint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mixBits(uint64(*r))
}

// nextBelow returns an integer in [0, limit).
func (r *random) nextBelow(limit int64) int64 {
	high, _ := bits.Mul64(r.nextUint64(), uint64(limit))
	return int64(high)
}

func (r *random) nextFraction() float64 { return float64(r.nextUint64()>>11) / (1 << 53) }

// mixBits is a bijection on uint64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

type orderLine struct {
	item     int
	quantity int64
}

// order is an order in numeric form. Indexes of orders, shoppers and coupons are local to a worker.
type order struct {
	index         int64
	original      int64 // See getOriginal.
	due           time.Duration
	shopper       int64
	coupon        int64 // The index of the order for which the coupon was created.
	amount        int64
	holdTimeoutMs uint32
	lines         []orderLine
	duplicated    bool
}

// generator maps indexes to orders and identifiers. It is immutable.
type generator struct {
	Config
	schedule     schedule
	key          uint64 // Determines identifiers; Seed determines only the contents of orders.
	orderCount   int64  // Of this worker.
	accountCount int64  // Of this worker.
	couponCount  int64  // Of this worker.
	initialStock int64
	saleID       string
	itemIDs      []string
	popularity   aliasTable
}

func newGenerator(config Config) *generator {
	g := &generator{Config: config, schedule: newSchedule(config.Spec.Phases), key: xxhash.Sum64String(config.Prefix)}
	g.initialStock = unlimitedStock
	if ratio := g.Spec.StockPerOrder; ratio != nil {
		g.initialStock = int64(*ratio * float64(g.schedule.orderCount) / float64(g.Spec.Items))
	}
	if g.Spec.Stock != nil {
		g.initialStock = *g.Spec.Stock
	}
	// Runs that share accounts and coupons still have items of their own.
	g.saleID = g.Prefix
	if g.FirstOrder > 0 {
		g.saleID += "-" + strconv.FormatInt(g.FirstOrder, 36)
	}
	weights := make([]float64, g.Spec.Items)
	for item := range g.Spec.Items {
		g.itemIDs = append(g.itemIDs, g.saleID+"-item-"+strconv.Itoa(item))
		weights[item] = math.Pow(float64(item+1), -g.Spec.ZipfExponent)
	}
	g.popularity = newAliasTable(weights)
	return g.selectWorker(config.WorkerIndex)
}

// selectWorker returns the generator of the worker at index in the same run.
func (g generator) selectWorker(index int64) *generator {
	g.WorkerIndex = index
	g.orderCount = countShare(g.schedule.orderCount, index, g.WorkerCount)
	g.accountCount = countShare(g.Spec.Accounts, index, g.WorkerCount)
	g.couponCount = g.orderCount
	if g.Spec.Coupons > 0 {
		g.couponCount = min(g.couponCount, g.Spec.Coupons)
	}
	return &g
}

func (g *generator) toGlobal(index int64) int64 { return index*g.WorkerCount + g.WorkerIndex }

func (g *generator) getDue(index int64) time.Duration {
	due, _ := g.schedule.locate(g.toGlobal(index))
	return due
}

// getInitialBalance returns the balance with which an account is created.
func (g *generator) getInitialBalance(shopper int64) int64 {
	switch {
	// Unfunded accounts are evenly spaced, so the reconciled ones have their share.
	case math.Ceil(float64(shopper)*g.Spec.UnfundedFraction) < math.Ceil(float64(shopper+1)*g.Spec.UnfundedFraction):
		return 0
	case g.Spec.Balance != nil:
		return *g.Spec.Balance
	default:
		return unlimitedFunds
	}
}

// generate overwrites o with the order at index, reusing o.lines.
func (g *generator) generate(index int64, o *order) {
	original := g.getOriginal(index)
	source := random(mixBits(g.Seed) ^ mixBits(uint64(g.FirstOrder+g.toGlobal(original))+1))
	due, phase := g.schedule.locate(g.toGlobal(original))
	o.index, o.original, o.due, o.coupon = index, original, due, original
	o.holdTimeoutMs, o.lines = g.Spec.getHoldTimeoutMs(due), o.lines[:0]
	if original != index {
		o.due = g.getDue(index)
	}
	o.shopper = source.nextBelow(g.accountCount)
	o.amount = 100 + source.nextBelow(9900)
	o.duplicated = source.nextFraction() < g.Spec.DuplicateFraction
	if source.nextFraction() < g.Spec.SharedCouponFraction {
		o.coupon -= original % couponGroupSize
	}
	if o.coupon >= g.couponCount && g.couponCount > 0 {
		o.coupon %= g.couponCount
	}
	minLines := int64(max(g.Spec.MinLines, 1))
	lineCount := minLines + source.nextBelow(max(int64(g.Spec.MaxLines)-minLines, 0)+1)
	var usedItems itemFilter
	for range lineCount {
		item := g.pickItem(&source, due, phase)
		for usedItems.mayContain(item) && (g.Spec.Items <= itemFilterSize || o.hasItem(item)) {
			item = (item + 1) % g.Spec.Items
		}
		usedItems.add(item)
		o.lines = append(o.lines, orderLine{item: item, quantity: 1 + source.nextBelow(g.Spec.MaxQuantity)})
	}
}

const itemFilterSize = 1024

// itemFilter spares a large cart most searches of its lines. It is exact for up to itemFilterSize items.
type itemFilter [itemFilterSize / 64]uint64

func (f *itemFilter) add(item int)             { f[item%itemFilterSize/64] |= 1 << (item % 64) }
func (f *itemFilter) mayContain(item int) bool { return f[item%itemFilterSize/64]&(1<<(item%64)) != 0 }

func (o *order) getHoldTimeout() time.Duration {
	return time.Duration(o.holdTimeoutMs) * time.Millisecond
}

func (o *order) hasItem(item int) bool {
	return slices.ContainsFunc(o.lines, func(line orderLine) bool { return line.item == item })
}

func (g *generator) pickItem(source *random, due time.Duration, phase *scheduledPhase) int {
	if source.nextFraction() >= phase.HotFraction {
		return g.popularity.drawIndex(source)
	}
	if g.Spec.HotItemSeconds == 0 {
		return 0
	}
	return int(mixBits(uint64(due.Seconds()/g.Spec.HotItemSeconds)) % uint64(g.Spec.Items))
}

// pickItemAt returns an item with the distribution that orders have at the given time.
func (g *generator) pickItemAt(number int64, due time.Duration) int {
	source := random(mixBits(^uint64(g.toGlobal(number))))
	next := slices.IndexFunc(g.schedule.phases, func(phase scheduledPhase) bool { return phase.start > due })
	if next < 0 {
		next = len(g.schedule.phases)
	}
	return g.pickItem(&source, due, &g.schedule.phases[next-1])
}

func (g *generator) appendOrderID(buffer []byte, index int64) []byte {
	number := g.FirstOrder + g.toGlobal(g.getOriginal(index))
	if g.Spec.OrderIDs == IDUUID {
		return appendUUID(buffer, random(g.key^mixBits(uint64(number))))
	}
	if g.Spec.OrderIDs == IDLongPrefix {
		buffer = append(buffer, longIDPrefix...)
	}
	// The offset gives every ID the same length, so that they also ascend as strings.
	return strconv.AppendInt(append(append(buffer, g.Prefix...), '-'), 1_000_000_000_000+number, 10)
}

// appendUUID appends a version 4 UUID.
func appendUUID(buffer []byte, source random) []byte {
	high, low := source.nextUint64()&^0xf000|0x4000, source.nextUint64()&^(0xc0<<56)|0x80<<56
	second, third := formatHex(uint32(high)), formatHex(uint32(low>>32))
	buffer = append(binary.BigEndian.AppendUint64(buffer, formatHex(uint32(high>>32))), '-')
	for _, group := range [...]uint64{second >> 32, second, third >> 32} {
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(group)), '-')
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, uint32(third)), formatHex(uint32(low)))
}

// formatHex returns the eight hexadecimal digits of value, one in each byte.
func formatHex(value uint32) uint64 {
	const ones = 0x0101010101010101
	digits := uint64(value)
	digits = (digits | digits<<16) & 0x0000ffff0000ffff
	digits = (digits | digits<<8) & 0x00ff00ff00ff00ff
	digits = (digits | digits<<4) & 0x0f0f0f0f0f0f0f0f
	isLetter := (digits + 6*ones) >> 4 & ones
	return digits + '0'*ones + isLetter*('a'-'0'-10)
}

func (g *generator) appendShopperID(buffer []byte, shopper int64) []byte {
	return strconv.AppendInt(append(append(buffer, g.Prefix...), "-u"...), g.toGlobal(shopper), 10)
}

func (g *generator) appendCouponCode(buffer []byte, coupon int64) []byte {
	code := mixBits(g.key + uint64(g.FirstOrder+g.toGlobal(coupon)))
	return strconv.AppendUint(append(append(buffer, g.Prefix...), '-'), code, 32)
}

// parseItemID returns the index of an item of this run, or -1.
func (g *generator) parseItemID(itemID string) int {
	item, err := strconv.Atoi(itemID[strings.LastIndexByte(itemID, '-')+1:])
	if err != nil || item >= len(g.itemIDs) || g.itemIDs[item] != itemID {
		return -1
	}
	return item
}

func (g *generator) getOrderID(index int64) string { return string(g.appendOrderID(nil, index)) }

func (g *generator) getShopperID(shopper int64) string {
	return string(g.appendShopperID(make([]byte, 0, 64), shopper))
}

func (g *generator) getCouponCode(coupon int64) string {
	return string(g.appendCouponCode(make([]byte, 0, 64), coupon))
}

// fillRequest overwrites request with o, reusing its lines. It allocates one string.
func (g *generator) fillRequest(o *order, request *jorvikv1.PlaceOrderRequest) {
	buffer := g.appendOrderID(make([]byte, 0, 256), o.index)
	shopperStart := len(buffer)
	buffer = g.appendShopperID(buffer, o.shopper)
	couponStart := len(buffer)
	text := string(g.appendCouponCode(buffer, o.coupon))
	request.OrderId, request.ShopperId, request.CouponCode = text[:shopperStart], text[shopperStart:couponStart], text[couponStart:]
	request.Amount, request.HoldTimeoutMs = o.amount, o.holdTimeoutMs
	if g.Spec.PerShopperLimit > 0 {
		request.SaleId = g.saleID
	}
	request.Lines = resizePointers(request.Lines, len(o.lines))
	for index, line := range o.lines {
		target := request.Lines[index]
		target.ItemId, target.Quantity, target.PerShopperLimit = g.itemIDs[line.item], line.quantity, g.Spec.PerShopperLimit
	}
}

// buildStrings returns count strings that share one allocation.
func buildStrings(count int, appendText func(buffer []byte, index int) []byte) []string {
	buffer, ends := make([]byte, 0, 40*count), make([]int, count+1)
	for index := range count {
		buffer = appendText(buffer, index)
		ends[index+1] = len(buffer)
	}
	text, texts := string(buffer), make([]string, count)
	for index := range texts {
		texts[index] = text[ends[index]:ends[index+1]]
	}
	return texts
}

// resizePointers returns length non-nil pointers, reusing those within the capacity of pointers.
func resizePointers[T any](pointers []*T, length int) []*T {
	pointers = slices.Grow(pointers[:0], length)[:length]
	for index := range pointers {
		if pointers[index] == nil {
			pointers[index] = new(T)
		}
	}
	return pointers
}
