package main

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// fulfilOrders calls ship for each captured order of the sale, until ctx ends or ship fails. It resumes from the cursor in
// cursorPath. A crash repeats the orders since the last cursor, so ship must be idempotent by order ID.
func fulfilOrders(ctx context.Context, store *client.Client, cursorPath string, ship func(*jorvikv1.Order) error) error {
	cursor, err := readCursor(cursorPath)
	if err != nil {
		return err
	}
	for response, err := range store.WatchOrders(ctx, &jorvikv1.WatchOrdersRequest{AfterTs: cursor}) {
		if status.Code(err) == codes.OutOfRange {
			// The cluster was restored, which makes the cursor invalid. The next call starts with all orders.
			return errors.Join(err, writeCursor(cursorPath, 0))
		}
		if err != nil {
			return err
		}
		for _, order := range response.Orders {
			if order.SaleId != saleID || order.State != jorvikv1.OrderState_ORDER_STATE_CAPTURED {
				continue
			}
			if err := ship(order); err != nil {
				return err
			}
		}
		// The cursor is saved last. A real service commits it in one database transaction with the shipments.
		if err := writeCursor(cursorPath, response.ResolvedTs); err != nil {
			return err
		}
	}
	return nil
}

// readCursor returns 0, which selects all orders, on the first start and if a power loss has emptied the file.
func readCursor(path string) (uint64, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(text) == 0 {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(text), 10, 64)
}

func writeCursor(path string, cursor uint64) error {
	if err := os.WriteFile(path+".new", strconv.AppendUint(nil, cursor, 10), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
