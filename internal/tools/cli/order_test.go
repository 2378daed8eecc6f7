package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

func TestOrderLifecycle(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const place = "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300 --coupon-code @WELCOME"
	committed := s.run(0, place).stdout
	assert.Regexp(t, `outcome +committed`, committed)
	assert.Equal(t, committed, s.run(0, place).stdout)
	assert.Equal(t, committed, s.run(0, "order resolve --order-id @1").stdout)
	assert.Contains(t, s.run(1, strings.Replace(place, "300", "301", 1)).stderr, "AlreadyExists")
	assert.Equal(t, "999998", s.getField("item get --item-id @lamp", "stock"))
	assert.Equal(t, "999700", s.getField("account get --shopper-id @alice", "balance"))
	assert.Equal(t, s.expand("@1"), s.getField("coupon get --coupon-code @WELCOME", "redeemed_by_order_id"))
	assert.Regexp(t, `state +held`, s.run(0, "order get --order-id @1").stdout)

	rejected := s.run(1, "order place --order-id @2 --shopper-id @alice --item @rug --amount 1").stdout
	assert.Regexp(t, `reason +sold_out`, rejected)
	assert.Regexp(t, `state +cancelled`, s.run(0, "order cancel --order-id @1").stdout)
	assert.Equal(t, "1", s.getField("item get --item-id @rug", "stock"))
	assert.Equal(t, rejected, s.run(1, "order get --order-id @2").stdout)
	s.run(1, "order capture --order-id @1")

	assert.Contains(t, s.run(1, "order get --order-id @3").stderr, "has no outcome")
	assert.Regexp(t, `outcome +aborted`, s.run(1, "order resolve --order-id @3").stdout)
	assert.Regexp(t, `outcome +aborted`, s.run(1, "order place --order-id @3 --shopper-id @alice --item @lamp --amount 1").stdout)

	const limited = "order place --shopper-id @alice --item @lamp --amount 1 --sale-id @sale --per-shopper-limit @lamp=1 --order-id "
	s.run(0, limited+"@4")
	assert.Regexp(t, `reason +limit_exceeded`, s.run(1, limited+"@5").stdout)
	assert.Regexp(t, `state +captured`, s.run(0, "order capture --order-id @4").stdout)
	s.run(1, "order cancel --order-id @4")

	type orderList struct {
		Orders []struct {
			OrderID string `json:"order_id"`
		}
	}
	assert.Len(t, decodeJSON[orderList](t, s.run(0, "order list --shopper-id @alice --json")).Orders, 2)
	assert.Contains(t, s.run(0, "order list --shopper-id @alice --limit 1").stderr, "more than 1 orders match")
	newest := decodeJSON[orderList](t, s.run(0, "order list --shopper-id @alice --newest-first --json")).Orders
	assert.Regexp(t, "4$", newest[0].OrderID)
	captured := decodeJSON[orderList](t, s.run(0, "order list --item-id @lamp --state captured --json")).Orders
	require.Len(t, captured, 1)
	assert.Equal(t, s.expand("@4"), captured[0].OrderID)
}

func TestRefundShowsInTheOrderAndPassesTheAudit(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300")
	s.run(0, "order capture --order-id @1")
	for range 2 {
		assert.Regexp(t, `refunded_amount +100\nreturned_items +\S*rug=1\n`, s.run(0, "order refund --request-id @1 --order-id @1 --amount 100 --item @rug").stdout)
	}
	assert.Contains(t, s.run(1, "order refund --request-id @2 --order-id @1 --item @lamp=3").stderr, "would have exceeded")
	assert.Regexp(t, `,refunded_amount,returned_quantity,.*\n.*lamp.*,100,0,,,0,0\n.*rug.*,0,1,,,0,0\n$`, s.run(0, "export orders --shopper-id @alice").stdout)
	s.run(0, "audit")
}

