package fault

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/bench"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// countContinuedRetries counts the retries that no check has ended. They may queue for a key.
func (c *testCluster) countContinuedRetries() int64 {
	return c.sumGatewayPath("attempt_retried") - c.sumGatewayPath("check_failed")
}

// Each storm is one burst of orders that need the same key, and that can be answered without waiting
// for it. It is too small to overload a slow machine, which would be a reason to refuse.
func TestStormsAreAnsweredWithoutQueueing(t *testing.T) {
	const stormSize, unrelatedCount = 400, 100
	c := startCluster(t, localcluster.Config{})
	spec, err := bench.LoadSpec("zipf")
	require.NoError(t, err)
	spec = spec.Scale(2*unrelatedCount, time.Second/2)
	spec.Accounts, spec.Items = 1000, 50
	for index, test := range []struct {
		fields   string
		expected bench.Counts
	}{
		{"distinct_orders: 1", bench.Counts{Scheduled: stormSize, Committed: stormSize}},
		{"stock: 1, balance: 0", bench.Counts{Scheduled: stormSize, OtherRejected: stormSize}},
		{"coupons: 1, balance: 0", bench.Counts{Scheduled: stormSize, OtherRejected: stormSize}},
	} {
		storm, err := bench.ParseStorm(fmt.Sprintf("rate: %d, seconds: 0.001, %s", 1000*stormSize, test.fields), spec)
		require.NoError(t, err)
		retryCount := -c.countContinuedRetries()
		report, err := bench.Run(t.Context(), bench.Config{
			Spec: spec, Storms: []bench.Storm{storm}, Interface: bench.InterfaceStream,
			Connection: c.getConnection(), Prefix: fmt.Sprint("storm", index), WorkerCount: 1, Logf: c.logf,
		}, nil)
		require.NoError(t, err)
		retryCount += c.countContinuedRetries()
		c.logf("%s: %d continued retries, %v", test.fields, retryCount, report.Storms[0].Summary.Orders)

		assert.Empty(t, report.Violations, test.fields)
		assert.Equal(t, bench.Counts{Scheduled: unrelatedCount, Committed: unrelatedCount}, report.Summary.Counts, test.fields)
		assert.Equal(t, test.expected, report.Storms[0].Summary.Counts, test.fields)
		assert.LessOrEqual(t, retryCount, int64(stormSize/4), test.fields)
	}
	c.waitUntilUnlocked()
	c.checkAudit()
}
