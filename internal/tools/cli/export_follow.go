package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/orders/query"
)

// cursorReportInterval spaces the cursors that --follow prints.
const cursorReportInterval = time.Second

// followOrders writes changed orders until the command is interrupted. A cursor is printed only after its orders.
func followOrders(cmd *cobra.Command, store *client.Client, table exportTable[*jorvikv1.Order], filter client.OrderFilter, flags *clientFlags) error {
	filters := &jorvikv1.ListOrdersRequest{ShopperId: filter.ShopperID, ItemId: filter.ItemID, SaleId: filter.SaleID, State: filter.State}
	// The feed has no filters, so no gateway checks them.
	if err := query.ValidateOrderFilters(filters); err != nil {
		return err
	}
	if !flags.outputJSON {
		if err := csv.NewWriter(cmd.OutOrStdout()).WriteAll([][]string{table.header}); err != nil {
			return err
		}
	}
	cursor, reportedAt := filter.ChangedAfterTS, time.Now()
	reportCursor := func() {
		reportedAt = time.Now()
		fmt.Fprintf(cmd.ErrOrStderr(), "resolved_ts %d\n", cursor)
	}
	defer reportCursor()
	// The client waits as long as a gateway is reachable. A feed with available shards responds several times a second.
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	timer := time.AfterFunc(flags.timeout, func() {
		cancel(fmt.Errorf("the feed has not responded within --timeout %v; the gateways or an order shard are unavailable", flags.timeout))
	})
	defer timer.Stop()
	for response, err := range store.WatchOrders(ctx, &jorvikv1.WatchOrdersRequest{AfterTs: cursor, ClusterId: filter.ClusterID}) {
		timer.Stop()
		if err != nil {
			if cmd.Context().Err() != nil {
				break
			}
			return cmp.Or(context.Cause(ctx), err)
		}
		orders := slices.DeleteFunc(response.Orders, func(changed *jorvikv1.Order) bool { return !query.MatchesFilters(changed, filters) })
		encoded, err := table.encodeMessages(orders, flags.outputJSON)
		if err != nil {
			return err
		}
		if _, err := cmd.OutOrStdout().Write(encoded); err != nil {
			return err
		}
		if cursor = response.ResolvedTs; time.Since(reportedAt) >= cursorReportInterval {
			reportCursor()
		}
		timer.Reset(flags.timeout)
	}
	return nil
}
