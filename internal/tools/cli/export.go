package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"runtime"
	"strconv"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/tools/csvimport"
)

const exportChunkSize = 2000

// exportTable describes how one table is listed and written as CSV.
type exportTable[Message proto.Message] struct {
	name string
	// elementsName, unless empty, replaces name where a text counts the elements.
	elementsName string
	header       []string
	list         func(store *client.Client, ctx context.Context, snapshotTS uint64) iter.Seq2[Message, error]
	getRecords   func(Message) [][]string
	// follow, if not nil, replaces the export when --follow is set.
	follow func(cmd *cobra.Command, store *client.Client, table exportTable[Message], flags *clientFlags) error
}

func newExportCommand() *cobra.Command {
	return newGroupCommand("export", "Write one snapshot of a table as CSV or JSON Lines",
		newExportOrdersCommand(),
		newExportLedgerCommand(),
		exportTable[*jorvikv1.Item]{
			name: "items", header: []string{"item_id", "stock", "total_supplied", "shortfall"}, list: (*client.Client).ListItems,
			getRecords: func(item *jorvikv1.Item) [][]string {
				return [][]string{{csvimport.EscapeText(item.ItemId), formatInteger(item.Stock), formatInteger(item.TotalSupplied), formatInteger(item.Shortfall)}}
			},
		}.newCommand(),
		exportTable[*jorvikv1.Account]{
			name: "accounts", header: []string{"shopper_id", "balance", "total_funded", "blocked"}, list: (*client.Client).ListAccounts,
			getRecords: func(account *jorvikv1.Account) [][]string {
				return [][]string{{csvimport.EscapeText(account.ShopperId), formatInteger(account.Balance), formatInteger(account.TotalFunded), strconv.FormatBool(account.Blocked)}}
			},
		}.newCommand(),
		exportTable[*jorvikv1.Coupon]{
			name: "coupons", header: []string{"coupon_code", "redeemed_by_order_id", "revoked"}, list: (*client.Client).ListCoupons,
			getRecords: func(coupon *jorvikv1.Coupon) [][]string {
				return [][]string{{csvimport.EscapeText(coupon.CouponCode), csvimport.EscapeText(coupon.RedeemedByOrderId), strconv.FormatBool(coupon.Revoked)}}
			},
		}.newCommand(),
	)
}

func newExportOrdersCommand() *cobra.Command {
	filter := &client.OrderFilter{}
	cmd := exportTable[*jorvikv1.Order]{
		name: "orders",
		header: []string{
			"order_id", "shopper_id", "sale_id", "state", "line_number", "item_id", "quantity", "per_shopper_limit",
			"amount", "coupon_code", "commit_ts", "state_commit_ts", "placed_at", "expires_at", "refunded_amount", "returned_quantity",
			"line_amount", "metadata", "released_amount", "released_quantity",
		},
		list: func(store *client.Client, ctx context.Context, snapshotTS uint64) iter.Seq2[*jorvikv1.Order, error] {
			return store.ListOrders(ctx, snapshotTS, *filter)
		},
		getRecords: getOrderRecords,
		follow: func(cmd *cobra.Command, store *client.Client, table exportTable[*jorvikv1.Order], flags *clientFlags) error {
			return followOrders(cmd, store, table, *filter, flags)
		},
	}.newCommand()
	cmd.Long += "\nCSV has one row per order line. The order's amounts are on line_number 1, and 0 on the others."
	cmd.Example += "\n  jorvik export orders --sale-id midnight --state held --json\n  jorvik export orders --changed-after-ts 471699918956003329 --follow"
	addCursorFlags(cmd, &filter.ChangedAfterTS, &filter.ClusterID, "orders that were placed or changed")
	addOrderFilterFlags(cmd, filter)
	return cmd
}

func addCursorFlags(cmd *cobra.Command, changedAfterTS *uint64, clusterID *string, selection string) {
	cmd.Flags().Uint64Var(changedAfterTS, "changed-after-ts", 0, "only "+selection+" after `TIMESTAMP`, which an earlier export printed")
	addFilterFlag(cmd, clusterID, "cluster-id", "`ID` of the cluster that issued --changed-after-ts, if that lacks its tag, as a commit_ts does")
}

func getOrderRecords(order *jorvikv1.Order) (records [][]string) {
	amount, refundedAmount, releasedAmount := order.Amount, order.RefundedAmount, order.ReleasedAmount
	metadata := csvimport.EscapeJSON(formatMetadata(order.Metadata))
	for index, line := range order.Lines {
		lineAmount := ""
		if line.Amount != nil {
			lineAmount = formatInteger(*line.Amount)
		}
		records = append(records, []string{
			csvimport.EscapeText(order.OrderId), csvimport.EscapeText(order.ShopperId), csvimport.EscapeText(order.SaleId),
			formatOrderState(order.State), strconv.Itoa(index + 1),
			csvimport.EscapeText(line.ItemId), formatInteger(line.Quantity), formatInteger(line.PerShopperLimit),
			formatInteger(amount), csvimport.EscapeText(order.CouponCode),
			strconv.FormatUint(order.CommitTs, 10), strconv.FormatUint(order.StateCommitTs, 10), formatTimestamp(order.CommitTs), formatExpiry(order),
			formatInteger(refundedAmount), formatInteger(jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId)),
			lineAmount, metadata, formatInteger(releasedAmount), formatInteger(jorvikv1.GetReturnedQuantity(order.ReleasedLines, line.ItemId)),
		})
		amount, refundedAmount, releasedAmount = 0, 0, 0 // So that the sum of a column is the sum over orders.
	}
	return records
}

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }

