package schema

import (
	"cmp"
	"maps"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// AppendHeldRecord appends the record that a placement inserts. Its commit_ts is that of the version.
func AppendHeldRecord(buffer []byte, request *jorvikv1.PlaceOrderRequest) []byte {
	start, options := len(buffer), byte(0)
	if buffer = append(buffer, byte(StateHeld)); request.HoldTimeoutMs != 0 {
		buffer = wire.AppendUvarint(buffer, request.HoldTimeoutMs)
		buffer[start] |= flagHasTimeout
	}
	if request.Lines[0].Amount != nil {
		options |= optionHasLineAmounts
	}
	if len(request.Metadata) > 0 {
		options |= optionHasMetadata
	}
	if options != 0 {
		buffer = appendMetadata(append(buffer, options), request.Metadata)
		buffer[start] |= flagHasOptions
	}
	buffer = appendOrderHeader(buffer, request)
	for _, line := range request.Lines {
		buffer = appendLine(buffer, line)
	}
	return buffer
}

// appendMetadata sorts the entries, so that equal requests give equal records. It appends nothing if there are none.
func appendMetadata(buffer []byte, metadata map[string]string) []byte {
	if len(metadata) == 0 {
		return buffer
	}
	const usualEntryCount, usualSize = 16, 256
	keys, entries := make([]string, 0, usualEntryCount), make([]byte, 0, usualSize)
	for key := range metadata {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	for _, key := range keys {
		entries = appendMetadataEntry(entries, key, metadata[key])
	}
	return wire.AppendBytes(buffer, entries)
}

func appendMetadataEntry(buffer []byte, key, value string) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, key), value)
}

func appendOrderHeader(buffer []byte, request *jorvikv1.PlaceOrderRequest) []byte {
	buffer = wire.AppendBytes(buffer, request.ShopperId)
	buffer = wire.AppendBytes(buffer, request.CouponCode)
	buffer = wire.AppendBytes(buffer, request.SaleId)
	return wire.AppendUvarint(buffer, uint64(request.Amount))
}

func appendLine(buffer []byte, line *jorvikv1.OrderLine) []byte {
	buffer = wire.AppendBytes(buffer, line.ItemId)
	buffer = wire.AppendUvarint(buffer, uint64(line.Quantity))
	if buffer = wire.AppendUvarint(buffer, uint64(line.PerShopperLimit)); line.Amount != nil {
		buffer = wire.AppendUvarint(buffer, uint64(*line.Amount))
	}
	return buffer
}

// HasSameContents reports whether request would have placed order. The order of
// the lines is not significant.
func HasSameContents(order *jorvikv1.Order, request *jorvikv1.PlaceOrderRequest) bool {
	return order.ShopperId == request.ShopperId && order.CouponCode == request.CouponCode &&
		order.SaleId == request.SaleId && order.Amount == request.Amount && order.ComputeHoldTimeoutMs() == request.HoldTimeoutMs &&
		(hasEqualLines(order.Lines, request.Lines) || hasEqualLines(sortLines(order.Lines), sortLines(request.Lines))) &&
		maps.Equal(order.Metadata, request.Metadata)
}

func hasEqualLines(first, second []*jorvikv1.OrderLine) bool {
	return slices.EqualFunc(first, second, (*jorvikv1.OrderLine).IsEqual)
}

func sortLines(lines []*jorvikv1.OrderLine) []*jorvikv1.OrderLine {
	return slices.SortedFunc(slices.Values(lines), func(a, b *jorvikv1.OrderLine) int { return cmp.Compare(a.ItemId, b.ItemId) })
}
