package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestExportKeepsMetadataAndReasons(t *testing.T) {
	const metadataIndex, reasonIndex = 17, 5
	order := &jorvikv1.Order{Lines: []*jorvikv1.OrderLine{{}}, Metadata: map[string]string{"note": "the total ;-) is 19,99\u00a0€"}}
	require.JSONEq(t, `{"note": "the total ;-) is 19,99\u00a0€"}`, getOrderRecords(order)[0][metadataIndex])
	require.Equal(t, "wrong total", getLedgerRecords(&jorvikv1.LedgerEntry{Reason: "wrong total"})[0][reasonIndex])
}
