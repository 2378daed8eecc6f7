package txn_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/flow"
	"github.com/jorvik-market/jorvik/internal/simenv"
	"github.com/jorvik-market/jorvik/internal/txn"
)

func TestReadsAreBounded(t *testing.T) {
	const loopCount = 2
	c := newStockedCluster(t, simenv.Config{}, 1)
	c.oracleDelay = time.Minute
	keys := slices.Repeat([][]byte{stockKey}, flow.MaxReadKeys)
	var errs []error
	for range loopCount + 1 {
		c.coordinator.Read(0, keys, func(result txn.ReadResult) { errs = append(errs, result.Err) })
	}
	c.RunFor(time.Second)
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], txn.ErrOverloaded)
}
