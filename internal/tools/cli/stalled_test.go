package cli_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/tools/cli"
)

func TestFollowEndsAtItsTimeoutWhileTheFeedWaitsForAShard(t *testing.T) {
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		<-stream.Context().Done()
		return nil
	}))
	healthpb.RegisterHealthServer(server, health.NewServer())
	listener := freeporttest.Listen(t)
	go func() { _ = server.Serve(listener) }() // A failure fails the command.
	defer server.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var output strings.Builder
	args := []string{"export", "orders", "--follow", "--timeout", "3s", "--address", listener.Addr().String()}
	require.Equal(t, 1, cli.Run(ctx, args, nil, &output, &output), output.String())
	require.Contains(t, output.String(), "the feed has not responded within --timeout 3s")
}

func TestWriteIntoAClosedPipeExitsAsUnknown(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	binary, err := buildBinary()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	// A child that another test is starting has the reader until its exec.
	require.Eventually(t, func() bool { _, err := writer.Write([]byte{0}); return err != nil }, time.Minute, time.Millisecond)
	cmd := exec.CommandContext(t.Context(), binary, strings.Fields(s.expand("order place --order-id @1 --shopper-id @alice --item @lamp --amount 1 --address "+s.address))...)
	cmd.Stdout = writer
	require.EqualError(t, cmd.Run(), "exit status 3")
}