func TestReleaseAndExtensionShowInTheOrderAndPassTheAudit(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300 --hold-timeout 1h --sale-id @sale")
	expiresAt := time.Now().Add(2 * time.Hour).UTC().Format("2006-01-02T15:04:05.000Z")
	for range 2 {
		assert.Contains(t, s.run(0, "order extend-hold --order-id @1 --expires-at", expiresAt).stdout, expiresAt)
		released := s.run(0, "order release --request-id @1 --order-id @1 --amount 100 --item @rug").stdout
		assert.Regexp(t, `released_amount +100\nreleased_items +\S*rug=1\n`, released)
	}
	s.run(2, "order extend-hold --order-id @1")
	assert.Regexp(t, `,released_amount,released_quantity\n.*lamp.*,100,0\n.*rug.*,0,1\n$`, s.run(0, "export orders --shopper-id @alice").stdout)
	s.run(0, "audit")
	s.run(0, "order capture --order-id @1")
	assert.Contains(t, s.run(1, "order extend-hold --order-id @1 --expires-at", expiresAt).stderr, "ORDER_STATE_CAPTURED")
	s.run(0, "order refund --request-id @1 --order-id @1 --amount 200 --item @lamp")
	s.run(0, "audit")
	s.run(0, "audit --listings")
	assert.Regexp(t, `lamp +0/0 +2/0 +0/0 +0/0 +0/0 +1/0\n.*\n\(total\) +0/0 +2/200 +0/0 +0/0 +1/100 +1/200\n`, s.run(0, "sale summary --sale-id @sale").stdout)
}

func TestLineAmountsAndMetadataShowInTheOrderAndItsExport(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const place = "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300 --line-amount @lamp=300"
	assert.Contains(t, s.run(1, place).stderr, "set it in all lines or in none")
	assert.Contains(t, s.run(2, place+" --metadata channel").stderr, "expected KEY=VALUE")
	s.run(0, place+" --line-amount @rug=0 --metadata url=a?b=<c>&d")
	assert.Regexp(t, `line_amounts +\S*lamp=300 \S*rug=0\nmetadata +\{"url":"a\?b=<c>&d"}\n`, s.run(0, "order get --order-id @1").stdout)
	exported := s.run(0, "export orders --shopper-id @alice").stdout
	assert.Regexp(t, `line_amount,metadata.*\n.*lamp.*,300,"\{""url"":""a\?b=<c>&d""}".*\n.*rug.*,0,"\{""url`, exported)
}

func TestAdjustIsAppliedOncePerRequestID(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	for range 2 {
		s.run(0, "item adjust --request-id @1 --item-id @rug --delta 4")
		s.run(0, "account adjust --request-id @2 --shopper-id @bob --delta -3")
		s.run(1, "account adjust --request-id @3 --shopper-id @bob --delta -8")
	}
	assert.Equal(t, "5", s.getField("item get --item-id @rug", "stock"))
	assert.Equal(t, "7", s.getField("account get --shopper-id @bob", "balance"))
	assert.Contains(t, s.run(1, "item get --item-id @missing").stderr, "does not exist")
}

func TestSetAvailabilityRejectsOrdersUntilItIsRemoved(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const place = "order place --shopper-id @alice --item @lamp --amount 1 --json --order-id "
	assert.Contains(t, s.run(2, "item set-availability --request-id @1 --item-id @lamp --opens-at 2130-11-11").stderr, "--opens-at")
	s.run(0, "item set-availability --request-id @1 --item-id @lamp --item-id @rug --opens-at 2130-11-11T01:00:00+01:00")
	assert.Regexp(t, `opens_at +2130-11-11T00:00:00.000Z`, s.run(0, "item get --item-id @rug").stdout)
	assert.Contains(t, s.run(1, place+"@early").stdout, "NOT_ON_SALE")
	assert.Contains(t, s.run(1, "item set-availability --request-id @2 --item-id @lamp").stderr, "sets none")
	s.run(0, "item pause --request-id @2 --item-id @lamp")
	s.run(0, "item resume --request-id @3 --item-id @lamp")
	assert.Contains(t, s.run(1, place+"@resumed").stdout, "NOT_ON_SALE")
	s.run(0, "item pause --request-id @4 --item-id @lamp")
	s.run(0, "item set-availability --request-id @5 --item-id @lamp --clear-opens-at")
	assert.Contains(t, s.run(1, place+"@paused").stdout, "NOT_ON_SALE")
	s.run(0, "item set-availability --request-id @6 --item-id @lamp --paused=false")
	s.run(0, place+"@later")
}

func TestBatchCommandsReportEachOrder(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp --amount 1")
	s.run(0, "order place --order-id @2 --shopper-id @alice --item @lamp --amount 1")
	assert.Regexp(t, `1" +captured\n$`, s.run(0, "order batch-capture @1").stdout)
	assert.Regexp(t, `1" +FailedPrecondition.*\n.*2" +cancelled\n.*3" +aborted\n$`, s.run(1, "order batch-cancel @1 @2 @3").stdout)
}

