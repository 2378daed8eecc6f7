package query

import (
	"cmp"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// A sorted page reads at most maxUnsortedPageCount unsorted ones, of defaultPageSize to maxUnsortedPageSize orders.
const (
	maxUnsortedPageCount = 100
	maxUnsortedPageSize  = 500
)

var errTooManyOrdersToSort = status.Errorf(codes.FailedPrecondition,
	"the shopper has more than %d orders; list them without newest_first", maxUnsortedPageCount*defaultPageSize)

// compareNewestFirst uses only commit_ts and order_id.
func compareNewestFirst(a, b *jorvikv1.Order) int {
	return cmp.Or(cmp.Compare(b.CommitTs, a.CommitTs), cmp.Compare(b.OrderId, a.OrderId))
}

// newestOrders selects one sorted page from all of a shopper's orders, because the holds are stored by order ID.
type newestOrders struct {
	reader *Reader
	// holdRange encodes the page tokens. Their key is its start, the first order's commit_ts and its ID.
	holdRange keyRange
	// unsorted requests the next unsorted page.
	unsorted          *jorvikv1.ListOrdersRequest
	unsortedPageCount int
	pageSize          int
	// orders are the known ones from first on and before next, sorted. Either bound may be nil.
	orders      []*jorvikv1.Order
	first, next *jorvikv1.Order
	done        func(*jorvikv1.ListOrdersResponse, error)
}

func (r *Reader) listNewestOrders(request *jorvikv1.ListOrdersRequest, scope string, done func(*jorvikv1.ListOrdersResponse, error)) {
	n := &newestOrders{
		reader: r, holdRange: r.newHoldRange(new(schema.Arena), request.ShopperId, scope+" newest first"),
		unsorted: proto.CloneOf(request), done: done,
	}
	var err error
	if n.pageSize, err = getPageSize(request); err == nil && request.PageToken != "" {
		err = n.applyPageToken(request.PageToken)
	}
	if err != nil {
		done(nil, err)
		return
	}
	n.unsorted.PageSize, n.unsorted.PageToken = int32(min(max(n.pageSize, defaultPageSize), maxUnsortedPageSize)), ""
	n.readUnsortedPage()
}

func (n *newestOrders) applyPageToken(token string) error {
	snapshotTS, key, err := n.holdRange.decodePageToken(token, n.holdRange.clusterID)
	if err != nil {
		return err
	}
	const timestampSize = 8
	position := key[len(n.holdRange.start):]
	if len(position) < timestampSize {
		return ErrMalformedPageToken
	}
	n.unsorted.SnapshotTs = uint64(snapshotTS)
	n.first = &jorvikv1.Order{CommitTs: binary.BigEndian.Uint64(position), OrderId: string(position[timestampSize:])}
	return nil
}

func (n *newestOrders) readUnsortedPage() {
	n.unsortedPageCount++
	n.reader.listShopperOrders(n.unsorted, n.holdRange.scope, func(page *jorvikv1.ListOrdersResponse, err error) {
		switch {
		case err != nil:
			n.done(nil, err)
		case page.NextPageToken != "" && n.unsortedPageCount == maxUnsortedPageCount:
			n.done(nil, errTooManyOrdersToSort)
		default:
			n.reader.RunDecoder(len(n.orders)+len(page.Orders), func() { n.addOrders(page.Orders) }, func() { n.continueAfter(page) })
		}
	})
}

func (n *newestOrders) continueAfter(page *jorvikv1.ListOrdersResponse) {
	if n.unsorted.PageToken = page.NextPageToken; page.NextPageToken != "" {
		n.readUnsortedPage()
		return
	}
	response := &jorvikv1.ListOrdersResponse{SnapshotTs: page.SnapshotTs, Orders: n.orders}
	if n.next != nil {
		key := append(binary.BigEndian.AppendUint64(slices.Clone(n.holdRange.start), n.next.CommitTs), n.next.OrderId...)
		response.NextPageToken = n.holdRange.encodePageToken(keyspace.Timestamp(page.SnapshotTs), key)
	}
	n.done(response, nil)
}

// addOrders keeps as many of the newest orders as fit in a page.
func (n *newestOrders) addOrders(orders []*jorvikv1.Order) {
	for _, order := range orders {
		if (n.first == nil || compareNewestFirst(order, n.first) >= 0) && (n.next == nil || compareNewestFirst(order, n.next) < 0) {
			n.orders = append(n.orders, order)
		}
	}
	slices.SortFunc(n.orders, compareNewestFirst)
	byteCount := 0
	for index, order := range n.orders {
		if byteCount += maxTagAndLengthSize + order.SizeVT(); index == n.pageSize || byteCount > maxPageBytes {
			n.next, n.orders = order, slices.Delete(n.orders, index, len(n.orders))
			return
		}
	}
}
