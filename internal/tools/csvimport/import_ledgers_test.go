package csvimport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/referencestore"
)

func TestCreateAbsentRowsHasOneResultInBothModes(t *testing.T) {
	for _, readsFirst := range []bool{false, true} {
		address, _ := referencestore.New().Serve(t)
		store, err := client.New(client.Config{Addresses: []string{address}})
		require.NoError(t, err)
		t.Cleanup(store.Close)
		importer := &importer{store: store, staged: &StagedFile{Header: Header{Schema: Items}}}
		for _, step := range []struct {
			rows     []Row
			expected map[string]ledger
		}{
			{[]Row{{ID: "lamp", Value: 1}}, map[string]ledger{}},
			{[]Row{{ID: "lamp", Value: 2}, {ID: "rug", Value: 3}}, map[string]ledger{"lamp": {1, 1}}},
			{[]Row{{ID: "lamp", Value: 4}, {ID: "rug", Value: 4}}, map[string]ledger{"lamp": {1, 1}, "rug": {3, 3}}},
		} {
			actual, err := importer.createAbsentRows(t.Context(), step.rows, readsFirst)
			require.NoError(t, err)
			require.Equal(t, step.expected, actual, "readsFirst %v", readsFirst)
		}
	}
}
