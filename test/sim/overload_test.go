package sim

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// These traces test the rules of internal/base/flow. test/mutation disables each rule in turn.

const (
	latencyTarget = 50 * time.Millisecond
	// slowServiceTime gives three servers a capacity of about 2,000 orders a second.
	slowServiceTime = 150 * time.Microsecond
)

var oneLine, lastUnit = newCartShape(1), newItemShape("last unit")

func TestOverloadCommitsAtCapacityAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		serverCount, gatewayCount int
		serviceTime               time.Duration
		shape                     orderShape
		// refusalLimit is higher where each of many small windows must find the overload.
		refusalLimit time.Duration
	}{
		"one line":                 {3, 1, slowServiceTime, oneLine, latencyTarget},
		"100 lines":                {3, 1, slowServiceTime, newCartShape(100), latencyTarget},
		"rejections":               {3, 1, slowServiceTime, newItemShape("absent"), latencyTarget},
		"many gateways":            {6, 16, 4 * slowServiceTime, oneLine, time.Second},
		"many gateways, hot shard": {6, 16, 4 * slowServiceTime, newItemShape("item-0"), latencyTarget},
	} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, test.serverCount, test.gatewayCount, test.serviceTime, func(o *overload) {
				const seconds, steadySeconds = 6, 3
				const steadyStart = (seconds - steadySeconds) * time.Second
				capacity := o.measureCapacity(test.shape)
				stream := o.startStream(test.shape, 4*capacity*seconds, seconds*time.Second)
				answered, refused := stream.getLatencies(steadyStart, codes.OK), stream.getLatencies(steadyStart, codes.ResourceExhausted)
				require.NotEmpty(o.t, answered, "orders with an outcome")
				require.NotEmpty(o.t, refused, "refused orders")
				rate := stream.countOutcomes(steadyStart, seconds*time.Second) / steadySeconds
				o.t.Logf("capacity %d/s, answered %d/s at p50 %v, p99 %v; refused at p50 %v", capacity, rate,
					getPercentile(answered, 50), getPercentile(answered, 99), getPercentile(refused, 50))
				require.Greater(o.t, rate, capacity*8/10, "orders a second with an outcome")
				for start := steadyStart + time.Second/2; start < seconds*time.Second; start += time.Second / 2 {
					require.Greater(o.t, 2*stream.countOutcomes(start, start+time.Second/2), capacity/2, "orders a second with an outcome from %v", start)
				}
				require.Less(o.t, o.probeCount, stream.totalCount/4, "probes")
				require.Less(o.t, getPercentile(answered, 99), 3*time.Second, "the lock sweep would roll back live attempts")
				require.Less(o.t, getPercentile(refused, 50), test.refusalLimit, "median time to a refusal")
			})
		})
	}
}

func TestBurstQueuesAlsoAfterAnOverload(t *testing.T) {
	runOverload(t, 3, 1, slowServiceTime, func(o *overload) {
		capacity := o.measureCapacity(oneLine)
		require.NotEmpty(o.t, o.startStream(oneLine, 3*capacity, 0).getLatencies(0, codes.ResourceExhausted))
		o.RunFor(time.Second)
		o.startStream(oneLine, capacity*3/4, 0).requireUnaffected(0, time.Second)
	})
}

func TestOrdersAreRefusedOutsideALoopThatHasNoTime(t *testing.T) {
	runOverload(t, 3, 1, slowServiceTime, func(o *overload) {
		// No loop runs between these calls.
		stream, shape := o.addStream(12_000), newCartShape(100)
		for range stream.totalCount {
			stream.placeOrder(shape, 0)
		}
		require.NotEmpty(o.t, stream.answers, "refusals before any loop has run")
		stream.waitForAnswers()
		o.RunFor(time.Second)
		o.startStream(oneLine, 100, time.Second).requireUnaffected(0, latencyTarget)
	})
}

func TestWindowGrowsBeyondItsFloorOnASlowNetwork(t *testing.T) {
	runOverload(t, 3, 1, time.Microsecond, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 25 * time.Millisecond})
		o.startStream(newCartShape(20), 3000, 2*time.Second).requireUnaffected(time.Second, 400*time.Millisecond)
	})
}

// holdLastUnit locks the last unit with an order that cannot settle until the interception ends.
func (o *overload) holdLastUnit() { o.holdOrder(lastUnit, "shopper-0", 0) }

