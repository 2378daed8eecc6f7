package client

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// maxSharedKeyCount keeps maxCoalescedCount reads within one request.
const maxSharedKeyCount = 16

// isSharable reports a small, fresh read without holds, whose keys have one identifier each.
// A read without keys is not, because only its own timestamp has the cluster's tag, which a cursor needs.
func isSharable(request *jorvikv1.ReadSnapshotRequest) bool {
	keyCount := len(request.GetItemIds()) + len(request.GetShopperIds()) + len(request.GetCouponCodes()) + len(request.GetOrderIds())
	return keyCount > 0 && keyCount <= maxSharedKeyCount && request.SnapshotTs == 0 && len(request.HoldKeys) == 0
}

// readTogether reads each distinct key once. Its snapshot is requested after every one of the calls began.
func (c *Client) readTogether(ctx context.Context, requests []*jorvikv1.ReadSnapshotRequest) ([]answer[*jorvikv1.ReadSnapshotResponse], error) {
	union, rows := &jorvikv1.ReadSnapshotRequest{}, &jorvikv1.ReadSnapshotResponse{}
	for _, request := range requests {
		union.ItemIds, union.ShopperIds = append(union.ItemIds, request.ItemIds...), append(union.ShopperIds, request.ShopperIds...)
		union.CouponCodes, union.OrderIds = append(union.CouponCodes, request.CouponCodes...), append(union.OrderIds, request.OrderIds...)
	}
	for _, identifiers := range []*[]string{&union.ItemIds, &union.ShopperIds, &union.CouponCodes, &union.OrderIds} {
		slices.Sort(*identifiers)
		*identifiers = slices.Compact(*identifiers)
	}
	if err := c.sendOnce(ctx, jorvikv1.OrderService_ReadSnapshot_FullMethodName, union, rows); err != nil {
		return nil, err
	}
	selectItems, selectAccounts := indexRows(rows.Items, (*jorvikv1.Item).GetItemId), indexRows(rows.Accounts, (*jorvikv1.Account).GetShopperId)
	selectCoupons, selectOrders := indexRows(rows.Coupons, (*jorvikv1.Coupon).GetCouponCode), indexRows(rows.Orders, (*jorvikv1.Order).GetOrderId)
	answers := make([]answer[*jorvikv1.ReadSnapshotResponse], len(requests))
	for index, request := range requests {
		answers[index].response = &jorvikv1.ReadSnapshotResponse{
			SnapshotTs: rows.SnapshotTs, Items: selectItems(request.ItemIds), Accounts: selectAccounts(request.ShopperIds),
			Coupons: selectCoupons(request.CouponCodes), Orders: selectOrders(request.OrderIds),
		}
	}
	return answers, nil
}

// indexRows returns a function that copies the existing rows of some identifiers, since callers may modify them.
func indexRows[Row proto.Message](rows []Row, getID func(Row) string) func(identifiers []string) []Row {
	rowByID := make(map[string]Row, len(rows))
	for _, row := range rows {
		rowByID[getID(row)] = row
	}
	return func(identifiers []string) (selected []Row) {
		for _, identifier := range identifiers {
			if row, exists := rowByID[identifier]; exists {
				selected = append(selected, proto.CloneOf(row))
			}
		}
		return selected
	}
}
