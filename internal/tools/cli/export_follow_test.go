package cli_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func TestExportResumesFromItsCursor(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp --amount 1")
	s.run(0, "order place --order-id @2 --shopper-id @alice --item @lamp --amount 1")
	cursor := regexp.MustCompile(`snapshot (\d+)`).FindStringSubmatch(s.run(0, "export orders --shopper-id @alice").stderr)[1]
	s.run(0, "order cancel --order-id @1")
	require.Regexp(t, s.expand(`^order_id,.*\n@1,@alice,,cancelled,.*\n$`), s.run(0, "export orders --item-id @lamp --changed-after-ts", cursor).stdout)
	s.run(2, "export orders --follow --output orders.csv")

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	output, stdout := io.Pipe()
	var stderr bytes.Buffer
	exitStatus := make(chan int, 1)
	go func() {
		args := strings.Fields(s.expand("export orders --follow --shopper-id @alice --state captured --changed-after-ts " + cursor + " --address " + s.address))
		exitStatus <- cli.Run(ctx, args, strings.NewReader(""), stdout, &stderr)
		_ = stdout.Close()
	}()
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	s.run(0, "order capture --order-id @2")
	require.True(t, lines.Scan())
	require.Regexp(t, s.expand(`^@2,@alice,,captured,`), lines.Text())
	interrupt()
	require.False(t, lines.Scan())
	require.Equal(t, 0, <-exitStatus, stderr.String())
	require.Regexp(t, `resolved_ts \d+\n$`, stderr.String())
}

func TestExportRefusesAnInvalidFilterAlsoWithFollow(t *testing.T) {
	s := newShell(t)
	for flag, field := range map[string]string{"--shopper-id": "shopper_id", "--item-id": "item_id", "--sale-id": "sale_id"} {
		for _, command := range []string{"export orders", "export orders --follow"} {
			require.Contains(t, s.run(1, command, flag, strings.Repeat("x", 200)).stderr, field)
		}
	}
}

func TestExportToADashWritesStandardOutput(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	t.Chdir(t.TempDir())
	require.Contains(t, s.run(0, "export items --output -").stdout, s.expand("@lamp,"))
	require.NoFileExists(t, "-")
}

func TestPlacedOrderShowsWhenItExpires(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const place = "order place --order-id @1 --shopper-id @alice --item @lamp --amount 1 --hold-timeout"
	for _, invalid := range []string{"-1s", "500us", "1200h"} {
		s.run(2, place+"="+invalid)
	}
	s.run(0, place, "1h")
	require.Regexp(t, `(?s)placed_at +\S+Z\n.*expires_at +\S+Z\n`, s.run(0, "order get --order-id @1").stdout)
	require.Regexp(t, `,expires_at.*\n.*Z,\S+Z`, s.run(0, "export orders --shopper-id @alice").stdout)
}