func TestStatusListsTheProcessesOfTheCluster(t *testing.T) {
	s := newShell(t)
	type clusterStatus struct {
		MetaLeader string `json:"meta_leader"`
		LockCount  *int   `json:"lock_count"`
		Nodes      []struct{ Address string }
		Shards     []struct {
			ID     int
			Table  string
			Voters []string
		}
	}
	var expectedAddresses, actualAddresses []string
	for _, server := range sharedCluster.Servers() {
		expectedAddresses = append(expectedAddresses, server.Address)
	}
	actual := decodeJSON[clusterStatus](t, s.run(0, "status --item lamp --json"))
	for _, node := range actual.Nodes {
		actualAddresses = append(actualAddresses, node.Address)
	}
	assert.ElementsMatch(t, expectedAddresses, actualAddresses)
	assert.Contains(t, expectedAddresses, actual.MetaLeader)
	assert.NotNil(t, actual.LockCount)
	require.Len(t, actual.Shards, 1)
	assert.Equal(t, "stock", actual.Shards[0].Table)
	assert.ElementsMatch(t, expectedAddresses, actual.Shards[0].Voters)
	assert.Contains(t, s.run(0, "status").stdout, expectedAddresses[0])
}

func TestExitStatusSeparatesUnknownFromFailure(t *testing.T) {
	listener := freeporttest.Listen(t)
	// The gateway receives every request and loses its result.
	gateway := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		_ = stream.RecvMsg(&grpc_health_v1.HealthListRequest{})
		return status.Error(codes.Unavailable, "injected")
	}))
	grpc_health_v1.RegisterHealthServer(gateway, health.NewServer())
	go func() { _ = gateway.Serve(listener) }()
	defer gateway.Stop()

	s := shell{t: t, address: listener.Addr().String()}
	const place = "order place --order-id 1 --shopper-id alice --item lamp --amount 1 --timeout 1s"
	assert.Contains(t, s.run(3, place).stderr, "It may have committed")
	s.run(3, "item adjust --request-id 1 --item-id lamp --delta 1 --timeout 1s")
	s.run(1, "item get --item-id lamp --timeout 1s")
	gateway.Stop()
	assert.Contains(t, s.run(1, place).stderr, "nothing was sent")
}

func TestIntegerFlagsWithLeadingZerosAreDecimal(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "account adjust --request-id @deposit --shopper-id @bob --delta 0100")
	s.run(0, "order place --order-id @1 --shopper-id @bob --item @lamp --amount 050")
	assert.Equal(t, "60", s.getField("account get --shopper-id @bob", "balance"))
}

func TestEmptyFiltersAndNumbersAreUsageErrors(t *testing.T) {
	s := newShell(t)
	for _, command := range []string{"order list", "export orders"} {
		for _, flag := range []string{"--shopper-id", "--item-id", "--sale-id", "--state"} {
			result := s.run(2, command, flag, "")
			assert.Contains(t, result.stderr, flag)
			assert.Empty(t, result.stdout)
		}
	}
	assert.Contains(t, s.run(2, "status --item", "").stderr, "the filter is empty")
	for command, flag := range map[string]string{
		"order place --order-id @1 --shopper-id @alice --item @lamp": "amount",
		"item adjust --request-id @1 --item-id @lamp":                "delta",
		"account adjust --request-id @1 --shopper-id @alice":         "delta",
	} {
		assert.Contains(t, s.run(2, command).stderr, flag)
		assert.Contains(t, s.run(2, command, "--"+flag, "").stderr, flag)
	}
}

func TestRepeatedPlacementOfCancelledOrderFails(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const place = "order place --order-id @1 --shopper-id @alice --item @rug --amount 1"
	assert.Regexp(t, `state +held`, s.run(0, place).stdout)
	s.run(0, "order cancel --order-id @1")
	s.run(0, "order place --order-id @2 --shopper-id @bob --item @rug --amount 1")
	for _, command := range []string{place, "order resolve --order-id @1"} {
		result := s.run(1, command)
		assert.Regexp(t, `(?s)outcome +committed.*state +cancelled`, result.stdout)
		assert.Contains(t, result.stderr, "is now cancelled")
		assert.Equal(t, "ORDER_STATE_CANCELLED", decodeJSON[struct{ State string }](t, s.run(1, command+" --json")).State)
	}
	s.run(0, "order get --order-id @1")
	s.run(0, "order capture --order-id @2")
	assert.Regexp(t, `state +captured`, s.run(0, "order resolve --order-id @2").stdout)
}
