// Package sales adds up the orders of a sale: each server the rows of a page, and a gateway those sums. It does no I/O.
package sales

import (
	"math"
	"math/bits"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// category is where units and amounts are. The first four are the states of an order, in their order.
type category int

const (
	categoryReleased = category(schema.StateExpired-schema.StateHeld) + 1 + iota
	categoryRefunded
	categoryCount
)

// figures has the units and the amount of each category. A sum stays at the highest uint64 once it gets there.
type figures [2 * categoryCount]uint64

func addSaturating(sum *uint64, term uint64) {
	total, carry := bits.Add64(*sum, term, 0)
	*sum = total | -carry
}

func (f *figures) add(c category, units, amount int64) {
	addSaturating(&f[2*c], uint64(units))
	addSaturating(&f[2*c+1], uint64(amount))
}

// addUnits adds the units of one of the lines of order, whose state is that of category state.
func (f *figures) addUnits(state category, order *jorvikv1.Order, line *jorvikv1.OrderLine) {
	f.add(state, order.GetUnreleasedQuantity(line), 0)
	f.add(categoryReleased, jorvikv1.GetReturnedQuantity(order.ReleasedLines, line.ItemId), 0)
	f.add(categoryRefunded, jorvikv1.GetReturnedQuantity(order.ReturnedLines, line.ItemId), 0)
}

func (f *figures) append(buffer []byte) []byte {
	for _, sum := range f {
		buffer = wire.AppendUvarint(buffer, sum)
	}
	return buffer
}

// addEncoded adds a result of append.
func (f *figures) addEncoded(reader *wire.Reader) {
	for index := range f {
		addSaturating(&f[index], reader.Uvarint())
	}
}

func (f *figures) fitsInt64() bool { return slices.Max(f[:]) <= math.MaxInt64 }

func (f *figures) buildMessage(itemID string) *jorvikv1.SaleFigures {
	m := &jorvikv1.SaleFigures{ItemId: itemID}
	for index, field := range [len(f)]*int64{
		&m.HeldUnits, &m.HeldAmount, &m.CapturedUnits, &m.CapturedAmount, &m.CancelledUnits, &m.CancelledAmount,
		&m.ExpiredUnits, &m.ExpiredAmount, &m.ReleasedUnits, &m.ReleasedAmount, &m.RefundedUnits, &m.RefundedAmount,
	} {
		*field = int64(f[index])
	}
	return m
}
