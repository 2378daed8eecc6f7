package gateway

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

const orderJSON = `{"order_id": "o", "shopper_id": "alice", "amount": 10, "lines": [{"item_id": "lamp", "quantity": 1}]}`

type httpResponse struct {
	statusCode int
	header     http.Header
	body       string
}

// sendHTTP takes headers as pairs of a name and a value.
func (f *fixture) sendHTTP(method, path, body string, headers ...string) httpResponse {
	request, err := http.NewRequestWithContext(f.ctx, method, f.baseURL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return httpResponse{response.StatusCode, response.Header, string(content)}
}

func TestHTTPRoutes(t *testing.T) {
	f := startFixture(t)
	for _, step := range []struct{ method, path, body, expected string }{
		{"POST", "/v1/items", `{"items": [{"item_id": "lamp", "stock": 1}]}`, `{"existing_item_ids":[]}`},
		{"POST", "/v1/accounts", `{"accounts": [{"shopperId": "alice", "balance": "5"}]}`, `{"existing_shopper_ids":[]}`},
		{"POST", "/v1/coupons", `{"coupon_codes": ["coupon"]}`, `{"existing_coupon_codes":[]}`},
		{"POST", "/v1/items:adjust", `{"request_id": "a", "item_id": "lamp", "delta": 1}`, `"commit_ts":"`},
		{"POST", "/v1/accounts:adjust", `{"request_id": "b", "shopper_id": "alice", "delta": 5}`, `"commit_ts":"`},
		{"POST", "/v1/orders", orderJSON, `"reject_reason":"REJECT_REASON_UNSPECIFIED","item_id":""`},
		{"GET", "/v1/outcomes/o", "", "OUTCOME_STATUS_COMMITTED"},
		{"POST", "/v1/orders:capture", `{"order_id": "o"}`, "ORDER_STATE_CAPTURED"},
		{"POST", "/v1/orders:resolve", `{"order_id": "p"}`, "OUTCOME_STATUS_ABORTED"},
		{"POST", "/v1/orders:cancel", `{"order_id": "q"}`, `"order":null`},
		{"POST", "/v1/snapshot:read", `{"shopper_ids": ["alice"]}`, `"balance":"0","total_funded":"10"`},
		{"GET", "/v1/orders/o", "", `"order_id":"o"`},
		{"GET", "/v1/items/lamp", "", `{"item_id":"lamp","stock":"1","total_supplied":"2","opens_at":null,"closes_at":null,"paused":false,"shortfall":"0"}`},
		{"POST", "/v1/items:setAvailability", `{"request_id": "c", "item_ids": ["lamp"], "opens_at": "2030-11-11T01:00:00+01:00"}`, `"commit_ts":"`},
		{"GET", "/v1/items/lamp", "", `"opens_at":"2030-11-11T00:00:00Z"`},
		{"GET", "/v1/orders?state=ORDER_STATE_HELD&page_size=5", "", `"orders":[],"next_page_token":""`},
		{"GET", "/v1/holds", "", `"amount":"10"`},
		{"GET", "/v1/items?pageSize=1", "", `"item_id":"lamp"`},
		{"GET", "/v1/accounts?page_token=", "", `"shopper_id":"alice"`},
		{"GET", "/v1/coupons", "", `"redeemed_by_order_id":""`},
		{"GET", "/v1/status?item_id=lamp", "", `"table":"stock"`},
		{"GET", "/openapi.json", "", `"/v1/orders:capture"`},
		{"GET", "/readyz", "", "ok"},
		{"GET", "/metrics", "", `jorvik_gateway_orders_total{outcome="committed"}`},
	} {
		response := f.sendHTTP(step.method, step.path, step.body)
		require.Equal(t, http.StatusOK, response.statusCode, "%s: %s", step.path, response.body)
		require.Contains(t, strings.ReplaceAll(response.body, " ", ""), step.expected, step.path)
	}
}

func TestMetricsOmitThoseOfServers(t *testing.T) {
	body := startFixture(t).sendHTTP("GET", "/metrics", "").body
	require.Contains(t, body, "jorvik_transport_")
	require.NotRegexp(t, `jorvik_(meta|raftlog|replica|shard|storage)_`, body)
}

func TestDrainAnswersTheNextRequestOfAnOpenConnection(t *testing.T) {
	f := startFixture(t)
	f.gateway.policy.GracePeriod = waitTimeout
	// http.Transport may discard an idle connection, and dial the closed listener.
	connection, err := net.Dial("tcp", f.gateway.config.HTTPListener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	reader := bufio.NewReader(connection)
	placeOrder := func() *http.Response {
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.baseURL+"/v1/orders", strings.NewReader(orderJSON))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(reader, request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response
	}
	require.False(t, placeOrder().Close) //nolint:bodyclose // placeOrder closes it.
	go func() { _ = f.closeGateway() }() // The fixture's clean-up checks the error.
	<-f.gateway.policy.Draining.Done()
	require.True(t, placeOrder().Close) //nolint:bodyclose // placeOrder closes it.
}

func TestHTTPPathsCarryAnyIdentifier(t *testing.T) {
	f := startFixture(t)
	for _, itemID := range []string{"a/b", "a//b", "..", "a:adjust", "100%", "%2F", "a b+c?d#e", "語"} {
		f.createItem(itemID, 1)
		response := f.sendHTTP("GET", "/v1/items/"+url.PathEscape(itemID), "")
		require.JSONEq(t, fmt.Sprintf(`{"item_id": %q, "stock": "1", "total_supplied": "1", "opens_at": null, "closes_at": null, "paused": false, "shortfall": "0"}`, itemID), response.body)
	}
}

func TestHTTPErrorsChangeNothing(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(5, 100)
	for _, test := range []struct {
		method, path, body string
		headers            []string
		statusCode         int
		code               codes.Code
		message            string
	}{
		{"POST", "/v1/orders", strings.Replace(orderJSON, "{", `{"cupon_code": "coupon",`, 1), nil, 400, codes.InvalidArgument, "cupon_code"},
		{"POST", "/v1/orders?coupon_code=coupon", orderJSON, nil, 400, codes.InvalidArgument, "query string"},
		{"POST", "/v1/orders", orderJSON + orderJSON, nil, 400, codes.InvalidArgument, "unexpected token"},
		{"POST", "/v1/orders", "", nil, 400, codes.InvalidArgument, "order_id is required"},
		{"POST", "/v1/orders", "{}", nil, 400, codes.InvalidArgument, "order_id is required"},
		{"POST", "/v1/orders", orderJSON + strings.Repeat(" ", jorvikv1.MaxMessageSize), []string{"Expect", "100-continue"}, 413, codes.InvalidArgument, "maximum"},
		{"GET", "/v1/orders?shoper_id=alice", "", nil, 400, codes.InvalidArgument, "shoper_id"},
		{"GET", "/v1/orders?shopper_id=", "", nil, 400, codes.InvalidArgument, `"shopper_id" is empty`},
		{"GET", "/v1/orders?shopperId", "", nil, 400, codes.InvalidArgument, `"shopperId" is empty`},
		{"GET", "/v1/orders?shopper_id=alice&item_id=", "", nil, 400, codes.InvalidArgument, `"item_id" is empty`},
		{"GET", "/v1/orders?sale_id=", "", nil, 400, codes.InvalidArgument, `"sale_id" is empty`},
		{"GET", "/v1/orders?state=", "", nil, 400, codes.InvalidArgument, `"state" is empty`},
		{"GET", "/v1/status?item_id=", "", nil, 400, codes.InvalidArgument, `"item_id" is empty`},
		{"GET", "/v1/orders?shopper_id=alice&shopper_id=", "", nil, 400, codes.InvalidArgument, "too many values"},
		{"GET", "/v1/orders?shopper_id=alice&shopperId=bob", "", nil, 400, codes.InvalidArgument, "repeats"},
		{"GET", "/v1/orders?shopper_id=%zz", "", nil, 400, codes.InvalidArgument, "%zz"},
		{"GET", "/v1/orders/", "", nil, 400, codes.InvalidArgument, "order_id is required"},
		{"GET", "/v1/items?snapshot_ts=1", "", nil, 400, codes.OutOfRange, "snapshot_ts"},
		{"GET", "/v1/orders/o", "", nil, 404, codes.NotFound, `"o"`},
		{"GET", "/v1/items/%FF", "", nil, 400, codes.InvalidArgument, "UTF-8"},
		{"GET", "/v1/absent", "", nil, 404, codes.Unimplemented, "no route"},
		{"DELETE", "/v1/orders/o", "", nil, 405, codes.Unimplemented, "no route"},
		{"POST", "/v1/orders", orderJSON, []string{"Origin", "https://other.example", "Content-Type", "text/plain"}, 403, codes.PermissionDenied, "cross-origin"},
		{"POST", "/v1/orders", orderJSON, []string{"Sec-Fetch-Site", "same-site"}, 403, codes.PermissionDenied, "cross-origin"},
		{"POST", "/v1/orders", orderJSON, []string{"Host", "other.example", "Sec-Fetch-Site", "same-origin"}, 403, codes.PermissionDenied, "Host"},
		{"GET", "/v1/accounts", "", []string{"Host", "other.example"}, 403, codes.PermissionDenied, "Host"},
	} {
		response := f.sendHTTP(test.method, test.path, test.body, test.headers...)
		require.Equal(t, test.statusCode, response.statusCode, "%s: %s", test.path, response.body)
		var failure struct {
			Code    codes.Code
			Message string
		}
		require.NoError(t, json.Unmarshal([]byte(response.body), &failure))
		require.Equal(t, test.code, failure.Code, failure.Message)
		require.Contains(t, failure.Message, test.message)
	}
	requireCode(f, codes.NotFound, f.GetOutcome, &jorvikv1.GetOutcomeRequest{OrderId: "o"})
	require.Equal(t, http.StatusOK, f.sendHTTP("POST", "/v1/orders", orderJSON, "Origin", f.baseURL).statusCode)
}
