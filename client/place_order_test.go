package client_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func TestPlaceOrderClassifiesAnswers(t *testing.T) {
	type answers = []*jorvikv1.PlaceOrderResult
	newOutcome := func(outcomeStatus jorvikv1.OutcomeStatus) *jorvikv1.PlaceOrderResult {
		return &jorvikv1.PlaceOrderResult{Outcome: &jorvikv1.Outcome{Status: outcomeStatus}}
	}
	committed := newCommit(newOrder(1))
	overloaded, unavailable := newFailure(codes.ResourceExhausted), newFailure(codes.Unavailable)
	untilTimeout, noRetries := client.Config{Timeout: 2 * time.Second}, client.Config{DisableRetries: true}
	for name, test := range map[string]struct {
		config            client.Config
		answers           answers
		expectedStatus    client.Status
		expectedCode      codes.Code
		expectedSendCount int // 0 if it depends on timing.
	}{
		"committed":                  {answers: answers{committed}, expectedStatus: client.StatusCommitted, expectedSendCount: 1},
		"rejected":                   {answers: answers{newOutcome(jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED)}, expectedStatus: client.StatusRejected, expectedSendCount: 1},
		"aborted":                    {answers: answers{newOutcome(jorvikv1.OutcomeStatus_OUTCOME_STATUS_ABORTED)}, expectedStatus: client.StatusAborted, expectedSendCount: 1},
		"retried":                    {answers: answers{unavailable, overloaded, committed}, expectedStatus: client.StatusCommitted, expectedSendCount: 3},
		"invalid":                    {answers: answers{newFailure(codes.InvalidArgument)}, expectedStatus: client.StatusRefused, expectedCode: codes.InvalidArgument, expectedSendCount: 1},
		"internal error":             {answers: answers{newFailure(codes.Internal)}, expectedCode: codes.Internal, expectedSendCount: 1},
		"unrecognized outcome":       {answers: answers{newOutcome(99)}, expectedCode: codes.Internal, expectedSendCount: 1},
		"denied after unknown":       {answers: answers{unavailable, newFailure(codes.PermissionDenied)}, expectedCode: codes.PermissionDenied, expectedSendCount: 2},
		"reused ID after unknown":    {answers: answers{unavailable, newFailure(codes.AlreadyExists)}, expectedStatus: client.StatusRefused, expectedCode: codes.AlreadyExists, expectedSendCount: 2},
		"overloaded after unknown":   {config: untilTimeout, answers: answers{unavailable, overloaded}, expectedCode: codes.ResourceExhausted},
		"no answer":                  {config: untilTimeout, answers: answers{nil}, expectedCode: codes.Unknown, expectedSendCount: 1},
		"overloaded, no retries":     {config: noRetries, answers: answers{overloaded, committed}, expectedStatus: client.StatusRefused, expectedCode: codes.ResourceExhausted, expectedSendCount: 1},
		"lost in flight, no retries": {config: noRetries, answers: answers{unavailable, committed}, expectedCode: codes.Unavailable, expectedSendCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			getAnswer := newScript(test.answers...)
			gateway := startGateway(t, &mockGateway{answerOrder: func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
				assert.Equal(t, newOrder(1).String(), order.String())
				answer := getAnswer()
				if answer == nil {
					return nil, nil
				}
				return &jorvikv1.PlaceOrderResult{Outcome: answer.Outcome, ErrorCode: answer.ErrorCode}, nil
			}})
			result := newClient(t, test.config, gateway).PlaceOrder(t.Context(), newOrder(1))
			assert.Equal(t, test.expectedStatus, result.Status)
			assert.Equal(t, test.expectedCode, status.Code(result.Err), "%v", result.Err)
			assert.Equal(t, result.Err == nil, result.Outcome != nil)
			if test.expectedStatus == client.StatusUnknown {
				assert.ErrorIs(t, result.Err, client.ErrUnknown)
			} else {
				assert.NotErrorIs(t, result.Err, client.ErrUnknown)
			}
			if test.expectedSendCount > 0 {
				assert.Equal(t, test.expectedSendCount, result.SendCount)
			}
		})
	}
}

func TestOrdersAreBatchedAndDistributed(t *testing.T) {
	const orderCount = 20_000
	first, second := startGateway(t, &mockGateway{}), startGateway(t, &mockGateway{})
	store := newClient(t, client.Config{FailoverTimeout: testTimeout}, first, second)
	requireAllCommitted(t, startOrders(store, orderCount)())
	assert.EqualValues(t, orderCount, first.orderCount.Load()+second.orderCount.Load())
	assert.Positive(t, min(first.orderCount.Load(), second.orderCount.Load()))
	assert.Less(t, first.messageCount.Load()+second.messageCount.Load(), int64(orderCount))
}

func TestOrdersFailOverFromDeadGateway(t *testing.T) {
	dead, live := startGateway(t, &mockGateway{answerOrder: dropOrder}), startGateway(t, &mockGateway{})
	wait := startOrders(newClient(t, client.Config{}, dead, live), 1000)
	waitForOrders(t, dead, 1)
	dead.server.Stop()
	requireAllCommitted(t, wait())
}

func TestOrdersFailOverFromPausedGatewayAndReturn(t *testing.T) {
	paused, live := startGateway(t, &mockGateway{}), startGateway(t, &mockGateway{})
	store := newClient(t, client.Config{}, paused, live)
	requireAllCommitted(t, startOrders(store, 100)())
	paused.isPaused.Store(true)
	requireAllCommitted(t, startOrders(store, 1000)())

	paused.isPaused.Store(false)
	live.server.Stop()
	requireAllCommitted(t, startOrders(store, 100)())
}

