package format

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

const (
	// firstRelease has no hold timeouts, refunds or availability, and exports no placed_at.
	firstRelease     = "71cff9e"
	backupsDirectory = "testdata/backups"
)

// testdata/backups/write.sh has the calls that each release received.
func TestBackupOfEachReleaseRestoresWhole(t *testing.T) {
	binary := buildBinary(t)
	for _, release := range []string{firstRelease, "838b2c3", "09c3f79", "c7968569"} {
		t.Run(release, func(t *testing.T) {
			path := filepath.Join(backupsDirectory, release)
			restoreBackup(t, binary, path+".backup").checkRestoredCluster(release, readExport(t, path+".json"))
		})
	}
}

func TestContinuousBackupOfEachReleaseRestoresWhole(t *testing.T) {
	binary := buildBinary(t)
	for name, flags := range map[string][]string{
		"c7968569": nil, "c7968569-encrypted": {"--identity", filepath.Join(backupsDirectory, "test-identities.txt")},
	} {
		path, err := filepath.Abs(filepath.Join(backupsDirectory, name))
		require.NoError(t, err)
		arguments := append([]string{objectstore.Location{Path: path + ".continuous"}.String()}, flags...)
		times, err := os.ReadFile(path + ".times")
		require.NoError(t, err)
		for line := range strings.Lines(string(times)) {
			until, exportName, _ := strings.Cut(strings.TrimSpace(line), " ")
			t.Run("windows of "+exportName, func(t *testing.T) {
				c := restoreBackup(t, binary, slices.Concat(arguments, []string{"--until", until})...)
				expected := readExport(t, filepath.Join(backupsDirectory, exportName))
				if exportName == name+".json" {
					c.checkRestoredCluster(name, expected)
					return
				}
				c.checkTables(expected)
				c.checkAudit()
			})
		}
		t.Run("last base of "+name, func(t *testing.T) {
			restoreBackup(t, binary, arguments...).checkRestoredCluster(name, readExport(t, path+".json"))
		})
	}
}