func (o *overload) holdOrder(shape orderShape, shopperID string, amount int64) {
	const name = "holder"
	var lockedAt time.Duration
	o.Intercept(func(message simenv.Message) bool {
		if message.Channel != transport.ChannelShardRequest || message.From != name && !bytes.Contains(message.Data, []byte(name)) {
			return true
		}
		lockedAt = cmp.Or(lockedAt, o.Now())
		return o.Now() == lockedAt
	})
	holder := &gateway{Host: o.AddHost(name)}
	o.startGateway(holder)
	o.RunFor(time.Second)
	lines := slices.Concat(shape(o), newItemShape("absent")(o))
	holder.service.PlaceOrder(&jorvikv1.PlaceOrderRequest{OrderId: name, ShopperId: shopperID, Amount: amount, IsFree: amount == 0, Lines: lines}, ignoreAnswer)
	o.RunFor(200 * time.Millisecond)
	holder.Kill()
}

func TestContendedKeySlowsOnlyItsOwnOrders(t *testing.T) {
	t.Parallel()
	const duration, contenderCount, depositCount = 4 * time.Second, 12_000, 200
	for name, startContenders := range map[string]func(*overload) *orderStream{
		"burst of waiters": func(o *overload) *orderStream {
			o.holdLastUnit()
			o.startStream(lastUnit, 1500, 0)
			o.RunFor(time.Second)
			return o.startStream(lastUnit, contenderCount, duration)
		},
		"queue that drains slowly": func(o *overload) *orderStream { // At a balance, since a selling item has no queue.
			const shopperID = "last funds"
			callService(o, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: shopperID, Balance: 1}}})
			o.holdOrder(oneLine, shopperID, 1)
			for index := range depositCount {
				o.After(duration*time.Duration(index)/depositCount, func() {
					o.gateways[0].service.AdjustBalance(&jorvikv1.AdjustBalanceRequest{RequestId: formatID("deposit", index), ShopperId: shopperID, Delta: 1},
						func(_ *jorvikv1.AdjustBalanceResponse, err error) { require.NoError(o.t, err) })
				})
			}
			contenders := o.addStream(contenderCount)
			for index := range contenderCount {
				sentAt := duration * time.Duration(index) / contenderCount
				request := &jorvikv1.PlaceOrderRequest{OrderId: formatID("contender", index), ShopperId: shopperID, Amount: 1, Lines: oneLine(o)}
				o.After(sentAt, func() { contenders.sendOrder(request, sentAt) })
			}
			return contenders
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOverload(t, 3, 1, slowServiceTime/5, func(o *overload) {
				contenders, others := startContenders(o), o.startStream(oneLine, 2000, duration)
				others.requireUnaffected(0, latencyTarget)
				refused := contenders.getLatencies(0, codes.ResourceExhausted)
				require.Less(o.t, slices.Max(refused), 6*time.Second, "slowest refusal")
				// Only a waiter at the shard takes this long.
				promptCount, _ := slices.BinarySearch(refused, 2500*time.Millisecond)
				require.Less(o.t, len(refused)-promptCount, 10*flow.KeyFloor, "waiters")
				o.Intercept(nil)
			})
		})
	}
}

func TestFailoverRefusesNothingAndItsBacklogYields(t *testing.T) {
	runOverload(t, 3, 1, slowServiceTime, func(o *overload) {
		const outage = 1500 * time.Millisecond
		stream := o.startStream(oneLine, o.measureCapacity(oneLine)*3, 5*time.Second)
		o.RunFor(time.Second / 2)
		isCutOff := true
		o.Intercept(func(message simenv.Message) bool {
			return !isCutOff || message.Channel != transport.ChannelShardRequest || message.To != o.servers[0].Address()
		})
		o.After(outage, func() { isCutOff = false })
		stream.requireUnaffected(outage+1500*time.Millisecond, 600*time.Millisecond)
	})
}

func TestImportYieldsToOrders(t *testing.T) {
	runOverload(t, 3, 1, slowServiceTime, func(o *overload) {
		stream := o.startStream(oneLine, o.measureCapacity(oneLine), 4*time.Second)
		request := &jorvikv1.CreateCouponsRequest{}
		for index := range jorvikv1.MaxBatchSize {
			request.CouponCodes = append(request.CouponCodes, formatID("coupon", index))
		}
		callService(o, (*order.Service).CreateCoupons, request)
		stream.requireUnaffected(0, 400*time.Millisecond)
	})
}

