package write

import (
	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/rules"
)

// RevokeCoupons implements CatalogService.RevokeCoupons. A coupon that is already revoked gives kv.StatusClosed.
func (w *Writer) RevokeCoupons(request *jorvikv1.RevokeCouponsRequest, done func(*jorvikv1.RevokeCouponsResponse, error)) {
	rows, err := rules.BuildRevocation(request)
	if err != nil {
		done(nil, err)
		return
	}
	w.submitRows(rows, func(results rowResults) {
		unchanged, err := results.groupByStatus("revoked", kv.StatusClosed, kv.StatusMismatch, kv.StatusNotFound)
		if err != nil {
			done(nil, err)
			return
		}
		done(&jorvikv1.RevokeCouponsResponse{AlreadyRedeemed: unchanged[kv.StatusMismatch], NotFound: unchanged[kv.StatusNotFound]}, nil)
	})
}
