package traffic

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

func flushLines(log *SlowOrderLog) []string {
	var output strings.Builder
	log.Flush(slog.New(slog.NewTextHandler(&output, nil)), func(*flow.Caller) string { return "checkout" })
	return strings.FieldsFunc(output.String(), func(character rune) bool { return character == '\n' })
}

func TestSlowOrderLogKeepsTheSlowestPlacementsOfEachInterval(t *testing.T) {
	var log SlowOrderLog
	offer := func(class txn.Class, orderID string, duration time.Duration, err error) {
		if log.ShouldRecord(class, duration) {
			route := keyspace.Route{Descriptor: keyspace.Descriptor{ID: 7, Range: schema.TableStock.Range()}, Leader: "db1:7402"}
			log.Record(txn.SlowTransaction{
				PrimaryKey: schema.AppendKey(nil, schema.TableOrder, orderID), Status: kv.StatusCommitted, Err: err,
				Stage: txn.StagePrewrite, Duration: duration, StageDuration: duration / 2, Route: route,
			})
		}
	}
	for index := range 1000 {
		milliseconds := index * 7 % 1000
		offer(txn.ClassFaultInjected, fmt.Sprint("order-", milliseconds), time.Duration(milliseconds)*time.Millisecond, nil)
	}
	offer(txn.ClassBulk, "import", time.Minute, nil)
	lines := flushLines(&log)
	require.Len(t, lines, maxLoggedOrderCount)
	require.Contains(t, lines[0], `msg="slow order" order_id=order-999 token=checkout result=committed duration_ms=999 `+
		`stage=prewrite stage_ms=499 shard=7 table=stock leader=db1:7402 slow_order_count=1000`)
	require.Contains(t, lines[4], "order_id=order-995 ")
	require.Empty(t, flushLines(&log))

	const packedID = "3f2b8c1e-9a4d-4e6f-8b7a-0c1d2e3f4a5b"
	offer(txn.ClassFaultInjected, packedID, 300*time.Millisecond, txn.ErrOverloaded)
	lines = flushLines(&log)
	require.Len(t, lines, 1)
	require.Contains(t, lines[0], "order_id="+packedID+" token=checkout result=refused")
}
