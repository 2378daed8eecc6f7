package write

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

// CreateItems implements CatalogService.CreateItems.
func (w *Writer) CreateItems(request *jorvikv1.CreateItemsRequest, done func(*jorvikv1.CreateItemsResponse, error)) {
	createRows(w, request, rules.BuildItemCreation, done, func(existing []string) *jorvikv1.CreateItemsResponse {
		return &jorvikv1.CreateItemsResponse{ExistingItemIds: existing}
	})
}

// CreateAccounts implements CatalogService.CreateAccounts.
func (w *Writer) CreateAccounts(request *jorvikv1.CreateAccountsRequest, done func(*jorvikv1.CreateAccountsResponse, error)) {
	createRows(w, request, rules.BuildAccountCreation, done, func(existing []string) *jorvikv1.CreateAccountsResponse {
		return &jorvikv1.CreateAccountsResponse{ExistingShopperIds: existing}
	})
}

// CreateCoupons implements CatalogService.CreateCoupons.
func (w *Writer) CreateCoupons(request *jorvikv1.CreateCouponsRequest, done func(*jorvikv1.CreateCouponsResponse, error)) {
	createRows(w, request, rules.BuildCouponCreation, done, func(existing []string) *jorvikv1.CreateCouponsResponse {
		return &jorvikv1.CreateCouponsResponse{ExistingCouponCodes: existing}
	})
}

func createRows[Request, Response any](w *Writer, request Request, buildCreation func(Request) (rules.RowBatch, error),
	done func(*Response, error), buildResponse func(existing []string) *Response) {
	rows, err := buildCreation(request)
	if err != nil {
		done(nil, err)
		return
	}
	w.submitRows(rows, func(results rowResults) {
		unchanged, err := results.groupByStatus("created")
		if err != nil {
			done(nil, err)
			return
		}
		done(buildResponse(unchanged[kv.StatusExists]), nil)
	})
}