func TestBulkReadsYieldToOrders(t *testing.T) {
	runOverload(t, 3, 1, slowServiceTime/5, func(o *overload) {
		const readerCount, duration = 96, 2 * time.Second
		pageCount, isReading := 0, true
		var readPage func()
		readPage = func() {
			o.gateways[0].service.ListItems(&jorvikv1.ListItemsRequest{PageSize: 5000}, func(_ *jorvikv1.ListItemsResponse, err error) {
				require.NoError(o.t, err)
				if pageCount++; isReading {
					o.After(0, readPage)
				}
			})
		}
		for range readerCount {
			readPage()
		}
		o.RunFor(duration / 2) // The readers start at the same shard, and finish their first pages together.
		require.Greater(o.t, pageCount, 30, "pages in the first second")
		pageCount = 0
		o.RunFor(duration / 2)
		idleCount := pageCount
		require.Greater(o.t, idleCount, 80, "pages in a second without orders")
		o.startStream(oneLine, 4000, duration).requireUnaffected(duration/4, latencyTarget)
		require.Greater(o.t, pageCount-idleCount, idleCount/2, "pages beside the orders")
		isReading = false
	})
}

func TestCommandsShareMessagesAndEntriesUnderLoad(t *testing.T) {
	runOverload(t, 3, 4, time.Microsecond, func(o *overload) {
		const orderCount = 10_000
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 3 * time.Millisecond})
		counts := o.countMessages()
		o.startStream(oneLine, orderCount, time.Second/4).requireUnaffected(0, latencyTarget)
		require.Less(o.t, counts[transport.ChannelShardRequest], orderCount/4, "messages to shards")
		require.Less(o.t, counts[transport.ChannelRaft], orderCount*3/4, "Raft messages")
	})
}

func TestWideFanOutFlushesLessOften(t *testing.T) {
	runOverload(t, 12, 1, time.Microsecond, func(o *overload) {
		const orderCount = 300
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 10 * time.Millisecond})
		counts := o.countMessages()
		o.startStream(newCartShape(20), orderCount, time.Second).requireUnaffected(0, 4*latencyTarget)
		require.Less(o.t, counts[transport.ChannelShardRequest], 15*orderCount, "messages to shards")
	})
}

func TestOracleRequestsDoNotGrowWithReads(t *testing.T) {
	runOverloadOnSeeds(t, longTraceSeedCount, 24, 1, time.Microsecond, func(o *overload) {
		const orderCount, readCount = 1000, 5000
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 10 * time.Millisecond})
		o.startStream(newCartShape(20), orderCount, time.Second).waitForAnswers()
		counts := o.countMessages()
		o.startStream(newCartShape(20), orderCount, time.Second).waitForAnswers()
		countWithoutReads := counts[transport.ChannelOracleRequest]
		clear(counts)
		answeredCount := 0
		for index := range readCount {
			o.After(time.Second*time.Duration(index)/readCount, func() {
				o.gateways[0].service.GetItem(&jorvikv1.GetItemRequest{ItemId: "last unit"}, func(_ *jorvikv1.Item, err error) {
					require.NoError(o.t, err)
					answeredCount++
				})
			})
		}
		o.startStream(newCartShape(20), orderCount, time.Second).waitForAnswers()
		require.True(o.t, o.RunUntil(func() bool { return answeredCount == readCount }, time.Second))
		require.Less(o.t, counts[transport.ChannelOracleRequest], 5*countWithoutReads/2, "requests to the oracle")
	})
}

func TestLargeCartsOfALightCallerPassAFloodOfEveryShard(t *testing.T) {
	runOverloadOnSeeds(t, 3, 6, 1, 100*time.Microsecond, func(o *overload) {
		const cartCount, duration = 50, 5 * time.Second
		o.startStream(newCartShape(1), 100_000, duration)
		carts, quota := o.addStream(cartCount), order.Quota{Caller: new(flow.Caller)}
		for index := range cartCount {
			o.After(duration*time.Duration(index)/cartCount, func() {
				request := &jorvikv1.PlaceOrderRequest{OrderId: formatID("cart", index), ShopperId: formatID("shopper", index), Amount: 1, Lines: newCartShape(30)(o)}
				o.gateways[0].service.PlaceOrders(&order.DecodedPlacements{Requests: []*jorvikv1.PlaceOrderRequest{request}, Finish: func(_ int, _ order.Outcome, err error) {
					if carts.answers = append(carts.answers, orderAnswer{code: status.Code(err)}); err == nil {
						carts.committedCount++
					}
				}}, quota)
			})
		}
		require.Equal(t, cartCount, carts.waitForAnswers().committedCount)
	})
}
