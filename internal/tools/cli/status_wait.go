package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const balancePollInterval = time.Second

// balanceWait holds the flags of `status --wait-balanced`.
type balanceWait struct {
	isEnabled bool
	nodeCount uint
	timeout   time.Duration
}

func (w *balanceWait) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&w.isEnabled, "wait-balanced", false, "first wait until all nodes are healthy, and no shard has to split, move or change its leader")
	flags.UintVar(&w.nodeCount, "nodes", 0, "with --wait-balanced: also wait for `N` live, active nodes")
	flags.DurationVar(&w.timeout, "wait-timeout", time.Hour, "with --wait-balanced: exit with 1 after this long")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		switch {
		case !w.isEnabled && (flags.Changed("nodes") || flags.Changed("wait-timeout")):
			return newUsageError("--nodes and --wait-timeout need --wait-balanced")
		case w.timeout <= 0:
			return newUsageError("--wait-timeout is %v, and must be positive", w.timeout)
		}
		return nil
	}
}

// fetchStatus returns the status: at once, or with --wait-balanced the first balanced one. It writes each change
// of what it waits for to progress.
func (w *balanceWait) fetchStatus(
	ctx context.Context, store *client.Client, request *jorvikv1.GetStatusRequest, progress io.Writer,
) (*jorvikv1.GetStatusResponse, error) {
	if request.CheckBalance = w.isEnabled; !w.isEnabled {
		return store.GetStatus(ctx, request)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, w.timeout, fmt.Errorf("--wait-timeout %v has passed", w.timeout))
	defer cancel()
	lastWaits := "no status has arrived"
	for {
		response, err := store.GetStatus(ctx, request)
		waits := lastWaits
		switch code := status.Code(err); {
		case err == nil:
			if waits = w.describeWaits(response); waits == "" {
				return response, nil
			}
		case ctx.Err() != nil:
		case code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.ResourceExhausted:
			waits = status.Convert(err).Message()
		default:
			return nil, err
		}
		if waits != lastWaits {
			lastWaits = waits
			fmt.Fprintln(progress, "waiting:", waits)
		}
		select {
		case <-time.After(balancePollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("the cluster is not balanced (%s): %w", lastWaits, context.Cause(ctx))
		}
	}
}

// describeWaits returns an empty string if the wait is over.
func (w *balanceWait) describeWaits(response *jorvikv1.GetStatusResponse) string {
	var activeCount uint
	for _, node := range response.Nodes {
		if node.Live && node.State == "active" {
			activeCount++
		}
	}
	waits := response.BalanceWaits
	if !response.IsBalanced && len(waits) == 0 {
		waits = append(waits, "the gateway is from a release that does not report the balance")
	}
	if activeCount < w.nodeCount {
		waits = append(waits, fmt.Sprintf("live, active nodes: %d of %d", activeCount, w.nodeCount))
	}
	return strings.Join(waits, "; ")
}
