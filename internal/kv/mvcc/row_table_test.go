package mvcc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

// cycleRows pins and releases so many other keys that the ring reuses every free row.
func cycleRows(h *harness) {
	for i := range 20 * ringPageSize {
		h.evaluator.Unpin(h.evaluator.Pin(makeKey(fmt.Sprint("other ", i))))
	}
}

func TestRowWithAnUnappliedWriteIsNotReused(t *testing.T) {
	h := newHarness(t)
	h.evaluate(insert(10, "a"))
	h.evaluate(commit(10, 11))
	h.propose()
	cycleRows(h)
	require.Equal(t, kv.StatusExists, h.evaluate(insert(12, "b")).Status)

	h.apply()
	cycleRows(h)
	require.Nil(t, h.evaluator.rows.find(ruleKey, hashKey(ruleKey)))
	require.Equal(t, kv.StatusExists, h.evaluate(insert(12, "b")).Status)
	require.Less(t, len(h.evaluator.rows.rows.pages), 3, "the ring has grown without need")
}

func TestListedCommitOfAPrimaryTakesNoSecondaryLock(t *testing.T) {
	h := newHarness(t)
	secondary := insert(10, "a")
	secondary.Primary = makeKey("primary")
	h.evaluate(secondary)
	listed := kv.ListedCommit{Slot: h.lastSlot, StartTS: 10, CommitTS: 11}
	require.NotNil(t, h.evaluator.FindListed(listed, false))
	require.Nil(t, h.evaluator.FindListed(listed, true))
	listed.StartTS = 9
	require.Nil(t, h.evaluator.FindListed(listed, false))
}