func TestSlowOrderIsNotResentToAnotherGateway(t *testing.T) {
	first, second := startGateway(t, &mockGateway{answerOrder: dropOrder}), startGateway(t, &mockGateway{answerOrder: dropOrder})
	store := newClient(t, client.Config{Timeout: 4 * time.Second, FailoverTimeout: 2 * time.Second}, first, second)
	result := store.PlaceOrder(t.Context(), newOrder(1))
	assert.Equal(t, client.StatusUnknown, result.Status)
	assert.ErrorIs(t, result.Err, context.DeadlineExceeded)
	assert.Equal(t, 1, result.SendCount)
}

func TestOrderThatWasNeverSentIsRefused(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	gateway.server.Stop()
	store := newClient(t, client.Config{Timeout: 200 * time.Millisecond}, gateway)
	require.Error(t, store.Ping(t.Context()))
	result := store.PlaceOrder(t.Context(), newOrder(1))
	assert.Equal(t, client.StatusRefused, result.Status)
	assert.Zero(t, result.SendCount)
}

func TestCancellationAfterSendIsUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	gateway := startGateway(t, &mockGateway{answerOrder: func(*jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
		cancel()
		return nil, nil
	}})
	store := newClient(t, client.Config{}, gateway)
	result := store.PlaceOrder(ctx, newOrder(1))
	assert.Equal(t, client.StatusUnknown, result.Status)
	assert.ErrorIs(t, result.Err, context.Canceled)
	assert.Equal(t, client.StatusRefused, store.PlaceOrder(ctx, newOrder(2)).Status)
}

func TestPendingOrdersAreBoundedAndEndOnClose(t *testing.T) {
	gateway := startGateway(t, &mockGateway{answerOrder: dropOrder})
	store := newClient(t, client.Config{MaxPendingOrders: 10}, gateway)
	wait := startOrders(store, 11)
	waitForOrders(t, gateway, 10)
	store.Close()
	results := wait()
	for _, result := range results[:10] {
		assert.Equal(t, client.StatusUnknown, result.Status)
		assert.ErrorIs(t, result.Err, client.ErrClosed)
	}
	assert.Equal(t, client.StatusRefused, results[10].Status)
	assert.Equal(t, codes.ResourceExhausted, status.Code(results[10].Err))
	assert.Equal(t, client.Result{Status: client.StatusRefused, Err: client.ErrClosed}, store.PlaceOrder(t.Context(), newOrder(1)))
}

func TestOversizedOrderIsRefusedLocally(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	result := newClient(t, client.Config{}, gateway).PlaceOrder(t.Context(), &jorvikv1.PlaceOrderRequest{OrderId: strings.Repeat("x", 1<<20)})
	assert.Equal(t, client.StatusRefused, result.Status)
	assert.Equal(t, codes.InvalidArgument, status.Code(result.Err))
	assert.Zero(t, gateway.orderCount.Load())
}

func TestTokenIsSentAndDenialIsRefusal(t *testing.T) {
	gateway := startGateway(t, &mockGateway{authorize: func(ctx context.Context) error {
		if strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), "") != "Bearer valid" {
			return status.Error(codes.Unauthenticated, "injected")
		}
		return nil
	}})
	assert.Equal(t, client.StatusCommitted, newClient(t, client.Config{Token: "valid"}, gateway).PlaceOrder(t.Context(), newOrder(1)).Status)
	result := newClient(t, client.Config{Token: "invalid"}, gateway).PlaceOrder(t.Context(), newOrder(1))
	assert.Equal(t, client.StatusRefused, result.Status)
	assert.Equal(t, codes.Unauthenticated, status.Code(result.Err))
}

// Gateways refuse, lose and execute orders at random while callers time out at random.
func TestRefusedOrderIsNeverExecuted(t *testing.T) {
	const callerCount, ordersPerCaller = 64, 40
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	isExecuted := map[int64]bool{}
	answerOrder := func(order *jorvikv1.PlaceOrderRequest) (*jorvikv1.PlaceOrderResult, error) {
		mutex.Lock()
		defer mutex.Unlock()
		draw := random.IntN(200)
		if draw < 80 {
			return newFailure(codes.ResourceExhausted), nil
		}
		isExecuted[order.Amount] = true
		switch {
		case draw < 81:
			return nil, status.Error(codes.Unavailable, "injected")
		case draw < 90:
			return nil, nil
		case draw < 130:
			return newFailure(codes.Unavailable), nil
		}
		return newCommit(order), nil
	}
	first, second := startGateway(t, &mockGateway{answerOrder: answerOrder}), startGateway(t, &mockGateway{answerOrder: answerOrder})
	store := newClient(t, client.Config{}, first, second)
	results := make([]client.Result, callerCount*ordersPerCaller)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			timeouts := rand.New(rand.NewPCG(3, uint64(caller)))
			for number := caller; number < len(results); number += callerCount {
				ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond<<timeouts.IntN(19))
				results[number] = store.PlaceOrder(ctx, newOrder(number))
				cancel()
			}
		})
	}
	callers.Wait()
	store.Close()
	first.server.Stop()
	second.server.Stop()

	statusCounts := map[client.Status]int{}
	for number, result := range results {
		statusCounts[result.Status]++
		switch result.Status {
		case client.StatusRefused:
			require.False(t, isExecuted[int64(number)], "order %d was executed but reported as refused", number)
		case client.StatusCommitted:
			require.EqualValues(t, number, result.Outcome.CommitTs)
		}
	}
	assert.Len(t, statusCounts, 3, "expected committed, refused and unknown results: %v", statusCounts)
}
