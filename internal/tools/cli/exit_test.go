package cli_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func TestWriteWhoseOutputFailsDoesNotExitAsFailed(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	reader, closedOutput := io.Pipe()
	require.NoError(t, reader.Close())
	for _, test := range []struct {
		commandLine    string
		expectedStatus int
	}{
		{"order place --order-id @1 --shopper-id @alice --item @lamp --amount 5", 3},
		{"order place --order-id @2 --shopper-id @alice --item @rug=2 --amount 5", 1},
		{"order resolve --order-id @1 --json", 3},
		{"order capture --order-id @1", 3},
		{"order refund --request-id @r --order-id @1 --amount 1", 3},
		{"order cancel --order-id @3", 3},
		{"order batch-cancel @4", 3},
		{"item adjust --request-id @a --item-id @lamp --delta 1", 3},
		{"item set-availability --request-id @b --item-id @rug --paused", 3},
		{"import coupons -", 3},
	} {
		var stderr strings.Builder
		args := append(strings.Fields(s.expand(test.commandLine)), "--address", s.address)
		exitStatus := cli.Run(t.Context(), args, strings.NewReader(s.expand("coupon_code\n@NEW\n")), closedOutput, &stderr)
		assert.Equal(t, test.expectedStatus, exitStatus, "jorvik %s\n%s", test.commandLine, &stderr)
	}
}

func TestJSONOutputHasNullFields(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	for _, commandLine := range []string{"item get --item-id @lamp --json", "export items --json"} {
		assert.Regexp(t, `"opens_at": *null`, s.run(0, commandLine).stdout, commandLine)
	}
}

func TestResolveWithoutAnAnswerExitsAsUnknown(t *testing.T) {
	shell{t: t, address: freeporttest.ReserveAddress(t)}.run(3, "order resolve --order-id 1 --timeout 100ms")
	address, _ := referencestore.New().Serve(t, referencestore.EditResponses(func(response proto.Message) error {
		if _, isResolution := response.(*jorvikv1.ResolveOrderResponse); isResolution {
			return status.Error(codes.PermissionDenied, "injected")
		}
		return nil
	})...)
	shell{t: t, address: address}.run(3, "order resolve --order-id 1")
}

func TestRepeatedFlagDropsNoValue(t *testing.T) {
	for _, commandLine := range []string{
		"export orders --state held --state captured",
		"order list --shopper-id alice --shopper-id bob",
		"item adjust --request-id r --delta 1 --item-id rug --item-id vase",
		"order cancel --order-id 1 --order-id 2",
		"order refund --request-id r --order-id 1 --item rug --item vase --amount 1 --amount 2",
	} {
		result := shell{t: t, address: freeporttest.ReserveAddress(t)}.run(2, commandLine+" --timeout 1s --timeout 10ms")
		fields := strings.Fields(commandLine)
		assert.Contains(t, result.stderr, fields[len(fields)-2]+`" flag: the flag takes one value`)
	}
}

func TestInvalidWaitOrSortFlagIsAUsageError(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"order list --newest-first":                "needs --shopper-id",
		"status --nodes 4":                         "need --wait-balanced",
		"status --wait-balanced --wait-timeout 0s": "must be positive",
	} {
		assert.Contains(t, shell{t: t, address: freeporttest.ReserveAddress(t)}.run(2, commandLine).stderr, expected)
	}
}
