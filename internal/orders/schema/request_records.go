package schema

import (
	"cmp"
	"crypto/sha256"
	"slices"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
)

// AdjustmentResult is the first byte of an adjustment's record or fence. The
// request's contents follow: table, delta, identifier.
type AdjustmentResult byte

// The results of an adjustment, and of a change of availability or of blocks.
const (
	AdjustmentApplied AdjustmentResult = iota
	AdjustmentNotFound
	AdjustmentOutOfBounds
)

// flagAllowsShortfall is added to the table of an adjustment.
const flagAllowsShortfall = 0x80

// EncodeAdjustment returns the record or the fence of an adjustment.
func EncodeAdjustment(result AdjustmentResult, table keyspace.Table, identifier string, delta int64, allowsShortfall bool) []byte {
	target := byte(table)
	if allowsShortfall {
		target |= flagAllowsShortfall
	}
	return append(wire.AppendVarint([]byte{byte(result), target}, delta), identifier...)
}

// ReturnResult is the first byte of the record or fence of a refund or a release. A hash of the request's contents follows.
type ReturnResult byte

// The results of a refund or a release.
const (
	ReturnApplied ReturnResult = iota
	ReturnOrderNotFound
	ReturnWrongState
	ReturnExceedsOrder
)

// HashReturnContents ignores the order of the lines.
func HashReturnContents(orderID string, amount int64, lines []*jorvikv1.ReturnedLine) [sha256.Size]byte {
	contents := wire.AppendUvarint(wire.AppendBytes(nil, orderID), uint64(amount))
	for _, line := range slices.SortedFunc(slices.Values(lines), func(a, b *jorvikv1.ReturnedLine) int { return cmp.Compare(a.ItemId, b.ItemId) }) {
		contents = wire.AppendUvarint(wire.AppendBytes(contents, line.ItemId), uint64(line.Quantity))
	}
	return sha256.Sum256(contents)
}

// EncodeReturn returns the record or the fence of a refund or a release.
func EncodeReturn(result ReturnResult, contentsHash [sha256.Size]byte) []byte {
	return append([]byte{byte(result)}, contentsHash[:]...)
}
