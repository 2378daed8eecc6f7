package calls

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

const itemID = "lamp"

// dataset is orderCount accounts with one held order each.
type dataset struct {
	orderCount          int
	takenCount, idCount int
}

func getShopperID(index int) string { return fmt.Sprint("shopper-", index) }

func getOrderID(index int) string { return fmt.Sprint("order-", index) }

// takeOrderID returns a held order that no earlier call has used, the oldest first.
func (d *dataset) takeOrderID() string {
	d.takenCount++
	return getOrderID(d.takenCount - 1)
}

func (d *dataset) newID() string {
	d.idCount++
	return fmt.Sprint("new-", d.idCount)
}

func (d *dataset) newOrder(orderID string, shopperIndex int) *jorvikv1.PlaceOrderRequest {
	return &jorvikv1.PlaceOrderRequest{
		OrderId: orderID, ShopperId: getShopperID(shopperIndex), Amount: 1, Lines: []*jorvikv1.OrderLine{{ItemId: itemID, Quantity: 1}},
	}
}

func loadDataset(b *testing.B, store *client.Client, orderCount int) *dataset {
	const chunkSize, concurrency = 2000, 8
	d := &dataset{orderCount: orderCount}
	_, err := store.CreateItems(b.Context(), []*jorvikv1.Item{{ItemId: itemID, Stock: math.MaxInt32}})
	require.NoError(b, err)
	var loaders errgroup.Group
	loaders.SetLimit(concurrency)
	for first := 0; first < orderCount; first += chunkSize {
		loaders.Go(func() error { return d.loadChunk(b, store, first, min(first+chunkSize, orderCount)) })
	}
	require.NoError(b, loaders.Wait())
	return d
}

func (d *dataset) loadChunk(b *testing.B, store *client.Client, first, end int) error {
	var accounts []*jorvikv1.Account
	for index := first; index < end; index++ {
		accounts = append(accounts, &jorvikv1.Account{ShopperId: getShopperID(index), Balance: math.MaxInt32})
	}
	if _, err := store.CreateAccounts(b.Context(), accounts); err != nil {
		return err
	}
	results := make(chan client.Result, end-first)
	for index := first; index < end; index++ {
		store.PlaceOrderAsync(d.newOrder(getOrderID(index), index), func(result client.Result) { results <- result })
	}
	for range end - first {
		if result := <-results; result.Status != client.StatusCommitted {
			return fmt.Errorf("an order is %v: %w", result.Status, result.Err)
		}
	}
	return nil
}
