package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/order"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	traceSeedCount     = 30
	longTraceSeedCount = 2
	// catalogSize is the number of items and of accounts.
	catalogSize = 200
	// scanCost is the service time of a scan, in commands.
	scanCost = 200
	// placementTime covers the leadership transfers with which a new cluster balances itself.
	placementTime = 3500 * time.Millisecond
)

// overload is a cluster without faults whose servers need a service time for each command.
type overload struct {
	*cluster
	t *testing.T
	// busyTimes sums the service times of each server.
	busyTimes              []time.Duration
	streams                []*orderStream
	orderCount, probeCount int
	// holdTimeout is that of every order.
	holdTimeout time.Duration
	// shopperCount, unless zero, replaces catalogSize as the number of shoppers who order.
	shopperCount int
}

// runOverload runs trace, and then requires that no order is unknown and that only those answered "committed" exist.
func runOverload(t *testing.T, serverCount, gatewayCount int, serviceTime time.Duration, trace func(*overload)) {
	runOverloadOnSeeds(t, traceSeedCount, serverCount, gatewayCount, serviceTime, trace)
}

// runLongTrace runs a trace of three servers and one gateway, on fewer seeds unless -seeds is given.
func runLongTrace(t *testing.T, trace func(*overload)) {
	runOverloadOnSeeds(t, longTraceSeedCount, 3, 1, time.Microsecond, trace)
}

func runOverloadOnSeeds(t *testing.T, defaultSeedCount uint64, serverCount, gatewayCount int, serviceTime time.Duration, trace func(*overload)) {
	t.Parallel()
	firstSeed, seedCount := getSeedRange(defaultSeedCount)
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runOverloadWithSeed(t, seed, serverCount, gatewayCount, serviceTime, trace) })
	}
}

func runOverloadWithSeed(t *testing.T, seed uint64, serverCount, gatewayCount int, serviceTime time.Duration, trace func(*overload)) {
	if quickSeedCount < coverageSeedCount {
		t.Skip("a trace has one thread, so the race detector would only slow it")
	}
	t.Parallel()
	s := &simulation{Simulator: simenv.New(seed, simenv.Config{}), scenario: scenario{
		serverCount: serverCount, gatewayCount: gatewayCount, shardsPerNode: 1,
		memoryBudget: 16 << 20, segmentSize: 256 << 10, logSizeBudget: 64 << 20,
	}}
	s.logger = s.NewLogger("test")
	defer s.closeExports()
	o := &overload{cluster: startCluster(s), t: t, busyTimes: make([]time.Duration, serverCount)}
	o.loadCatalog()
	for index, each := range o.servers {
		each.SetServiceTime(func(message simenv.Message) time.Duration {
			if message.Channel != transport.ChannelShardRequest {
				return 0
			}
			commandCount := countCommands(message)
			if commandCount == 0 { // A probe costs one command, so that it waits behind the others.
				commandCount = 1
				o.probeCount++
			}
			cost := time.Duration(commandCount) * serviceTime
			o.busyTimes[index] += cost
			return cost
		})
	}
	trace(o)
	committedCount := 0
	for _, stream := range o.streams {
		stream.waitForAnswers()
		require.Empty(t, stream.getLatencies(0, codes.Unavailable), "unknown orders")
		committedCount += stream.committedCount
	}
	listed := callService(o, concatenatePages((*order.Service).ListOrders), &jorvikv1.ListOrdersRequest{PageSize: 5000})
	require.Equal(t, committedCount, len(listed.Orders), "stored orders")
}

func countCommands(message simenv.Message) (count int) {
	_ = kv.VisitBatches(message.Data, func(_ kv.SessionID, _ keyspace.ShardID, commands []byte) {
		var command kv.Command
		for reader := wire.NewReader(commands); reader.Len() > 0 && command.Decode(&reader) == nil; count++ {
			if command.Op == kv.OpScan {
				count += scanCost
			} else if command.Op.IsCommitList() {
				count += kv.CommitList(command.Value).Len() - 1 // Each listed commit costs as much as a command.
			}
		}
	})
	return count
}

func callService[Request, Response any](o *overload, invoke func(*order.Service, Request, func(Response, error)), request Request) Response {
	response, err := waitForResult(o.simulation, func(done func(Response, error)) { invoke(o.gateways[0].service, request, done) })
	require.NoError(o.t, err)
	return response
}

func (o *overload) loadCatalog() {
	const ample = 1 << 40
	items := []*jorvikv1.Item{{ItemId: "last unit", Stock: 1}}
	var accounts []*jorvikv1.Account
	for index := range catalogSize {
		items = append(items, &jorvikv1.Item{ItemId: formatID("item", index), Stock: ample})
		accounts = append(accounts, &jorvikv1.Account{ShopperId: formatID("shopper", index), Balance: ample})
	}
	o.RunFor(placementTime)
	callService(o, (*order.Service).CreateItems, &jorvikv1.CreateItemsRequest{Items: items})
	callService(o, (*order.Service).CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: accounts})
}

