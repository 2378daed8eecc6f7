package gateway

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

func (f *fixture) requireBodyContains(path, expected string) {
	f.t.Helper()
	response, err := http.Get(f.baseURL + path)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Contains(f.t, string(body), expected)
}

func TestGetAccountReadsOneSnapshot(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1, 4711)
	commitTS := f.placeOrder(newOrder("o")).CommitTs
	account, err := f.newClient().GetAccount(f.ctx, &jorvikv1.GetAccountRequest{ShopperId: "alice"})
	require.NoError(t, err)
	requireEqualMessages(t, &jorvikv1.Account{ShopperId: "alice", Balance: 4701, TotalFunded: 4711}, account)
	require.EqualValues(t, 4711, callOK(f, f.GetAccount, &jorvikv1.GetAccountRequest{ShopperId: "alice", SnapshotTs: commitTS - 1}).Balance)
	requireCode(f, codes.NotFound, f.GetAccount, &jorvikv1.GetAccountRequest{ShopperId: "bob"})
	requireCode(f, codes.InvalidArgument, f.GetAccount, &jorvikv1.GetAccountRequest{})
	f.requireBodyContains("/v1/accounts/alice", `"4701"`)
}

func TestNewestFirstSortsAShoppersOrdersOfOneSnapshot(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(1000, 10_000)
	commitTimestamps := map[string]uint64{}
	for _, prefix := range []string{"b", "c", "a"} { // The orders of one call may share a commit_ts.
		orders := newOrders(prefix, 80)
		for index, outcome := range f.placeOrders(orders) {
			commitTimestamps[orders[index].OrderId] = outcome.CommitTs
		}
	}
	expected := slices.SortedFunc(maps.Keys(commitTimestamps), func(a, b string) int {
		return cmp.Or(cmp.Compare(commitTimestamps[b], commitTimestamps[a]), cmp.Compare(b, a))
	})
	callOK(f, f.BatchCaptureOrders, &jorvikv1.BatchCaptureOrdersRequest{OrderIds: []string{"b0", "c0"}})
	captured := &jorvikv1.ListOrdersRequest{ShopperId: "alice", NewestFirst: true, State: jorvikv1.OrderState_ORDER_STATE_CAPTURED}
	require.Equal(t, []string{"c0", "b0"}, f.listOrderIDs(captured, func() {}))
	f.requireBodyContains("/v1/orders?shopper_id=alice&newest_first=true&page_size=1", `"`+expected[0]+`"`)
	var actual []string
	for order, err := range f.newClient().ListOrders(f.ctx, 0, client.OrderFilter{ShopperID: "alice", NewestFirst: true}) {
		require.NoError(t, err)
		actual = append(actual, order.OrderId)
	}
	require.Equal(t, expected, actual)

	request := &jorvikv1.ListOrdersRequest{ShopperId: "alice", NewestFirst: true, PageSize: 7}
	token, laterCount := callOK(f, f.ListOrders, request).NextPageToken, 0
	require.Equal(t, expected, f.listOrderIDs(request, func() {
		laterCount++
		f.placeOrder(newOrder(fmt.Sprint("later-", laterCount)))
	}))
	requireCode(f, codes.InvalidArgument, f.ListOrders, &jorvikv1.ListOrdersRequest{ShopperId: "alice", PageToken: token})
	requireCode(f, codes.InvalidArgument, f.ListOrders, &jorvikv1.ListOrdersRequest{NewestFirst: true})
	requireCode(f, codes.InvalidArgument, f.ListOrders, &jorvikv1.ListOrdersRequest{ShopperId: "alice", NewestFirst: true, PageSize: -1})
}

func TestNewestFirstRefusesAShopperAboveItsLimit(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(20_000, 200_000)
	for batch := range 10 {
		f.placeOrders(newOrders(fmt.Sprint(batch, "-"), 1000))
	}
	request := &jorvikv1.ListOrdersRequest{ShopperId: "alice", NewestFirst: true}
	require.Len(t, callOK(f, f.ListOrders, request).Orders, 100)
	f.placeOrder(newOrder("one more"))
	requireCode(f, codes.FailedPrecondition, f.ListOrders, request)
}
