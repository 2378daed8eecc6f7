package query

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestSortedPageThatIsCutBySizeHasNoGap(t *testing.T) {
	newLargeOrder := func(commitTS uint64) *jorvikv1.Order {
		return &jorvikv1.Order{CommitTs: commitTS, SaleId: strings.Repeat("x", maxPageBytes*2/3)}
	}
	n := &newestOrders{pageSize: 10}
	n.addOrders([]*jorvikv1.Order{newLargeOrder(2), newLargeOrder(3)})
	n.addOrders([]*jorvikv1.Order{{CommitTs: 1}, {CommitTs: 4}})
	require.Len(t, n.orders, 2)
	require.Equal(t, []uint64{4, 3, 2}, []uint64{n.orders[0].CommitTs, n.orders[1].CommitTs, n.next.CommitTs})
}