// restoreBackup runs jorvik restore with arguments on a new cluster.
func restoreBackup(t *testing.T, binary string, arguments ...string) *processCluster {
	c := startProcessCluster(t, localcluster.Config{Directory: t.TempDir(), Binary: binary, NodeCount: 1, IsForRestore: true})
	arguments = slices.Concat([]string{"restore", "--address", c.GatewayAddresses()[0]}, arguments)
	output, err := exec.CommandContext(t.Context(), binary, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return c
}

func (c *processCluster) checkRestoredCluster(release string, expected *tables) {
	c.checkTables(expected)
	c.checkAudit()
	c.checkRestoredOutcomes(expected)
	c.checkRestoredAdjustments(expected)
	if release != firstRelease {
		c.checkRestoredRefundAndAvailability(expected)
	}
	c.checkTables(expected) // The repeated calls have changed nothing.
	c.checkPurchaseCounter("alice", "midnight", "lamp", 2)
}

// readExport reads the JSON Lines of all tables. The first field of a row identifies its table.
func readExport(t *testing.T, path string) *tables {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	exported := newTables()
	for line := range strings.Lines(string(content)) {
		switch firstField, _, _ := strings.Cut(line, ":"); firstField {
		case `{"order_id"`:
			order := parseMessage(t, line, new(jorvikv1.Order))
			if order.PlacedAt == nil {
				order.PlacedAt = timestamppb.New(getTime(order.CommitTs))
			}
			exported.orders[order.OrderId] = order
		case `{"item_id"`:
			item := parseMessage(t, line, new(jorvikv1.Item))
			exported.items[item.ItemId] = item
		case `{"shopper_id"`:
			account := parseMessage(t, line, new(jorvikv1.Account))
			exported.accounts[account.ShopperId] = account
		case `{"commit_ts"`:
			entry := parseMessage(t, line, new(jorvikv1.LedgerEntry))
			exported.ledger[getLedgerEntryID(entry)] = entry
		default:
			coupon := parseMessage(t, line, new(jorvikv1.Coupon))
			exported.coupons[coupon.CouponCode] = coupon
		}
	}
	return exported
}

func parseMessage[Message proto.Message](t *testing.T, text string, message Message) Message {
	require.NoError(t, protojson.Unmarshal([]byte(text), message))
	return message
}

func (c *processCluster) checkRestoredOutcomes(expected *tables) {
	checkOutcome := func(request *jorvikv1.PlaceOrderRequest, outcome *jorvikv1.Outcome) {
		// Unlike a placement, a lookup cannot produce the outcome anew.
		actual, err := c.store.GetOutcome(c.t.Context(), request.OrderId)
		require.NoError(c.t, err, request.OrderId)
		requireEqualMessages(c.t, outcome, actual)
		requireEqualMessages(c.t, outcome, c.store.PlaceOrder(c.t.Context(), request).Outcome)
		if client.GetOutcomeStatus(outcome) != client.StatusAborted { // An abort is recorded without contents.
			request.Amount, request.IsFree = request.Amount+1, false
			if request.Lines[0].Amount != nil {
				request = proto.CloneOf(request)
				*request.Lines[0].Amount++
			}
			c.requireCode(codes.AlreadyExists, c.store.PlaceOrder(c.t.Context(), request).Err)
		}
	}
	for _, order := range expected.orders {
		checkOutcome(&jorvikv1.PlaceOrderRequest{
			OrderId: order.OrderId, ShopperId: order.ShopperId, Lines: order.Lines, CouponCode: order.CouponCode,
			Amount: order.Amount, SaleId: order.SaleId, HoldTimeoutMs: order.ComputeHoldTimeoutMs(),
			Metadata: order.Metadata, IsFree: order.Amount == 0,
		}, &jorvikv1.Outcome{Status: jorvikv1.OutcomeStatus_OUTCOME_STATUS_COMMITTED, CommitTs: order.CommitTs})
	}
	for orderID, outcome := range map[string]string{
		"sold-out": `{"status": "OUTCOME_STATUS_REJECTED", "reject_reason": "REJECT_REASON_SOLD_OUT", "item_id": "rug"}`,
		"aborted":  `{"status": "OUTCOME_STATUS_ABORTED"}`,
	} {
		checkOutcome(&jorvikv1.PlaceOrderRequest{
			OrderId: orderID, ShopperId: "bob", Amount: 800, Lines: []*jorvikv1.OrderLine{{ItemId: "rug", Quantity: 1}},
		}, parseMessage(c.t, outcome, new(jorvikv1.Outcome)))
	}
}

func (c *processCluster) requireCode(expected codes.Code, err error) {
	c.t.Helper()
	require.Equal(c.t, expected, status.Code(err), err)
}

// checkRequestID requires that a changed request is refused, and that the original returns the source's commit,
// which followed the cancellation within a second. send adds offset to one field of the original request.
func (c *processCluster) checkRequestID(expected *tables, send func(offset int64) (commitTS uint64, err error)) {
	c.t.Helper()
	_, err := send(1)
	c.requireCode(codes.AlreadyExists, err)
	commitTS, err := send(0)
	require.NoError(c.t, err)
	cancellationTime := getTime(expected.orders["cancelled"].StateCommitTs)
	require.WithinRange(c.t, getTime(commitTS), cancellationTime, cancellationTime.Add(time.Second))
}

func (c *processCluster) checkRestoredAdjustments(expected *tables) {
	c.checkRequestID(expected, func(offset int64) (uint64, error) {
		request := &jorvikv1.AdjustStockRequest{RequestId: "restock", ItemId: "lamp", Delta: 7 + offset}
		return c.store.AdjustStock(c.t.Context(), request)
	})
	c.checkRequestID(expected, func(offset int64) (uint64, error) {
		request := &jorvikv1.AdjustBalanceRequest{RequestId: "top-up", ShopperId: "alice", Delta: 9 + offset}
		return c.store.AdjustBalance(c.t.Context(), request)
	})
}

func (c *processCluster) checkRestoredRefundAndAvailability(expected *tables) {
	c.checkRequestID(expected, func(offset int64) (uint64, error) {
		response, err := c.store.RefundOrder(c.t.Context(), &jorvikv1.RefundOrderRequest{
			RequestId: "refund", OrderId: "captured", Amount: 50 + offset,
			ReturnedLines: []*jorvikv1.ReturnedLine{{ItemId: "lamp", Quantity: 1}},
		})
		return response.GetCommitTs(), err
	})
	c.checkRequestID(expected, func(offset int64) (uint64, error) {
		const format = `{"request_id": "pause", "item_ids": ["rug"], "paused": true, "opens_at": "%d-11-11T00:00:00Z"}`
		request := parseMessage(c.t, fmt.Sprintf(format, 2030+offset), new(jorvikv1.SetAvailabilityRequest))
		return c.store.SetAvailability(c.t.Context(), request)
	})
}
