package bench

import (
	"context"
	"fmt"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

func (r *run) beginRestock(restock *call) error {
	r.ledger.items[r.pickItemAt(restock.number, restock.due)].returnsSent.Add(r.Spec.RestockUnits)
	return nil
}

func (r *run) restockItem(ctx context.Context, gateway *gatewaypool.Gateway, restock *call) error {
	item, units := r.pickItemAt(restock.number, restock.due), r.Spec.RestockUnits
	requestID := fmt.Sprintf("%s-restock-%d", r.saleID, r.toGlobal(restock.number))
	response, err := gateway.AdjustStock(ctx, &jorvikv1.AdjustStockRequest{RequestId: requestID, ItemId: r.itemIDs[item], Delta: units})
	if err == nil {
		r.ledger.recordReturn(orderLine{item, units}, r.getElapsed())
		r.ledger.items[item].restocked.Add(units)
		err = r.checkWriteTS(restock, response.CommitTs)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", requestID, err)
	}
	return nil
}
