package consistency

import (
	"fmt"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// visitStoredRow has the effect of all listings that show row, and of a backup.
func (v *Visitor) visitStoredRow(row kv.Row) error {
	if schema.IsMarkerKey(row.Key) {
		return nil
	}
	if !schema.IsStorableRow(row) {
		return fmt.Errorf("the row with the key %q is not one that a cluster stores", row.Key)
	}
	var err error
	switch identifier, tag, _ := schema.SplitKey(row.Key); {
	case row.Kind == kv.RowFence:
	case keyspace.Table(row.Key[0]) == schema.TableOrder:
		err = decodeAndVisit(row, schema.DecodeOrderRow, v.VisitOrder)
	case keyspace.Table(row.Key[0]) == schema.TableCoupon:
		err = decodeAndVisit(row, schema.DecodeCouponRow, v.VisitCoupon)
	case tag == schema.TagHold:
		err = decodeAndVisit(row, schema.DecodeHoldRow, v.VisitHold)
	case keyspace.Table(row.Key[0]) != schema.TableAdjustment:
		err = v.visitLedgerRow(row, string(identifier), tag)
	}
	if err != nil {
		return err
	}
	return schema.VisitInternalRow(row, v)
}

func decodeAndVisit[Element any](row kv.Row, decode func(kv.Row) (Element, error), visit func(Element)) error {
	element, err := decode(row)
	if err == nil {
		visit(element)
	}
	return err
}

// visitLedgerRow takes one row of an item or an account, because a page may end between them. The counter
// stands for the element without its total, and the other two rows add their parts of that total.
func (v *Visitor) visitLedgerRow(row kv.Row, identifier string, tag schema.KeyTag) error {
	isItem, relation := keyspace.Table(row.Key[0]) == schema.TableStock, relationFunds
	if isItem {
		relation = relationStock
	}
	switch {
	case tag == schema.TagNone && isItem:
		v.VisitItem(&jorvikv1.Item{ItemId: identifier, Stock: max(row.Counter, 0), Shortfall: max(-row.Counter, 0)})
	case tag == schema.TagNone:
		v.VisitAccount(&jorvikv1.Account{ShopperId: identifier, Balance: row.Counter})
	case tag == schema.TagAdjusted:
		v.addTerm(relation, Left, row.Counter, identifier)
	case tag == schema.TagInitial:
		initial, err := schema.DecodeInitial(identifier, row.Value)
		v.addTerm(relation, Left, initial, identifier)
		return err
	}
	return nil
}
