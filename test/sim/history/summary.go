package history

import (
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/salesums"
)

func (c *checker) checkSummary(call *Call, saleID string) {
	actual := call.Response.(*jorvikv1.GetSaleSummaryResponse)
	var records []*jorvikv1.Order
	for _, o := range c.orders {
		if record := o.getRecordAt(actual.SnapshotTs); record != nil && record.SaleId == saleID {
			records = append(records, record)
		}
	}
	if expected := salesums.ComputeSummary(actual.SnapshotTs, records); !proto.Equal(expected, actual) {
		c.report(ConsistentSnapshot, "expected {%v} in %v", expected, call)
	}
}
