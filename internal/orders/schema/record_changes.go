package schema

import (
	"cmp"
	"math"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// MaxHoldDuration is the longest time from placed_at to expires_at.
const MaxHoldDuration = math.MaxUint32 * time.Millisecond

// EncodeChangedRecord returns the record that replaces stored after an extension, a release or a refund.
// order was decoded from stored, and has that change. The change's own commit_ts is 0, which stands for the version's.
func EncodeChangedRecord(stored []byte, order *jorvikv1.Order) []byte {
	var head recordHead
	reader := wire.NewReader(stored)
	head.read(&reader, 0)
	if order.OriginalExpiresAt != nil {
		head.options |= optionIsExtended
	}
	if order.ReleasedAmount != 0 || len(order.ReleasedLines) > 0 {
		head.options |= optionHasReleases
	}
	record := []byte{head.flags}
	if head.state != StateHeld {
		record = wire.AppendUint64(record, head.heldTS)
	}
	if head.timeout != 0 {
		record = wire.AppendUvarint(record, uint64(head.timeout.Milliseconds()))
	}
	if head.options != 0 {
		record = append(record, head.options)
		record[0] |= flagHasOptions
	}
	if head.options&heldChangeOptions != 0 {
		record = wire.AppendUint64(record, order.CommitTs)
	}
	if head.options&optionIsExtended != 0 {
		extension := order.ExpiresAt.AsTime().Sub(order.OriginalExpiresAt.AsTime())
		record = wire.AppendUvarint(wire.AppendUint64(record, order.ExtensionCommitTs), uint64(extension))
	}
	if head.options&optionHasReleases != 0 {
		record = appendReturns(record, order, order.ReleaseCommitTs, order.ReleasedAmount, order.ReleasedLines)
	}
	if head.state != StateHeld { // Only a refund changes such a record.
		record = appendReturns(record, order, order.StateCommitTs, order.RefundedAmount, order.ReturnedLines)
		record[0] |= flagHasRefunds | flagIsCopied
	}
	return append(record, reader.Rest()...)
}

// appendReturns appends the releases or the refunds of order.
func appendReturns(buffer []byte, order *jorvikv1.Order, timestamp uint64, amount int64, lines []*jorvikv1.ReturnedLine) []byte {
	returns := wire.AppendUvarint(wire.AppendUint64(nil, timestamp), uint64(amount))
	for _, line := range order.Lines {
		returns = wire.AppendUvarint(returns, uint64(jorvikv1.GetReturnedQuantity(lines, line.ItemId)))
	}
	return wire.AppendBytes(buffer, returns)
}

// readReturns reverses appendReturns.
func readReturns(returns []byte, order *jorvikv1.Order) (timestamp uint64, amount int64, lines []*jorvikv1.ReturnedLine, isWellFormed bool) {
	reader := wire.NewReader(returns)
	timestamp, amount = reader.Uint64(), int64(reader.Uvarint())
	for _, line := range order.Lines {
		if quantity := int64(reader.Uvarint()); quantity != 0 {
			lines = append(lines, &jorvikv1.ReturnedLine{ItemId: line.ItemId, Quantity: quantity})
		}
	}
	return timestamp, amount, lines, reader.Err() == nil && reader.Len() == 0
}

// decodeReturns completes order with its releases and refunds, and reports whether they are well formed.
func (h *recordHead) decodeReturns(order *jorvikv1.Order) bool {
	hasValidReleases, hasValidRefunds := true, true
	if h.options&optionHasReleases != 0 {
		order.ReleaseCommitTs, order.ReleasedAmount, order.ReleasedLines, hasValidReleases = readReturns(h.releases, order)
		order.ReleaseCommitTs = cmp.Or(order.ReleaseCommitTs, uint64(h.heldTS))
	}
	if h.flags&flagHasRefunds != 0 {
		order.RefundCommitTs = order.StateCommitTs // The version is that of the latest refund.
		order.StateCommitTs, order.RefundedAmount, order.ReturnedLines, hasValidRefunds = readReturns(h.refunds, order)
		hasValidRefunds = hasValidRefunds && order.State == StateCaptured
	}
	return hasValidReleases && hasValidRefunds
}
