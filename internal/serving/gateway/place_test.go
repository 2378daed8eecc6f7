package gateway

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/admission"
)

const batchPlacePath = "/v1/orders:batchPlace"

func formatOrderJSON(orderID, itemID, amount string) string {
	return fmt.Sprintf(`{"order_id": %q, "shopper_id": "alice", "amount": %s, "lines": [{"item_id": %q, "quantity": 1}]}`, orderID, amount, itemID)
}

func formatBatchJSON(orders ...string) string {
	return `{"orders": [` + strings.Join(orders, ",") + `]}`
}

func TestBatchPlaceGivesEachOrderItsOwnResultInOrder(t *testing.T) {
	f := startFixture(t)
	f.createItem("lamp", 10)
	f.createAccount("alice", 100)
	body := formatBatchJSON(formatOrderJSON("a", "lamp", "10"), formatOrderJSON("b", "absent", "10"), formatOrderJSON("", "lamp", "10"),
		formatOrderJSON("a", "lamp", "10"), formatOrderJSON("a", "lamp", "11"), formatOrderJSON("free", "lamp", "0"))
	for range 2 {
		sent := f.sendHTTP("POST", batchPlacePath, body)
		require.Equal(t, http.StatusOK, sent.statusCode, sent.body)
		var response jorvikv1.BatchPlaceOrdersResponse
		require.NoError(t, protojson.Unmarshal([]byte(sent.body), &response))
		var actual []string
		for _, result := range response.Results {
			actual = append(actual, fmt.Sprintf("%d %s %s %s", result.Sequence, result.OrderId, codes.Code(result.ErrorCode), result.Outcome.GetStatus()))
		}
		require.Equal(t, []string{
			"0 a OK OUTCOME_STATUS_COMMITTED", "1 b OK OUTCOME_STATUS_REJECTED", "2  InvalidArgument OUTCOME_STATUS_UNSPECIFIED",
			"3 a OK OUTCOME_STATUS_COMMITTED", "4 a AlreadyExists OUTCOME_STATUS_UNSPECIFIED", "5 free OK OUTCOME_STATUS_COMMITTED",
		}, actual)
		f.requireCatalog(8, 90)
	}
}

func TestMalformedOrOversizedBatchPlacesNothing(t *testing.T) {
	f := startFixture(t)
	f.createItem("lamp", 10)
	f.createAccount("alice", 100)
	valid := formatOrderJSON("a", "lamp", "10")
	for body, expected := range map[string]string{
		formatBatchJSON(valid, formatOrderJSON("b", "lamp", "null")):                "orders[1].amount is absent or null",
		formatBatchJSON(valid, `{"amont": 1}`):                                      "amont",
		formatBatchJSON(slices.Repeat([]string{valid}, jorvikv1.MaxBatchSize+1)...): "the maximum is 10000",
		formatBatchJSON(valid, `{"lines": [`+strings.Repeat("{},", 100_000)+`{}]}`): "too many elements",
	} {
		response := f.sendHTTP("POST", batchPlacePath, body)
		require.Equal(t, http.StatusBadRequest, response.statusCode)
		require.Contains(t, response.body, expected)
	}
	manyLines := &jorvikv1.PlaceOrderRequest{Lines: slices.Repeat([]*jorvikv1.OrderLine{{}}, 100_000)}
	_, err := f.BatchPlaceOrders(f.ctx, &jorvikv1.BatchPlaceOrdersRequest{Orders: []*jorvikv1.PlaceOrderRequest{manyLines}})
	require.ErrorContains(t, err, "too many elements")
	f.requireCatalog(10, 100)
}

func TestReplyToABatchOfLongErrorsFitsAGRPCClient(t *testing.T) {
	f := startFixture(t)
	invalid := &jorvikv1.PlaceOrderRequest{
		OrderId: strings.Repeat("o", jorvikv1.MaxIdentifierSize), ShopperId: strings.Repeat("\x01", jorvikv1.MaxIdentifierSize),
	}
	orders := slices.Repeat([]*jorvikv1.PlaceOrderRequest{invalid}, jorvikv1.MaxBatchSize)
	response := callOK(f, f.BatchPlaceOrders, &jorvikv1.BatchPlaceOrdersRequest{Orders: orders})
	require.Less(t, proto.Size(response), 4<<20)
	require.Contains(t, response.Results[0].ErrorMessage, "control character")
	require.EqualValues(t, codes.InvalidArgument, response.Results[len(orders)-1].ErrorCode)
}

func TestMaxRateLimitsOnlyItsTokenOnEveryInterface(t *testing.T) {
	t.Parallel()
	const maxRate = 20
	tokenFile, authorizations := filepath.Join(t.TempDir(), "tokens"), map[string]string{}
	for name, rate := range map[string]int{"limited": maxRate, "unlimited": 0} {
		token, err := security.CreateToken(tokenFile, security.Token{Name: name, Role: security.RoleAdmin, MaxRate: rate})
		require.NoError(t, err)
		authorizations[name] = "Bearer " + token
	}
	authenticator, err := security.Options{}.LoadAuthenticator(tokenFile)
	require.NoError(t, err)
	f := startGateway(t, startCluster(t, 1), func(config *Config) { config.Authenticator = authenticator })
	anonymous := f.ctx
	f.ctx = metadata.AppendToOutgoingContext(anonymous, admission.AuthorizationKey, authorizations["unlimited"])
	f.createCatalog(10_000, 1_000_000)

	limited, startedAt := *f, time.Now()
	limited.ctx = metadata.AppendToOutgoingContext(anonymous, admission.AuthorizationKey, authorizations["limited"])
	results := limited.streamOrders(newOrders("stream", 100))
	results = append(results, callOK(&limited, f.BatchPlaceOrders, &jorvikv1.BatchPlaceOrdersRequest{Orders: newOrders("batch", 100)}).Results...)
	acceptedCount := 0
	for _, result := range results {
		if result.ErrorCode == 0 {
			acceptedCount++
		} else {
			require.EqualValues(t, codes.ResourceExhausted, result.ErrorCode)
			require.Contains(t, result.ErrorMessage, `token "limited" is above its maximum of 20`)
		}
	}
	waitUntil(t, func() bool {
		for range 2 * maxRate {
			if f.sendHTTP("POST", "/v1/orders", orderJSON, "Authorization", authorizations["limited"]).statusCode == http.StatusTooManyRequests {
				return true
			}
			acceptedCount++
		}
		return false
	})
	require.GreaterOrEqual(t, acceptedCount, maxRate)
	require.LessOrEqual(t, float64(acceptedCount), maxRate*(1+time.Since(startedAt).Seconds()))
	require.Equal(t, 100, countCommitted(f.placeOrders(newOrders("other", 100))))

	f.sendHTTP("GET", "/v1/items/absent", "", "Authorization", authorizations["limited"])
	metrics := f.sendHTTP("GET", "/metrics", "", "Authorization", authorizations["unlimited"]).body
	for _, labels := range []string{
		`code="OK",method="BatchPlaceOrders"`, `code="ResourceExhausted",method="PlaceOrder"`, `code="NotFound",method="GetItem"`,
	} {
		require.Contains(t, metrics, `jorvik_gateway_calls_total{`+labels+`,token="limited"}`)
	}
}
