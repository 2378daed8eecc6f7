package rules

import "github.com/jorvik-market/jorvik/internal/orders/schema"

// EstimateTransitionCost returns the memory of the transaction that cancels or expires the order in record, and of its locks.
// Every version of an order gives the same result.
func EstimateTransitionCost(record []byte) int64 {
	// A line has up to two mutations. A byte is read, compared, written to the order and its hold, and repeated in the keys of its line.
	const orderCost, lineCost, byteCost = 512, 1024, 6
	lineCount, size := schema.MeasureContents(record)
	return int64(orderCost + lineCost*lineCount + byteCost*size)
}
