package client

import (
	"context"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// CreateItems creates up to 10,000 items, atomically per item, and never modifies an existing one.
// After a retry, existingIDs also includes the items that the earlier send created.
func (c *Client) CreateItems(ctx context.Context, items []*jorvikv1.Item) (existingIDs []string, err error) {
	response, err := c.catalogService.CreateItems(ctx, &jorvikv1.CreateItemsRequest{Items: items}, writeCall{})
	return response.GetExistingItemIds(), err
}

// CreateAccounts is CreateItems for accounts.
func (c *Client) CreateAccounts(ctx context.Context, accounts []*jorvikv1.Account) (existingIDs []string, err error) {
	response, err := c.catalogService.CreateAccounts(ctx, &jorvikv1.CreateAccountsRequest{Accounts: accounts}, writeCall{})
	return response.GetExistingShopperIds(), err
}

// GetAccount reads one account. An absent account gives codes.NotFound.
func (c *Client) GetAccount(ctx context.Context, request *jorvikv1.GetAccountRequest) (*jorvikv1.Account, error) {
	return c.catalogService.GetAccount(ctx, request)
}

// CreateCoupons is CreateItems for coupons.
func (c *Client) CreateCoupons(ctx context.Context, couponCodes []string) (existingCodes []string, err error) {
	response, err := c.catalogService.CreateCoupons(ctx, &jorvikv1.CreateCouponsRequest{CouponCodes: couponCodes}, writeCall{})
	return response.GetExistingCouponCodes(), err
}

// RevokeCoupons permanently stops the unredeemed coupons among up to 10,000, atomically per coupon.
// The response lists the others. After a send without an answer, an absent code gives codes.NotFound instead, which
// matches ErrUnknown, because that send may yet revoke the code once it is created.
func (c *Client) RevokeCoupons(ctx context.Context, couponCodes []string) (*jorvikv1.RevokeCouponsResponse, error) {
	return c.catalogService.RevokeCoupons(ctx, &jorvikv1.RevokeCouponsRequest{CouponCodes: couponCodes}, writeCall{})
}

// SetAccountsBlocked blocks or unblocks the placements of up to 10,000 shoppers, atomically and once per request ID.
// An absent account gives codes.NotFound, which is final for that request ID.
func (c *Client) SetAccountsBlocked(ctx context.Context, request *jorvikv1.SetAccountsBlockedRequest) (commitTS uint64, err error) {
	response, err := c.catalogService.SetAccountsBlocked(ctx, request, writeCall{})
	return response.GetCommitTs(), err
}

// AdjustStock adds a delta to an item's stock, once per request ID. A result below zero gives
// codes.FailedPrecondition, which is final for that request ID, unless request allows a shortfall.
func (c *Client) AdjustStock(ctx context.Context, request *jorvikv1.AdjustStockRequest) (commitTS uint64, err error) {
	response, err := c.catalogService.AdjustStock(ctx, request, writeCall{})
	return response.GetCommitTs(), err
}

// SetAvailability changes the fields that request sets, and keeps the others, atomically and once per request ID.
// An absent item gives codes.NotFound, which is final for that request ID.
func (c *Client) SetAvailability(ctx context.Context, request *jorvikv1.SetAvailabilityRequest) (commitTS uint64, err error) {
	response, err := c.catalogService.SetAvailability(ctx, request, writeCall{})
	return response.GetCommitTs(), err
}

// AdjustBalance is AdjustStock for an account's balance.
func (c *Client) AdjustBalance(ctx context.Context, request *jorvikv1.AdjustBalanceRequest) (commitTS uint64, err error) {
	response, err := c.catalogService.AdjustBalance(ctx, request, writeCall{})
	return response.GetCommitTs(), err
}
