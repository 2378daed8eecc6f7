package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/serving/balancer"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

const (
	// drainTimeout is how long after the end of the schedule orders may be answered or retried.
	drainTimeout = 45 * time.Second
	// unreachableTimeout ends a run whose gateways are all gone after the end of the schedule.
	unreachableTimeout = 10 * time.Second
	// Rates per sender at which its goroutines and its connection are mostly idle.
	streamSenderRate = 250_000
	clientSenderRate = 100_000
	callSenderRate   = 15_000
	// linesPerOrderCost lines cost a sender as much as an order.
	linesPerOrderCost = 4
)

// run is one worker's execution of a workload.
type run struct {
	*generator
	ctx        context.Context // Cancelled when the measurement ends.
	start      time.Time
	gateways   *gatewaypool.Pool
	routes     *balancer.Balancer[*route]
	httpPool   *httpPool      // For InterfaceHTTP and InterfaceBatch.
	client     *client.Client // For InterfaceClient.
	callClient *client.Client // The same with retries, without which reads and captures are not batched.
	senders    []*sender
	ledger     *ledger
	copies     *copyTable // Nil unless the workload repeats orders.
	recorder   *recorder
	feed       *feed         // Nil unless the workload has consumers, or reconciliation has begun.
	startTS    uint64        // A snapshot before the first order.
	payments   *paymentQueue // Nil unless the workload has payments.
	violations *violations
	background sync.WaitGroup // Goroutines that end once ctx is cancelled.

	// initialBalances has the balances of the accounts to reconcile, which are this worker's first.
	initialBalances []int64
	stockAtEnd      []int64 // See StockReport.

	openWritesMutex sync.Mutex
	openWrites      []openWrites // They had no result when the measurement ended.
}

// Run loads the catalog, sends the orders, and checks the final state. Wrong answers are in the
// report; an error means that the run could not be completed. onStart, if not nil, is called when
// the first order is due, and must not block.
func Run(ctx context.Context, config Config, onStart func(hotItemID string)) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	runs := []*run{newRun(config)}
	for index := range config.Storms {
		runs = append(runs, newRun(config.getStormConfig(index)))
	}
	for _, r := range runs {
		defer r.close()
		if err := r.open(ctx); err != nil {
			return nil, err
		}
	}
	main := runs[0]
	if err := main.waitForStart(ctx); err != nil {
		return nil, err
	}
	if onStart != nil {
		onStart(main.itemIDs[0])
	}
	main.Logf("measurement started: %d orders in %v", main.orderCount, main.schedule.duration)
	go main.abortWhenUnreachable(ctx, abort)
	var storms sync.WaitGroup
	for index, r := range runs[1:] {
		r.start = main.start.Add(config.Storms[index].Delay)
		storms.Go(func() { r.measure(ctx) })
	}
	main.measure(ctx)
	storms.Wait()
	main.Logf("measurement finished")
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	reports := make([]*Report, len(runs))
	for index, r := range runs {
		var err error
		if reports[index], err = r.reconcile(ctx); err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
	for _, storm := range reports[1:] {
		reports[0].addStorm(storm)
	}
	return reports[0], nil
}

func newRun(config Config) *run {
	r := &run{generator: newGenerator(config), violations: &violations{}, recorder: &recorder{}}
	senderCount := r.chooseSenderCount()
	r.ledger = newLedger(r.generator, r.violations, senderCount)
	if r.Spec.repeatsOrders() {
		r.copies = &copyTable{groups: map[int64]copyGroup{}}
	}
	if r.Spec.hasPayments() {
		r.payments = &paymentQueue{byTick: map[int64]*[settlementNone][]committedOrder{}}
	}
	for number := range senderCount {
		statuses := make([]orderStatus, countShare(r.orderCount, int64(number), int64(senderCount)))
		r.senders = append(r.senders, &sender{run: r, number: int64(number), statuses: statuses, firstOutcomes: map[int32]*jorvikv1.Outcome{}})
	}
	return r
}