// orderShape returns the lines of an order.
type orderShape func(*overload) []*jorvikv1.OrderLine

func newCartShape(lineCount int) orderShape {
	return func(o *overload) (lines []*jorvikv1.OrderLine) {
		first := o.Random().IntN(catalogSize)
		for index := range lineCount {
			lines = append(lines, &jorvikv1.OrderLine{ItemId: formatID("item", (first+index)%catalogSize), Quantity: 1})
		}
		return lines
	}
}

func newItemShape(itemID string) orderShape {
	return func(*overload) []*jorvikv1.OrderLine { return []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1}} }
}

// orderStream is an open-loop load and its answers.
type orderStream struct {
	*overload
	startTime                  time.Duration
	answers                    []orderAnswer
	totalCount, committedCount int
}

type orderAnswer struct {
	// sentAt counts from the start of the stream.
	sentAt, latency time.Duration
	code            codes.Code
}

func (o *overload) addStream(count int) *orderStream {
	stream := &orderStream{overload: o, startTime: o.Now(), totalCount: count}
	o.streams = append(o.streams, stream)
	return stream
}

// startStream sends count orders evenly over duration.
func (o *overload) startStream(shape orderShape, count int, duration time.Duration) *orderStream {
	stream := o.addStream(count)
	for index := range count {
		sentAt := duration * time.Duration(index) / time.Duration(count)
		o.After(sentAt, func() { stream.placeOrder(shape, sentAt) })
	}
	return stream
}

// placeOrder uses a random gateway.
func (s *orderStream) placeOrder(shape orderShape, sentAt time.Duration) {
	s.orderCount++
	request := &jorvikv1.PlaceOrderRequest{
		OrderId: formatID("order", s.orderCount), ShopperId: formatID("shopper", s.Random().IntN(cmp.Or(s.shopperCount, catalogSize))),
		Amount: 1, Lines: shape(s.overload),
		HoldTimeoutMs: uint32(s.holdTimeout.Milliseconds()),
	}
	s.sendOrder(request, sentAt)
}

// sendOrder repeats an order whose attempt was abandoned, as a client does after a gateway's crash.
func (s *orderStream) sendOrder(request *jorvikv1.PlaceOrderRequest, sentAt time.Duration) {
	drawElement(s.Random(), s.gateways...).service.PlaceOrder(request, func(response *jorvikv1.PlaceOrderResponse, err error) {
		if status.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "abandoned by fault injection") {
			s.After(0, func() { s.sendOrder(request, sentAt) })
			return
		}
		s.answers = append(s.answers, orderAnswer{sentAt, s.Now() - s.startTime - sentAt, status.Code(err)})
		if response.GetOutcome().GetStatus() == jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
			s.committedCount++
		}
	})
}

func (s *orderStream) waitForAnswers() *orderStream {
	require.True(s.t, s.RunUntil(func() bool { return len(s.answers) == s.totalCount }, recoveryTimeout), "unanswered orders")
	return s
}

// getLatencies returns, sorted, those of the orders that were sent from start on and ended with code.
func (s *orderStream) getLatencies(start time.Duration, code codes.Code) (latencies []time.Duration) {
	for _, answer := range s.waitForAnswers().answers {
		if answer.sentAt >= start && answer.code == code {
			latencies = append(latencies, answer.latency)
		}
	}
	slices.Sort(latencies)
	return latencies
}

// countOutcomes counts the outcomes that arrived in [start, end).
func (s *orderStream) countOutcomes(start, end time.Duration) (count int) {
	for _, answer := range s.waitForAnswers().answers {
		if answeredAt := answer.sentAt + answer.latency; answer.code == codes.OK && start <= answeredAt && answeredAt < end {
			count++
		}
	}
	return count
}

// requireUnaffected requires an outcome for every order, and for 99% of those sent from start on within limit.
func (s *orderStream) requireUnaffected(start, limit time.Duration) {
	s.t.Helper()
	require.Equal(s.t, s.totalCount, len(s.getLatencies(0, codes.OK)), "orders with an outcome")
	require.Less(s.t, getPercentile(s.getLatencies(start, codes.OK), 99), limit, "p99 latency")
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

// measureCapacity returns the orders per second that would keep the busiest server always busy.
func (o *overload) measureCapacity(shape orderShape) int {
	const count = 400
	clear(o.busyTimes)
	answeredCount := len(o.startStream(shape, count, time.Second).getLatencies(0, codes.OK))
	o.RunFor(time.Second)
	return int(time.Duration(answeredCount) * time.Second / slices.Max(o.busyTimes))
}

// countMessages counts the messages from now on.
func (o *overload) countMessages() map[transport.Channel]int {
	counts := map[transport.Channel]int{}
	o.Intercept(func(message simenv.Message) bool {
		counts[message.Channel]++
		return true
	})
	return counts
}
