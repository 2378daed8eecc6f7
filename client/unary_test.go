package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func newAdjustScript(answers ...codes.Code) func() (*jorvikv1.AdjustStockResponse, error) {
	getCode := newScript(answers...)
	return func() (*jorvikv1.AdjustStockResponse, error) {
		return &jorvikv1.AdjustStockResponse{CommitTs: 7}, status.Error(getCode(), "injected")
	}
}

func TestWriteCallClassifiesErrors(t *testing.T) {
	for name, test := range map[string]struct {
		config       client.Config
		answers      []codes.Code
		expectedCode codes.Code
		isUnknown    bool
	}{
		"retried":                  {answers: []codes.Code{codes.Unavailable, codes.ResourceExhausted, codes.OK}},
		"invalid":                  {answers: []codes.Code{codes.InvalidArgument, codes.OK}, expectedCode: codes.InvalidArgument},
		"final after unknown":      {answers: []codes.Code{codes.Unavailable, codes.FailedPrecondition}, expectedCode: codes.FailedPrecondition},
		"denied after unknown":     {answers: []codes.Code{codes.Unavailable, codes.PermissionDenied}, expectedCode: codes.PermissionDenied, isUnknown: true},
		"overloaded after unknown": {config: client.Config{Timeout: 2 * time.Second}, answers: []codes.Code{codes.Unavailable, codes.ResourceExhausted}, expectedCode: codes.ResourceExhausted, isUnknown: true},
		"overloaded, no retries":   {config: client.Config{DisableRetries: true}, answers: []codes.Code{codes.ResourceExhausted, codes.OK}, expectedCode: codes.ResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := newClient(t, test.config, startGateway(t, &mockGateway{adjustStock: newAdjustScript(test.answers...)}))
			_, err := store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{})
			assert.Equal(t, test.expectedCode, status.Code(err), "%v", err)
			assert.Equal(t, test.isUnknown, errors.Is(err, client.ErrUnknown))
		})
	}
}

// lateTimerContext passes its deadline without being done, as a context does until its timer fires.
type lateTimerContext struct {
	context.Context
	deadline atomic.Pointer[time.Time]
}

func (c *lateTimerContext) Deadline() (time.Time, bool) { return *c.deadline.Load(), true }

func TestSendAtTheDeadlineKeepsTheLastError(t *testing.T) {
	parent, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx := &lateTimerContext{Context: parent}
	ctx.deadline.Store(new(time.Now().Add(time.Minute)))
	var callCount atomic.Int64
	store := newClient(t, client.Config{Timeout: time.Hour}, startGateway(t, &mockGateway{
		adjustStock: func() (*jorvikv1.AdjustStockResponse, error) {
			if callCount.Add(1) == 2 {
				ctx.deadline.Store(new(time.Now()))
				time.AfterFunc(500*time.Millisecond, cancel)
			}
			return nil, status.Error(codes.ResourceExhausted, "injected")
		},
	}))
	_, err := store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{})
	assert.Equal(t, codes.ResourceExhausted, status.Code(err), "%v", err)
}

func TestCallsFailOverFromDeadAndPausedGateways(t *testing.T) {
	dead, paused := startGateway(t, &mockGateway{}), startGateway(t, &mockGateway{})
	live := startGateway(t, &mockGateway{adjustStock: newAdjustScript(codes.OK)})
	dead.server.Stop()
	paused.isPaused.Store(true)
	store := newClient(t, client.Config{}, dead, paused, live)
	for range 50 {
		commitTS, err := store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 7, commitTS)
	}
}

func TestCallThatWasNeverSentIsNotUnknown(t *testing.T) {
	gateway := startGateway(t, &mockGateway{})
	gateway.server.Stop()
	store := newClient(t, client.Config{Timeout: 200 * time.Millisecond}, gateway)
	_, err := store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{})
	require.Error(t, err)
	assert.NotErrorIs(t, err, client.ErrUnknown)

	store.Close()
	_, err = store.AdjustStock(t.Context(), &jorvikv1.AdjustStockRequest{})
	assert.ErrorIs(t, err, client.ErrClosed)
}

func TestListSkipsEmptyPagesAndEndsOnError(t *testing.T) {
	pages := [][]*jorvikv1.Item{{{Stock: 1}, {Stock: 2}}, {}, {{Stock: 3}}}
	getCode := newScript(codes.OK, codes.Unavailable, codes.OK)
	store := newClient(t, client.Config{}, startGateway(t, &mockGateway{
		listItems: func(request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
			assert.EqualValues(t, 42, request.SnapshotTs)
			index, _ := strconv.Atoi(request.PageToken)
			if index == len(pages) {
				return nil, status.Error(codes.OutOfRange, "injected")
			}
			return &jorvikv1.ListItemsResponse{Items: pages[index], NextPageToken: strconv.Itoa(index + 1)}, status.Error(getCode(), "injected")
		},
	}))
	var stocks []int64
	var errorCodes []codes.Code
	for item, err := range store.ListItems(t.Context(), 42) {
		stocks, errorCodes = append(stocks, item.GetStock()), append(errorCodes, status.Code(err))
	}
	assert.Equal(t, []int64{1, 2, 3, 0}, stocks)
	assert.Equal(t, []codes.Code{codes.OK, codes.OK, codes.OK, codes.OutOfRange}, errorCodes)

	for _, err := range store.ListItems(t.Context(), 42) {
		require.NoError(t, err)
		break // TestMain checks that the prefetching goroutine ends.
	}
}

func TestParallelListReadsEachPartitionOfOneSnapshotOnce(t *testing.T) {
	const partitionCount, pageCount = 4, 3
	store := newClient(t, client.Config{ListConcurrency: partitionCount}, startGateway(t, &mockGateway{
		listItems: func(request *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
			if request.PartitionCount != partitionCount {
				return &jorvikv1.ListItemsResponse{SnapshotTs: 42, Items: []*jorvikv1.Item{{}}, NextPageToken: "more"}, nil
			}
			assert.EqualValues(t, 42, request.SnapshotTs)
			index, _ := strconv.Atoi(request.PageToken)
			response := &jorvikv1.ListItemsResponse{SnapshotTs: 42, Items: []*jorvikv1.Item{{Stock: int64(index*partitionCount) + int64(request.PartitionIndex)}}}
			if index+1 < pageCount {
				response.NextPageToken = strconv.Itoa(index + 1)
			}
			return response, nil
		},
	}))
	var stocks []int64
	for item, err := range store.ListItems(t.Context(), 0) {
		require.NoError(t, err)
		stocks = append(stocks, item.Stock)
	}
	assert.ElementsMatch(t, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, stocks)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastError error
	for _, lastError = range store.ListItems(ctx, 0) {
		cancel()
	}
	assert.ErrorIs(t, lastError, context.Canceled, "an interrupted iteration must not look complete")
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for _, config := range []client.Config{
		{},
		{Addresses: []string{"missing-port"}},
		{Addresses: []string{"127.0.0.1:1"}, Timeout: -1},
		{Addresses: []string{"127.0.0.1:1"}, ListConcurrency: 257},
	} {
		_, err := client.New(config)
		assert.Error(t, err, "%+v", config)
	}
}
