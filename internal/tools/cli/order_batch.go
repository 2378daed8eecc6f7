package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

type batchMethod func(*client.Client, context.Context, []string) ([]*jorvikv1.BatchResult, error)

func newOrderBatchCommand(verb string, send batchMethod) *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "batch-" + verb + " ORDER_ID...",
		Short:   fmt.Sprintf("Run `order %s` for up to 10,000 orders, each in its own transaction", verb),
		Example: fmt.Sprintf("  jorvik order batch-%[1]s order-1 order-2\n  xargs -n 10000 jorvik order batch-%[1]s -- < order-ids.txt", verb),
		Args:    cobra.MinimumNArgs(1),
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		results, err := send(store, cmd.Context(), cmd.Flags().Args())
		if err != nil {
			return err
		}
		lines, failedCount, unknownCount := make([]string, len(results)), 0, 0
		for index, result := range results {
			text := formatOrderState(result.State)
			switch code := codes.Code(result.ErrorCode); {
			case code == codes.Unavailable:
				text, unknownCount = "unknown: "+result.ErrorMessage, unknownCount+1
			case code != codes.OK:
				text, failedCount = code.String()+": "+result.ErrorMessage, failedCount+1
			case result.State == jorvikv1.OrderState_ORDER_STATE_UNSPECIFIED:
				text = client.GetOutcomeStatus(result.Outcome).String()
			}
			lines[index] = fmt.Sprintf("%q\t%s", cmd.Flags().Arg(index), text)
		}
		switch err := flags.writeEffect(cmd, &jorvikv1.BatchCaptureOrdersResponse{Results: results}, strings.Join(lines, "\n")); {
		case err != nil || failedCount+unknownCount == 0:
			return err
		case unknownCount > 0:
			return fmt.Errorf("%w for %d of %d orders, and %d failed", client.ErrUnknown, unknownCount, len(results), failedCount)
		}
		return fmt.Errorf("%d of %d orders failed", failedCount, len(results))
	})
}
