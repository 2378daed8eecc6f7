package query

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func (r *Reader) newHoldRange(a *schema.Arena, shopperID, scope string) keyRange {
	return keyRange{
		scope: scope, clusterID: r.Metadata.GetClusterID(),
		start: a.BuildTaggedKey(schema.TableShopper, shopperID, schema.TagHold),
		end:   a.BuildTaggedKey(schema.TableShopper, shopperID, schema.TagHold+1),
	}
}

// shopperOrders builds one page of a shopper's orders.
type shopperOrders struct {
	request   *jorvikv1.ListOrdersRequest
	keys      schema.Arena
	holdRange keyRange
}

// listShopperOrders lists a page of the shopper's holds. Most have a copy of their
// order. It reads the orders of the others by ID, at the same snapshot.
func (r *Reader) listShopperOrders(
	request *jorvikv1.ListOrdersRequest,
	scope string,
	done func(*jorvikv1.ListOrdersResponse, error),
) {
	s := &shopperOrders{request: request}
	s.holdRange = r.newHoldRange(&s.keys, request.ShopperId, scope)
	holds := listing[*jorvikv1.Order]{keyRange: s.holdRange, decodeElement: s.decodeHold}
	listPage(r, request, holds, func(p page[*jorvikv1.Order], err error) {
		if err != nil {
			done(nil, err)
			return
		}
		response := &jorvikv1.ListOrdersResponse{SnapshotTs: p.snapshotTS, Orders: p.elements, NextPageToken: p.nextPageToken}
		var keys [][]byte
		for _, order := range p.elements {
			if needsRecord(order) {
				keys = append(keys, s.keys.BuildKey(schema.TableOrder, order.OrderId))
			}
		}
		if len(keys) == 0 {
			done(response, nil)
			return
		}
		r.Coordinator.Read(keyspace.Timestamp(p.snapshotTS), keys, func(result txn.ReadResult) {
			if result.Err != nil {
				done(nil, apierror.ConvertError(result.Err))
				return
			}
			r.RunDecoder(len(keys), func() { response, err = s.joinRecords(response, result.Rows) }, func() { done(response, err) })
		})
	})
}

// needsRecord reports whether order is from a hold without a copy.
func needsRecord(order *jorvikv1.Order) bool { return len(order.Lines) == 0 }

func (s *shopperOrders) decodeHold(_ keyspace.Timestamp, rows []kv.Row) (*jorvikv1.Order, int, bool, error) {
	order, hasCopy, err := schema.DecodeOrderOfHold(rows[0])
	switch {
	case err != nil:
		return nil, 1, false, err
	case hasCopy:
		return order, 1, s.isSelected(order, rows[0]), nil
	default:
		return order, 1, matchesState(order.State, s.request), nil
	}
}

func (s *shopperOrders) isSelected(order *jorvikv1.Order, row kv.Row) bool {
	return uint64(row.CommitTS) > s.request.ChangedAfterTs && MatchesFilters(order, s.request)
}

// joinRecords replaces the orders that need a record, and ends the page earlier if it has grown too large.
func (s *shopperOrders) joinRecords(response *jorvikv1.ListOrdersResponse, records []kv.Row) (*jorvikv1.ListOrdersResponse, error) {
	listed, byteCount := response.Orders, 0
	response.Orders = listed[:0]
	for _, order := range listed {
		if needsRecord(order) {
			row := records[0]
			if records = records[1:]; row.Kind != kv.RowValue {
				continue // An accepted loss has left the hold without its order, which the audit reports.
			}
			var err error
			if order, err = schema.DecodeOrder(order.OrderId, row.Value, row.CommitTS); err != nil {
				return nil, err
			}
			if !s.isSelected(order, row) {
				continue
			}
		}
		if byteCount += maxTagAndLengthSize + order.SizeVT(); byteCount > maxPageBytes {
			nextKey := s.keys.BuildHoldKey(s.request.ShopperId, order.OrderId)
			response.NextPageToken = s.holdRange.encodePageToken(keyspace.Timestamp(response.SnapshotTs), nextKey)
			break
		}
		response.Orders = append(response.Orders, order)
	}
	return response, nil
}
