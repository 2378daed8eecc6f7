package shard_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
)

// orderPipeline grants a fast lock in each step, and commits it pipelineDepth steps later unless it is the orphan.
type orderPipeline struct {
	*harness
	lastTS, orphanTS keyspace.Timestamp
	isRead           bool
}

const pipelineDepth, firstPipelineTS = 100, 1000

func (p *orderPipeline) runSteps(count int) {
	for range count {
		p.lastTS++
		commands := []kv.Command{newDecrement(p.lastTS, 1)}
		commands[0].Op = kv.OpPrewriteFast
		if startTS := p.lastTS - pipelineDepth; startTS > firstPipelineTS && startTS != p.orphanTS {
			commands = append(commands, newCommit(stockKey, startTS, startTS+1))
		}
		if p.isRead {
			commands = append(commands, newSettledRead(p.lastTS-1, couponKey))
		}
		p.send(commands...)
	}
}

func TestOvertakenLockIsSettledBeforeItsTimeoutOnlyWhileThereAreReads(t *testing.T) {
	p := &orderPipeline{harness: newHarness(t, 1<<20), lastTS: firstPipelineTS, isRead: true}
	p.runSteps(1000)
	p.resolutions = nil // The first locks had the minimum timeout.
	p.RunFor(10 * time.Millisecond)
	p.runSteps(2 * pipelineDepth)
	require.Empty(t, p.resolutions, "a coordinator that pauses has overtaken none of its locks")

	for _, isRead := range []bool{true, false} {
		p.isRead = isRead
		p.runSteps(300)
		p.orphanTS, p.resolutions = p.lastTS+1, nil
		p.runSteps(pipelineDepth + 10)
		if isRead {
			require.Len(t, p.resolutions, 1)
			p.waitForResolution(p.orphanTS).done(0, nil)
		}
		require.Empty(t, p.resolutions)
	}
}

func TestOneReadOfAKeySettlesFewOvertakenLocks(t *testing.T) {
	p := &orderPipeline{harness: newHarness(t, 1<<20), lastTS: firstPipelineTS}
	p.isRead = true
	p.runSteps(1000)
	// The first read spends what the settled reads have allowed.
	for _, expectedCount := range []int{256, 8} {
		p.isRead, p.resolutions = false, nil
		var orphans []kv.Command
		for index := range keyspace.Timestamp(300) {
			orphan := newPrewrite(p.lastTS*1000+index, kv.Mutation{Kind: kv.Insert, Key: fmt.Append(bytes.Clone(couponKey), p.lastTS, "-", index)})
			orphan.Op = kv.OpPrewriteFast
			orphans = append(orphans, orphan)
		}
		p.send(append(orphans, newStockRead(p.lastTS))...)
		p.runSteps(pipelineDepth + 10)
		require.Len(t, p.resolutions, expectedCount)
		p.runSteps(50)
	}
}
