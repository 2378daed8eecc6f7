package history

import (
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

func getCursor(request readRequest) uint64 {
	if listing, hasCursor := request.(interface{ GetChangedAfterTs() uint64 }); hasCursor {
		return listing.GetChangedAfterTs()
	}
	return 0
}

// collectWatch takes a stream as one call, whose response has all its orders and its last resolved_ts.
func (c *checker) collectWatch(call *Call, request *jorvikv1.WatchOrdersRequest) {
	response, _ := call.Response.(*jorvikv1.WatchOrdersResponse)
	if resolvedTS := response.GetResolvedTs(); resolvedTS > request.AfterTs {
		c.timeline.addObservation(call, resolvedTS)
		c.timeline.addIssue(call, call.Start, resolvedTS)
	}
	for _, record := range response.GetOrders() {
		c.collectRecord(c.getOrder(record.OrderId), call, record)
	}
}

func (c *checker) checkWatch(call *Call, request *jorvikv1.WatchOrdersRequest) {
	if call.Response == nil {
		isFuture := call.hasCode(codes.OutOfRange) && request.AfterTs > c.timeline.findFloor(call.Start).timestamp
		if !call.isInconclusive() && !isFuture {
			c.report(DocumentedError, "%v", call)
		}
		return
	}
	response, sentTS := call.Response.(*jorvikv1.WatchOrdersResponse), map[string]uint64{}
	for _, record := range response.Orders {
		changeTS := record.GetChangeTS()
		if changeTS <= request.AfterTs || changeTS < sentTS[record.OrderId] || !isInPartition(record.OrderId, request) {
			c.report(CompleteFeed, "{%v} is too old, or in another partition, for %v", record, call)
		}
		if encodeRow(record) != encodeRow(c.findRecordAt(record.OrderId, changeTS)) {
			c.report(ConsistentSnapshot, "the order never was {%v}, in %v", record, call)
		}
		sentTS[record.OrderId] = changeTS
	}
	for _, o := range getSortedValues(c.orders) {
		record := o.getRecordAt(response.ResolvedTs)
		if record.GetChangeTS() > max(request.AfterTs, sentTS[o.id]) && isInPartition(o.id, request) {
			c.report(CompleteFeed, "{%v} is missing from %v", record, call)
		}
	}
}

func isInPartition(orderID string, request *jorvikv1.WatchOrdersRequest) bool {
	hash := uint64(keyspace.GetPosition(keyspace.AppendPrefix(nil, 0, orderID)))
	index, count := uint64(request.PartitionIndex), uint64(max(request.PartitionCount, 1))
	return index<<32/count <= hash && hash < (index+1)<<32/count
}