// open connects to the gateways and loads the rows.
func (r *run) open(ctx context.Context) (err error) {
	if r.gateways, err = gatewaypool.Dial(r.Connection, max(len(r.senders), int(r.Spec.StockReadRate/r.WorkerCount/callSenderRate))); err != nil {
		return err
	}
	r.createRoutes()
	if err := r.prepare(ctx); err != nil {
		return err
	}
	if r.Interface == InterfaceClient {
		return r.openClient()
	}
	if r.Interface.usesHTTP() {
		requestRate := r.getPeakRate()
		if r.Interface == InterfaceBatch {
			requestRate = float64(len(r.senders)) / sendInterval.Seconds()
		}
		r.httpPool = openHTTPPool(ctx, r.Config, requestRate)
	}
	return nil
}

func (r *run) close() {
	if r.feed != nil {
		r.feed.close()
	}
	for _, opened := range []*client.Client{r.client, r.callClient} {
		if opened != nil {
			opened.Close()
		}
	}
	if r.httpPool != nil {
		r.httpPool.close()
	}
	if r.gateways != nil {
		r.gateways.Close()
	}
}

// limitTimeout returns timeout, or the caller's if that is shorter.
func (r *run) limitTimeout(timeout time.Duration) time.Duration {
	return min(timeout, cmp.Or(r.Connection.Timeout, timeout))
}

func (r *run) abortWhenUnreachable(ctx context.Context, abort context.CancelCauseFunc) {
	timeout := r.limitTimeout(unreachableTimeout)
	for reachedAt := r.schedule.duration; gatewaypool.Sleep(ctx, timeout/20); {
		if now := r.getElapsed(); r.gateways.IsReachable() {
			reachedAt = max(reachedAt, now)
		} else if now-reachedAt > timeout {
			abort(fmt.Errorf("no gateway of %v has been reachable for %v, so the answers cannot be checked", r.Connection.Addresses, timeout))
		}
	}
}

func (r *run) chooseSenderCount() int {
	if r.SenderCount > 0 {
		return r.SenderCount
	}
	senderRate := float64(callSenderRate)
	switch r.Interface {
	case InterfaceStream:
		senderRate = streamSenderRate
	case InterfaceClient, InterfaceBatch:
		senderRate = clientSenderRate
	default:
	}
	senderRate /= max(1, float64(r.Spec.MinLines+max(r.Spec.MinLines, r.Spec.MaxLines))/2/linesPerOrderCost)
	if r.Interface == InterfaceStream || r.Interface == InterfaceClient { // Each of these senders uses several gateways.
		return int(math.Ceil(r.getPeakRate() / senderRate))
	}
	return r.countConnections(r.getPeakRate() / senderRate)
}

// countConnections rounds minimum up to a multiple of the number of gateways, which loads them equally.
func (r *run) countConnections(minimum float64) int {
	return len(r.Connection.Addresses) * int(math.Ceil(minimum/float64(len(r.Connection.Addresses))))
}

// getPeakRate returns this worker's highest rate of orders.
func (r *run) getPeakRate() (peakRate float64) {
	for _, phase := range r.Spec.Phases {
		peakRate = max(peakRate, phase.Rate/float64(r.WorkerCount))
	}
	return peakRate
}

func (r *run) getSender(index int64) *sender { return r.senders[index%int64(len(r.senders))] }

func (r *run) getElapsed() time.Duration { return time.Since(r.start) }

// sleepUntil returns the elapsed time once it has reached offset or the run is cancelled.
func (r *run) sleepUntil(offset time.Duration) time.Duration {
	for {
		now := r.getElapsed()
		if now >= offset || r.ctx.Err() != nil {
			return now
		}
		sleepPrecisely(min(offset-now, 100*time.Millisecond))
	}
}

