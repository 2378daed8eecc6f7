package gateway

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

var notOnSale = &jorvikv1.Outcome{
	Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_REJECTED, RejectReason: jorvikv1.RejectReason_REJECT_REASON_NOT_ON_SALE, ItemId: "lamp",
}

func newPause(requestID string, itemIDs ...string) *jorvikv1.SetAvailabilityRequest {
	return &jorvikv1.SetAvailabilityRequest{RequestId: requestID, ItemIds: itemIDs, Paused: new(true)}
}

func TestAvailabilityLimitsOnlyPlacements(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	f.placeOrders(newOrders("held", 2))
	past, future := timestamppb.New(time.Now().Add(-time.Hour)), timestamppb.New(time.Date(9999, time.December, 31, 0, 0, 0, 1, time.UTC))
	var commitTimestamps []uint64
	expectedItems := []*jorvikv1.Item{{ClosesAt: past}, {OpensAt: future}, {OpensAt: past, ClosesAt: future, Paused: true}}
	for index, expected := range expectedItems {
		response := callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{
			RequestId: fmt.Sprint("change", index), ItemIds: []string{"lamp"}, OpensAt: expected.OpensAt, ClosesAt: expected.ClosesAt, Paused: &expected.Paused,
			ClearOpensAt: expected.OpensAt == nil, ClearClosesAt: expected.ClosesAt == nil,
		})
		commitTimestamps = append(commitTimestamps, response.CommitTs)
		requireEqualMessages(t, notOnSale, f.placeOrder(newOrder(fmt.Sprint("rejected", index))))
	}
	callOK(f, f.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: "held0"})
	callOK(f, f.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: "held1"})
	callOK(f, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "breakage", ItemId: "lamp", Delta: -2})

	callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "open", ItemIds: []string{"lamp"}, Paused: new(false)})
	require.Equal(t, 1, countCommitted(f.placeOrders(newOrders("after", 1))))
	requireEqualMessages(t, notOnSale, f.placeOrder(newOrder("rejected0")))
	f.requireCatalog(6, 980)
	for index, expected := range expectedItems {
		expected.ItemId, expected.Stock, expected.TotalSupplied = "lamp", 8, 10
		requireEqualMessages(t, expected, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp", SnapshotTs: commitTimestamps[index]}))
	}
	requireEqualMessages(t, &jorvikv1.Item{ItemId: "lamp", Stock: 8, TotalSupplied: 10},
		callOK(f, f.ListItems, &jorvikv1.ListItemsRequest{SnapshotTs: commitTimestamps[0] - 1}).Items[0])
}

func TestAvailabilityChangeHasOneResultPerRequestID(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	requireCode(f, codes.NotFound, f.SetAvailability, newPause("absent", "lamp", "desk"))
	f.createItem("desk", 1)
	requireCode(f, codes.NotFound, f.SetAvailability, newPause("absent", "lamp", "desk"))
	require.False(t, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).Paused)

	response := callOK(f, f.SetAvailability, newPause("pause", "lamp", "desk"))
	callOK(f, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "resume", ItemIds: []string{"lamp"}, Paused: new(false)})
	requireEqualMessages(t, response, callOK(f, f.SetAvailability, newPause("pause", "desk", "lamp", "desk")))
	require.False(t, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).Paused)
	requireCode(f, codes.AlreadyExists, f.SetAvailability, newPause("pause", "lamp"))
	requireCode(f, codes.AlreadyExists, f.SetAvailability, newPause("resume", "lamp"))
	requireCode(f, codes.AlreadyExists, f.AdjustStock, &jorvikv1.AdjustStockRequest{RequestId: "pause", ItemId: "lamp", Delta: 1})

	now := timestamppb.Now()
	for _, invalid := range []*jorvikv1.SetAvailabilityRequest{
		newPause("", "lamp"), newPause("empty"), newPause("blank", ""), newPause("large", make([]string, jorvikv1.MaxBatchSize+1)...),
		{RequestId: "reversed", ItemIds: []string{"lamp"}, OpensAt: now, ClosesAt: now},
		{RequestId: "nothing", ItemIds: []string{"lamp"}},
		{RequestId: "both", ItemIds: []string{"lamp"}, OpensAt: now, ClearOpensAt: true},
		{RequestId: "both", ItemIds: []string{"lamp"}, ClosesAt: now, ClearClosesAt: true},
		{RequestId: "zero", ItemIds: []string{"lamp"}, ClosesAt: timestamppb.New(time.Time{})},
	} {
		requireCode(f, codes.InvalidArgument, f.SetAvailability, invalid)
	}
	requireCode(f, codes.InvalidArgument, f.CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: "rug", Paused: true}}})
}

func TestPauseOfManyItemsEndsARunningSale(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1<<30, 1<<40)
	pause, creation := newPause("pause", "lamp"), &jorvikv1.CreateItemsRequest{}
	for index := range 999 {
		pause.ItemIds = append(pause.ItemIds, fmt.Sprint("item", index))
		creation.Items = append(creation.Items, &jorvikv1.Item{ItemId: pause.ItemIds[index+1]})
	}
	callOK(f, f.CreateItems, creation)

	var shoppers sync.WaitGroup
	lastCommitTimestamps := make([]uint64, 16)
	for shopper := range lastCommitTimestamps {
		shoppers.Go(func() {
			for index := 0; f.ctx.Err() == nil; index++ {
				response, _ := f.PlaceOrder(f.ctx, newOrder(fmt.Sprint(shopper, "-", index)))
				if response.GetOutcome().GetRejectReason() == notOnSale.RejectReason {
					return
				}
				lastCommitTimestamps[shopper] = max(lastCommitTimestamps[shopper], response.GetOutcome().GetCommitTs())
			}
		})
	}
	waitUntil(t, func() bool { return callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}).Stock < 1<<30-100 })
	pauseTS := callOK(f, f.SetAvailability, pause).CommitTs
	requireEqualMessages(t, notOnSale, f.placeOrder(newOrder("after")))
	shoppers.Wait()
	for _, commitTS := range lastCommitTimestamps {
		require.Less(t, commitTS, pauseTS)
	}
}

