package format

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/cluster/bootstrap"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

const (
	dataDirectory = "data"
	outcomesFile  = "outcomes.json"

	// couponCount makes the coupon table outgrow splitSizeBytes.
	couponCount    = 2000
	splitSizeBytes = 16 << 10

	// backgroundWorkTime is enough for a few messages, and too short for a checkpoint.
	backgroundWorkTime = 20 * time.Millisecond
)

// outcomesByID holds the answers that the writer of a directory received.
type outcomesByID map[string]*jorvikv1.Outcome

// writeFixture writes dataDirectory, with classic locks, and outcomesFile in directory.
func writeFixture(t *testing.T, directory string) {
	c := startCluster(t, filepath.Join(directory, dataDirectory), meta.Config{
		SplitSizeBytes: splitSizeBytes, GCInterval: 4 * time.Second, Retention: 4 * time.Second,
	})
	c.isGatewayClassic = true
	c.restartGateway()
	c.loadCatalog()
	c.RunFor(10 * time.Second)
	require.Greater(t, len(c.waitForRoutes()), len(schema.Tables), "no shard has split")

	outcomes := outcomesByID{}
	c.runSale(checkpointedSale, outcomes)
	c.RunFor(3 * idleCheckpointDelay)
	c.runSale(loggedSale, outcomes)
	require.Equal(t, currentLockCount, c.countLocks())
	c.server.Kill()
	writeOutcomes(t, directory, outcomes)
}

func writeOutcomes(t *testing.T, directory string, outcomes outcomesByID) {
	encoded, err := json.MarshalIndent(outcomes, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, outcomesFile), append(encoded, '\n'), 0o644))
}

func (c *cluster) loadCatalog() {
	var tables []meta.TableSpec
	for _, table := range schema.Tables {
		tables = append(tables, meta.TableSpec{Table: table.ID, ShardsPerNode: 1})
	}
	callOK(c, func(tables []meta.TableSpec, done func(bootstrap.Result, error)) {
		(&bootstrap.Initializer{Client: c.metaClient, Tables: tables}).Run(done)
	}, tables)
	callOK(c, c.service.CreateItems, &jorvikv1.CreateItemsRequest{Items: []*jorvikv1.Item{{ItemId: itemID, Stock: initialStock}}})
	callOK(c, c.service.CreateAccounts, &jorvikv1.CreateAccountsRequest{Accounts: []*jorvikv1.Account{{ShopperId: shopperID, Balance: initialBalance}}})
	coupons := &jorvikv1.CreateCouponsRequest{}
	for index := range couponCount {
		coupons.CouponCodes = append(coupons.CouponCodes, fmt.Sprint("coupon-", index))
	}
	callOK(c, c.service.CreateCoupons, coupons)
}

// runSale writes one of each kind of record, and leaves two orders locked.
func (c *cluster) runSale(s sale, outcomes outcomesByID) {
	// Right after "sold out" a gateway would lock only the stock, so that order goes first.
	for _, role := range []orderRole{roleSoldOut, roleHeld, roleCaptured, roleCancelled} {
		request := s.newOrder(role)
		outcomes[request.OrderId] = callOK(c, c.service.PlaceOrder, request).Outcome
	}
	callOK(c, c.service.CaptureOrder, &jorvikv1.CaptureOrderRequest{OrderId: s.getOrderID(roleCaptured)})
	callOK(c, c.service.CancelOrder, &jorvikv1.CancelOrderRequest{OrderId: s.getOrderID(roleCancelled)})
	abortedID := s.getOrderID(roleAborted)
	outcomes[abortedID] = callOK(c, c.service.ResolveOrder, &jorvikv1.ResolveOrderRequest{OrderId: abortedID}).Outcome
	c.sendAdjustments(s)
	c.RunFor(backgroundWorkTime)

	c.abandonBeforeCommit(s.newOrder(roleUndecided))
	outcomes[s.getOrderID(roleHalfCommitted)] = c.abandonAfterAnswer(s.newOrder(roleHalfCommitted))
}

// abandonBeforeCommit leaves every key of request locked, by dropping the replies to its prewrites.
func (c *cluster) abandonBeforeCommit(request *jorvikv1.PlaceOrderRequest) {
	c.Intercept(func(message simenv.Message) bool { return message.Channel != transport.ChannelShardReply })
	c.service.PlaceOrder(request, func(response *jorvikv1.PlaceOrderResponse, err error) {
		c.t.Errorf("order %q was answered (%v, %v) without a reply from any shard", request.OrderId, response, err)
	})
	c.RunFor(backgroundWorkTime)
	c.Intercept(nil)
	c.restartGateway()
}

// abandonAfterAnswer kills the gateway before it commits the secondaries, and a fast attempt's primary.
func (c *cluster) abandonAfterAnswer(request *jorvikv1.PlaceOrderRequest) *jorvikv1.Outcome {
	defer c.restartGateway()
	return callOK(c, func(request *jorvikv1.PlaceOrderRequest, done func(*jorvikv1.PlaceOrderResponse, error)) {
		c.service.PlaceOrder(request, func(response *jorvikv1.PlaceOrderResponse, err error) {
			c.gateway.Kill()
			done(response, err)
		})
	}, request).Outcome
}