func (t exportTable[Message]) newCommand() *cobra.Command {
	var outputPath string
	var snapshotTS uint64
	var isFollowing bool
	cmd := newScanCommand(&cobra.Command{
		Use:     t.name,
		Short:   "Export " + t.name,
		Long:    "Write the " + cmp.Or(t.elementsName, t.name) + " of one snapshot, in no particular order, as CSV or (with --json) JSON Lines.",
		Example: fmt.Sprintf("  jorvik export %[1]s --output %[1]s.csv", t.name),
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, store *client.Client, flags *clientFlags) (err error) {
		if isFollowing {
			return t.follow(cmd, store, t, flags)
		}
		if snapshotTS == 0 {
			if snapshotTS, err = store.GetSnapshotTimestamp(cmd.Context()); err != nil {
				return err
			}
		}
		messageCount := 0
		write := func(destination io.Writer) (err error) {
			bar := newProgressBar(cmd, "exporting", -1, progressbar.OptionShowBytes(true),
				progressbar.OptionSetVisibility(isTerminal(cmd.ErrOrStderr()) && !isTerminal(destination)))
			defer bar.Finish()
			messageCount, err = t.writeMessages(io.MultiWriter(destination, bar), t.list(store, cmd.Context(), snapshotTS), flags.outputJSON)
			return err
		}
		if outputPath == "" || outputPath == "-" {
			err = write(cmd.OutOrStdout())
		} else {
			defer cancelOnHangup(cmd)()
			err = writeFileAtomically(outputPath, write)
		}
		if err != nil {
			return fmt.Errorf("the export is incomplete: %w", err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "exported %d %s of snapshot %d\n", messageCount, cmp.Or(t.elementsName, t.name), snapshotTS)
		return nil
	})
	cmd.Flags().StringVar(&outputPath, "output", "", "write `FILE`, atomically, instead of standard output, which is also -")
	cmd.Flags().Uint64Var(&snapshotTS, "snapshot-ts", 0, "export the snapshot at `TIMESTAMP`, which an earlier export printed (default: now)")
	if t.follow != nil {
		cmd.Flags().BoolVar(&isFollowing, "follow", false, "keep writing changes until interrupted, and print the cursor to standard error")
		cmd.MarkFlagsMutuallyExclusive("follow", "output")
		cmd.MarkFlagsMutuallyExclusive("follow", "snapshot-ts")
	}
	cmd.Flags().Lookup("json").Usage = "write JSON Lines instead of CSV"
	return cmd
}

// writeMessages encodes chunks of messages in parallel, and writes them in the order of their arrival.
func (t exportTable[Message]) writeMessages(destination io.Writer, messages iter.Seq2[Message, error], asJSON bool) (messageCount int, err error) {
	if !asJSON {
		if err := csv.NewWriter(destination).WriteAll([][]string{t.header}); err != nil {
			return 0, err
		}
	}
	encoders, failure := errgroup.WithContext(context.Background())
	encoders.SetLimit(runtime.GOMAXPROCS(0))
	var chunk []Message
	// Each encoder receives the result of the previous one's write.
	lastWrite := make(chan error, 1)
	lastWrite <- nil
	startEncoder := func() {
		messages, previousWrite, write := chunk, lastWrite, make(chan error, 1)
		chunk, lastWrite = nil, write
		encoders.Go(func() error {
			encoded, err := t.encodeMessages(messages, asJSON)
			if err = cmp.Or(<-previousWrite, err); err == nil {
				_, err = destination.Write(encoded)
			}
			write <- err
			return err
		})
	}
	for message, err := range messages {
		if err != nil {
			return 0, cmp.Or(encoders.Wait(), err)
		}
		messageCount++
		if chunk = append(chunk, message); len(chunk) == exportChunkSize {
			if startEncoder(); failure.Err() != nil {
				break
			}
		}
	}
	startEncoder()
	return messageCount, encoders.Wait()
}

func (t exportTable[Message]) encodeMessages(messages []Message, asJSON bool) ([]byte, error) {
	var buffer bytes.Buffer
	csvWriter := csv.NewWriter(&buffer)
	writeMessage := newJSONLineWriter[Message](&buffer)
	if !asJSON {
		writeMessage = func(message Message) error { return csvWriter.WriteAll(t.getRecords(message)) }
	}
	for _, message := range messages {
		if err := writeMessage(message); err != nil {
			return nil, err
		}
	}
	return buffer.Bytes(), nil
}

func newJSONLineWriter[Message proto.Message](destination io.Writer) func(Message) error {
	encoder := json.NewEncoder(destination) // It removes the whitespace that protojson randomizes.
	encoder.SetEscapeHTML(false)
	return func(message Message) error {
		encoded, err := protoJSON.Marshal(message)
		if err != nil {
			return err
		}
		return encoder.Encode(json.RawMessage(encoded))
	}
}