func (r *run) prepare(ctx context.Context) error {
	// An unreachable or misconfigured gateway is reported at once, without retries.
	probeContext, cancel := context.WithTimeout(ctx, gatewaypool.CallTimeout)
	defer cancel()
	var err error
	for index := range r.Connection.Addresses {
		_, err = r.gateways.Get(index).GetOutcome(probeContext, &jorvikv1.GetOutcomeRequest{OrderId: r.getOrderID(0)})
		if !gatewaypool.IsTransient(status.Code(err)) {
			break
		}
	}
	if err == nil {
		return fmt.Errorf("order %d of prefix %s was already placed: use another prefix or a higher first order", r.FirstOrder, r.Prefix)
	}
	if status.Code(err) != codes.NotFound {
		return fmt.Errorf("gateways %v: %w", r.Connection.Addresses, err)
	}
	catalog := &loader{r.generator, r.gateways}
	// Every worker creates every item, so that none depends on another's progress.
	if _, err := catalog.loadTable(ctx, "items", int64(r.Spec.Items), catalog.createItems); err != nil {
		return err
	}
	accountsAreNew, err := catalog.loadShared(ctx)
	if err != nil {
		return err
	}
	if err := r.checkLoaded(ctx); err != nil {
		return err
	}
	return r.loadInitialBalances(ctx, accountsAreNew)
}

// checkLoaded detects a run that is larger than the load that it reuses.
func (r *run) checkLoaded(ctx context.Context) error {
	request := &jorvikv1.ReadSnapshotRequest{
		ShopperIds:  []string{r.getShopperID(r.accountCount - 1)},
		CouponCodes: []string{r.getCouponCode(r.couponCount - 1)},
	}
	response, err := r.gateways.ReadSnapshot(ctx, request)
	r.startTS = response.GetSnapshotTs()
	if err == nil && (len(response.Accounts) == 0 || len(response.Coupons) == 0) {
		err = fmt.Errorf("prefix %s needs %d accounts and %d coupons, but fewer are loaded", r.Prefix, r.Spec.Accounts, r.FirstOrder+r.schedule.orderCount)
	}
	return err
}

func (r *run) waitForStart(ctx context.Context) error {
	r.start = time.Now()
	if r.StartAt.IsZero() {
		return nil
	}
	delay := r.StartAt.Sub(r.start)
	if delay < 0 {
		return fmt.Errorf("the start time %s passed %v ago", r.StartAt.Format(time.RFC3339), -delay.Round(time.Millisecond))
	}
	r.start = r.start.Add(delay) // Keeps the monotonic reading, so that clock steps do not affect the run.
	r.Logf("waiting %v for the start time", delay.Round(time.Millisecond))
	gatewaypool.Sleep(ctx, delay)
	return ctx.Err()
}

// measure sends the whole schedule and waits for the answers. Only the feed outlives it.
func (r *run) measure(ctx context.Context) {
	var cancel context.CancelFunc
	r.ctx, cancel = context.WithCancel(ctx)
	// Unlike a context deadline, the timer is not sent to gateways.
	_, paymentDelay := r.Spec.getPaymentDelays()
	defer time.AfterFunc(r.schedule.duration+paymentDelay+r.limitTimeout(drainTimeout)-r.getElapsed(), cancel).Stop()
	if r.httpPool != nil {
		context.AfterFunc(r.ctx, r.httpPool.close)
	}
	if r.Spec.FeedConsumers > 0 {
		r.feed = r.startFeed(ctx, r.Spec.FeedConsumers, true)
	}
	var senders, calls sync.WaitGroup
	for _, s := range r.senders {
		senders.Go(s.sendScheduled)
		r.background.Go(s.sendRetries)
	}
	r.startCalls(&calls)
	if r.payments != nil {
		calls.Go(r.sendPayments)
	}
	if r.WorkerIndex == 0 && r.initialStock != unlimitedStock {
		calls.Go(r.readStockAtEnd)
	}
	senders.Wait()
	for _, s := range r.senders {
		for !s.isIdle() && r.ctx.Err() == nil {
			time.Sleep(retryInterval)
		}
	}
	if r.payments != nil {
		r.Logf("orders finished; payments continue for up to %v", paymentDelay)
		r.payments.close()
	}
	calls.Wait()
	cancel()
	r.background.Wait()
}
