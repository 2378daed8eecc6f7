package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// catalogTable describes the items, accounts or coupons to their get and adjust commands.
type catalogTable struct {
	name, idFlag, exampleID string
}

func newItemCommand() *cobra.Command {
	table := catalogTable{name: "item", idFlag: "item-id", exampleID: "lamp"}
	var maxStalenessMs uint32
	get := table.newGetCommand(func(ctx context.Context, store *client.Client, id string) (*jorvikv1.ReadSnapshotResponse, error) {
		item, err := store.GetItem(ctx, &jorvikv1.GetItemRequest{ItemId: id, MaxStalenessMs: maxStalenessMs})
		return &jorvikv1.ReadSnapshotResponse{Items: []*jorvikv1.Item{item}}, err
	})
	get.Flags().Uint32Var(&maxStalenessMs, "max-staleness-ms", 0, "accept an answer that is up to `N` milliseconds old")
	return newGroupCommand("item", "Read an item, adjust its stock, or set when it is on sale",
		get, newItemWatchCommand(), table.newStockAdjustCommand(), newSetAvailabilityCommand(),
		newPauseCommand(), newResumeCommand())
}

func newAccountCommand() *cobra.Command {
	table := catalogTable{name: "account", idFlag: "shopper-id", exampleID: "alice"}
	return newGroupCommand("account", "Read an account, adjust its balance, or block its orders",
		table.newGetCommand(func(ctx context.Context, store *client.Client, id string) (*jorvikv1.ReadSnapshotResponse, error) {
			return store.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{ShopperIds: []string{id}})
		}),
		table.newBalanceAdjustCommand(), newBlockCommand(), newUnblockCommand())
}

func newCouponCommand() *cobra.Command {
	table := catalogTable{name: "coupon", idFlag: "coupon-code", exampleID: "WELCOME-1"}
	return newGroupCommand("coupon", "Read a coupon, or revoke many",
		newRevokeCommand(),
		table.newGetCommand(func(ctx context.Context, store *client.Client, code string) (*jorvikv1.ReadSnapshotResponse, error) {
			return store.ReadSnapshot(ctx, &jorvikv1.ReadSnapshotRequest{CouponCodes: []string{code}})
		}))
}

func (t catalogTable) newGetCommand(read func(ctx context.Context, store *client.Client, id string) (*jorvikv1.ReadSnapshotResponse, error)) *cobra.Command {
	var id string
	cmd := newClientCommand(&cobra.Command{
		Use:     fmt.Sprintf("get --%s ID", t.idFlag),
		Short:   "Show one " + t.name,
		Example: fmt.Sprintf("  jorvik %s get --%s %s", t.name, t.idFlag, t.exampleID),
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		snapshot, err := read(cmd.Context(), store, id)
		if err != nil {
			return err
		}
		row, text := formatCatalogRow(snapshot)
		if row == nil {
			return fmt.Errorf("%s %q does not exist", t.name, id)
		}
		return flags.writeResult(cmd, row, text)
	})
	cmd.Flags().StringVar(&id, t.idFlag, "", "`ID` of the "+t.name)
	requireFlags(cmd, t.idFlag)
	return cmd
}

// formatCatalogRow returns the only row of snapshot and its text, or nil if snapshot is empty.
func formatCatalogRow(snapshot *jorvikv1.ReadSnapshotResponse) (proto.Message, string) {
	switch {
	case len(snapshot.Items) > 0:
		item := snapshot.Items[0]
		return item, fmt.Sprintf("item_id\t%s\nstock\t%d\ntotal_supplied\t%d%s", item.ItemId, item.Stock, item.TotalSupplied,
			formatFieldIf(item.Shortfall != 0, "shortfall", item.Shortfall)+formatAvailability(item))
	case len(snapshot.Accounts) > 0:
		account := snapshot.Accounts[0]
		return account, fmt.Sprintf("shopper_id\t%s\nbalance\t%d\ntotal_funded\t%d", account.ShopperId, account.Balance, account.TotalFunded) +
			formatFieldIf(account.Blocked, "blocked", true)
	case len(snapshot.Coupons) > 0:
		coupon := snapshot.Coupons[0]
		return coupon, fmt.Sprintf("coupon_code\t%s\nredeemed_by_order_id\t%s", coupon.CouponCode, cmp.Or(coupon.RedeemedByOrderId, "-")) +
			formatFieldIf(coupon.Revoked, "revoked", true)
	}
	return nil, ""
}