func TestRestoreKeepsTheAvailabilityOfItsSnapshot(t *testing.T) {
	source := startFixture(t)
	source.createCatalog(10, 1000)
	pauseTS := callOK(source, source.SetAvailability, newPause("pause", "lamp")).CommitTs
	callOK(source, source.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "resume", ItemIds: []string{"lamp"}, Paused: new(false)})
	backup := source.readBackup(&jorvikv1.BackupRequest{SnapshotTs: pauseTS})

	f := startGateway(t, startCluster(t, 1), func(*Config) {})
	callOK(f, f.Restore, &jorvikv1.RestoreRequest{SnapshotTs: pauseTS, Rows: backup.Rows, Finish: true})
	requireEqualMessages(t, notOnSale, f.placeOrder(newOrder("o")))
	require.Equal(t, pauseTS, callOK(f, f.SetAvailability, newPause("pause", "lamp")).CommitTs)
}

func TestAvailabilityKeepsOmittedFields(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(10, 1000)
	opensAt, closesAt := timestamppb.New(time.Now().Add(time.Hour)), timestamppb.New(time.Now().Add(2*time.Hour))
	for index, step := range []struct {
		request      *jorvikv1.SetAvailabilityRequest
		expectedCode codes.Code
		expected     *jorvikv1.Item
	}{
		{&jorvikv1.SetAvailabilityRequest{OpensAt: opensAt}, codes.OK, &jorvikv1.Item{OpensAt: opensAt}},
		{&jorvikv1.SetAvailabilityRequest{Paused: new(true)}, codes.OK, &jorvikv1.Item{OpensAt: opensAt, Paused: true}},
		{&jorvikv1.SetAvailabilityRequest{ClosesAt: opensAt}, codes.FailedPrecondition, &jorvikv1.Item{OpensAt: opensAt, Paused: true}},
		{&jorvikv1.SetAvailabilityRequest{ClosesAt: closesAt}, codes.OK, &jorvikv1.Item{OpensAt: opensAt, ClosesAt: closesAt, Paused: true}},
		{&jorvikv1.SetAvailabilityRequest{Paused: new(false)}, codes.OK, &jorvikv1.Item{OpensAt: opensAt, ClosesAt: closesAt}},
		{&jorvikv1.SetAvailabilityRequest{ClearOpensAt: true}, codes.OK, &jorvikv1.Item{ClosesAt: closesAt}},
		{&jorvikv1.SetAvailabilityRequest{ClearClosesAt: true}, codes.OK, &jorvikv1.Item{}},
	} {
		step.request.RequestId, step.request.ItemIds = fmt.Sprint("change", index), []string{"lamp"}
		requireCode(f, step.expectedCode, f.SetAvailability, step.request)
		step.expected.ItemId, step.expected.Stock, step.expected.TotalSupplied = "lamp", 10, 10
		requireEqualMessages(t, step.expected, callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: "lamp"}))
	}
	// The failure is final, although the window would now be valid.
	requireCode(f, codes.FailedPrecondition, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "change2", ItemIds: []string{"lamp"}, ClosesAt: opensAt})
	requireCode(f, codes.AlreadyExists, f.SetAvailability, &jorvikv1.SetAvailabilityRequest{RequestId: "change5", ItemIds: []string{"lamp"}, ClearClosesAt: true})
}

func TestConcurrentAvailabilityChangesKeepEachOthersFields(t *testing.T) {
	t.Parallel()
	// One gateway sends an item's changes one at a time, so each field has its own.
	cluster := startCluster(t, 1)
	var gateways [3]*fixture
	for index := range gateways {
		gateways[index] = startGateway(t, cluster, func(*Config) {})
	}
	f := gateways[0]
	opensAt, closesAt := timestamppb.New(time.Now().Add(time.Hour)), timestamppb.New(time.Now().Add(2*time.Hour))
	for index := range 10 {
		itemID := fmt.Sprint("item", index)
		f.createItem(itemID, 0)
		var calls errgroup.Group
		for field, request := range []*jorvikv1.SetAvailabilityRequest{{OpensAt: opensAt}, {ClosesAt: closesAt}, {Paused: new(true)}} {
			request.RequestId, request.ItemIds = fmt.Sprint(itemID, "-", field), []string{itemID}
			calls.Go(func() error {
				_, err := gateways[field].SetAvailability(f.ctx, request)
				return err
			})
		}
		require.NoError(t, calls.Wait())
		requireEqualMessages(t, &jorvikv1.Item{ItemId: itemID, OpensAt: opensAt, ClosesAt: closesAt, Paused: true},
			callOK(f, f.GetItem, &jorvikv1.GetItemRequest{ItemId: itemID}))
	}
}
