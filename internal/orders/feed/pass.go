package feed

import (
	"bytes"
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/query"
)

// pass reads the changes in (afterTS, endTS].
type pass struct {
	afterTS, endTS keyspace.Timestamp
	// snapshotTS is that of the next scans, and at least endTS. It is zero if they need a fresh one.
	snapshotTS keyspace.Timestamp
	startedAt  time.Duration

	ranges []*scanRange
	// queuedRanges wait for their next scan.
	queuedRanges []*scanRange
	// pages are the unsent results of scans, oldest first.
	pages []page
	// runningBytes is the byte limits of the scans in flight, and bufferedBytes the size of pages.
	runningBytes, bufferedBytes int
	// scannedWidth is the number of positions whose scans have returned.
	scannedWidth keyspace.Position
}

// scanRange is a part of a pass that has at most one scan in flight.
type scanRange struct {
	// unsent is the positions from the first row that no response has had.
	unsent keyspace.Range
	// nextKey is the start of the next scan.
	nextKey []byte
	// lastRowLimit is that of the last scan that returned, or zero.
	lastRowLimit int
	rowCount     int
}

type page struct {
	source *scanRange
	rows   []kv.Row
	// end is the position at which the next page of source starts.
	end keyspace.Position
	// byteCount lasts until the last row is sent, because the rows share the memory of one reply.
	byteCount int
}

// planRanges divides the partition where the directory has shards. That only decides what
// runs in parallel: each scan continues from the key that its shard's reply names.
func (w *OrderWatch) planRanges() []keyspace.Range {
	ranges := []keyspace.Range{w.partition}
	routes, _ := w.feed.Metadata.GetRoutes()
	for _, route := range routes {
		if last, start := &ranges[len(ranges)-1], route.Range.Start; last.Contains(start) && start > last.Start {
			last.End = start
			ranges = append(ranges, keyspace.Range{Start: start, End: w.partition.End})
		}
	}
	return ranges
}

func (w *OrderWatch) newPass(afterTS, endTS keyspace.Timestamp, ranges []keyspace.Range) *pass {
	p := &pass{afterTS: afterTS, endTS: endTS, startedAt: w.feed.Runtime.Now()}
	for _, positions := range ranges {
		p.ranges = append(p.ranges, &scanRange{unsent: positions, nextKey: positions.Start.Key()})
	}
	p.queuedRanges = slices.Clone(p.ranges)
	return p
}

// getSpan returns the length of the interval whose changes p reads.
func (p *pass) getSpan() time.Duration {
	return max(p.endTS.Time().Sub(p.afterTS.Time()), time.Millisecond)
}

// addPage buffers the rows of a scan of source, and queues source again unless resumeKey is nil.
func (p *pass) addPage(source *scanRange, rows []kv.Row, resumeKey []byte) (byteCount int) {
	for index := range rows {
		byteCount += len(rows[index].Key) + len(rows[index].Value)
	}
	end := source.unsent.End
	if resumeKey != nil {
		end, p.queuedRanges = keyspace.GetPosition(resumeKey), append(p.queuedRanges, source)
	}
	p.pages = append(p.pages, page{source: source, rows: rows, end: end, byteCount: byteCount})
	p.bufferedBytes += byteCount
	p.scannedWidth += end - keyspace.GetPosition(source.nextKey)
	source.nextKey, source.rowCount = bytes.Clone(resumeKey), source.rowCount+len(rows)
	return byteCount
}

// takeRows removes the rows of one response.
func (p *pass) takeRows() (rows []kv.Row) {
	for responseBytes := 0; len(p.pages) > 0; {
		first, rowCount := &p.pages[0], 0
		for ; rowCount < len(first.rows) && responseBytes < MaxWatchResponseBytes; rowCount++ {
			responseBytes += query.EstimateResponseSize(first.rows[rowCount])
		}
		rows, first.rows = append(rows, first.rows[:rowCount]...), first.rows[rowCount:]
		if len(first.rows) > 0 {
			first.source.unsent.Start = keyspace.GetPosition(first.rows[0].Key)
			break
		}
		first.source.unsent.Start = first.end
		p.bufferedBytes -= first.byteCount
		p.pages[0], p.pages = page{}, p.pages[1:]
	}
	return rows
}

// isFinished reports that every row has been taken.
func (p *pass) isFinished() bool {
	return len(p.pages) == 0 && len(p.queuedRanges) == 0 && p.runningBytes == 0
}