func formatFieldIf(isShown bool, name string, value any) string {
	if !isShown {
		return ""
	}
	return fmt.Sprintf("\n%s\t%v", name, value)
}

// adjustmentFlags holds the flags that both adjust commands have.
type adjustmentFlags struct {
	requestID, targetID, reason string
	delta                       int64
}

func (t catalogTable) newStockAdjustCommand() *cobra.Command {
	var allowsShortfall bool
	cmd := t.newAdjustCommand("stock", func(ctx context.Context, store *client.Client, a adjustmentFlags) (uint64, error) {
		return store.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{
			RequestId: a.requestID, ItemId: a.targetID, Delta: a.delta, Reason: a.reason, AllowShortfall: allowsShortfall,
		})
	})
	cmd.Flags().BoolVar(&allowsShortfall, "allow-shortfall", false,
		"let a reduction exceed the stock; units that return or arrive cover the excess first")
	return cmd
}

func (t catalogTable) newBalanceAdjustCommand() *cobra.Command {
	return t.newAdjustCommand("balance", func(ctx context.Context, store *client.Client, a adjustmentFlags) (uint64, error) {
		return store.AdjustBalance(ctx, &jorvikv1.AdjustBalanceRequest{RequestId: a.requestID, ShopperId: a.targetID, Delta: a.delta, Reason: a.reason})
	})
}

func (t catalogTable) newAdjustCommand(
	counterName string,
	send func(context.Context, *client.Client, adjustmentFlags) (commitTS uint64, err error),
) *cobra.Command {
	var adjustment adjustmentFlags
	cmd := newClientCommand(&cobra.Command{
		Use:   fmt.Sprintf("adjust --request-id ID --%s ID --delta N", t.idFlag),
		Short: fmt.Sprintf("Add to or subtract from an %s's %s, once per request ID", t.name, counterName),
		Example: fmt.Sprintf("  jorvik %[1]s adjust --request-id %[1]s-adjustment-1 --%[2]s %[3]s --delta 500\n"+
			"  jorvik %[1]s adjust --request-id %[1]s-adjustment-2 --%[2]s %[3]s --delta -3", t.name, t.idFlag, t.exampleID),
		Args: cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) error {
		commitTS, err := send(cmd.Context(), store, adjustment)
		if err != nil {
			return fmt.Errorf("request %q: %w", adjustment.requestID, err)
		}
		return flags.writeEffect(cmd, &jorvikv1.AdjustStockResponse{CommitTs: commitTS}, formatCommittedRequest(adjustment.requestID, commitTS))
	})
	cmd.Flags().StringVar(&adjustment.requestID, "request-id", "", "unique `ID` of the adjustment, which makes repeating it safe")
	cmd.Flags().StringVar(&adjustment.targetID, t.idFlag, "", "`ID` of the "+t.name)
	cmd.Flags().Int64Var(&adjustment.delta, "delta", 0, "add `N`, which may be negative, to the "+counterName)
	addReasonFlag(cmd, &adjustment.reason)
	requireFlags(cmd, "request-id", t.idFlag, "delta")
	return cmd
}

func formatCommittedRequest(requestID string, commitTS uint64) string {
	return fmt.Sprintf("request_id\t%s\noutcome\tcommitted\ncommit_ts\t%d", requestID, commitTS)
}
