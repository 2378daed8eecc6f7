package bench

import "github.com/jorvik-market/jorvik/internal/serving/apicodec"

// appendRequest appends the request of fillRequest in wire format, without building it.
func (g *generator) appendRequest(buffer []byte, o *order) []byte {
	buffer, start := apicodec.BeginField(buffer, apicodec.TagOrderID)
	buffer = apicodec.EndField(g.appendOrderID(buffer, o.index), start)
	buffer, start = apicodec.BeginField(buffer, apicodec.TagShopperID)
	buffer = apicodec.EndField(g.appendShopperID(buffer, o.shopper), start)
	for _, line := range o.lines {
		buffer, start = apicodec.BeginField(buffer, apicodec.TagLine)
		buffer = apicodec.AppendString(buffer, apicodec.TagItemID, g.itemIDs[line.item])
		buffer = apicodec.AppendVarint(buffer, apicodec.TagQuantity, uint64(line.quantity))
		buffer = apicodec.AppendVarint(buffer, apicodec.TagPerShopperLimit, uint64(g.Spec.PerShopperLimit))
		buffer = apicodec.EndField(buffer, start)
	}
	buffer, start = apicodec.BeginField(buffer, apicodec.TagCouponCode)
	buffer = apicodec.EndField(g.appendCouponCode(buffer, o.coupon), start)
	buffer = apicodec.AppendVarint(buffer, apicodec.TagAmount, uint64(o.amount))
	if g.Spec.PerShopperLimit > 0 {
		buffer = apicodec.AppendString(buffer, apicodec.TagSaleID, g.saleID)
	}
	return apicodec.AppendVarint(buffer, apicodec.TagHoldTimeout, uint64(o.holdTimeoutMs))
}

// appendStreamedRequest appends o to a PlaceOrdersRequest.
func (g *generator) appendStreamedRequest(buffer []byte, o *order) []byte {
	buffer, start := apicodec.BeginField(buffer, apicodec.TagElement)
	return apicodec.EndField(g.appendRequest(buffer, o), start)
}
