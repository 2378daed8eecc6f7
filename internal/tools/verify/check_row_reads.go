package verify

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// checkRowReads checks the fresh reads whose replies have no snapshot_ts. Each must return the row
// as it was at some moment of the call.
func checkRowReads(a *analysis, result *Result) {
	for _, call := range a.calls {
		if call.Code != codes.OK && call.Code != codes.NotFound {
			continue
		}
		low, high := a.clock.getBounds(call.Start, call.End)
		timestamps := []uint64{low} // And each at which the row may have changed.
		var getRow func(ts uint64) proto.Message
		switch request := call.Request.(type) {
		case *jorvikv1.GetOrderRequest:
			record := a.getRecord(request.OrderId, high)
			timestamps = append(timestamps, max(low, record.GetCommitTs()), max(low, record.GetStateCommitTs()),
				max(low, record.GetReleaseCommitTs()), max(low, record.GetExtensionCommitTs()))
			getRow = func(ts uint64) proto.Message { return a.getRecord(request.OrderId, ts) }
		case *jorvikv1.GetItemRequest:
			for _, change := range a.counters[counterKey{kind: counterStock, id: request.ItemId}].listChanges(low, high) {
				timestamps = append(timestamps, change.ts)
			}
			getRow = func(ts uint64) proto.Message { return a.getItem(request.ItemId, ts) }
		default:
			continue
		}
		wasCurrent := slices.ContainsFunc(timestamps, func(ts uint64) bool {
			row := getRow(ts)
			return proto.Equal(row, call.Response) || call.Code == codes.NotFound && !row.ProtoReflect().IsValid()
		})
		result.expect(wasCurrent, "the row is different at timestamps %d to %d: %v", low, high, call)
	}
}
