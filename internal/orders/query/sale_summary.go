package query

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/sales"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	maxSummaryItemCount = 50_000
	// A summary's range is halved with each page that has a successor, up to maxSummaryPartCount parallel
	// parts. They are bulk scans, so the coordinator runs fewer at once while they would delay orders.
	maxSummaryPartCount = 64
	// A part repeats a failed scan for summaryRetryTimeout, so that a failover does not discard the others' work.
	summaryRetryDelay, summaryRetryTimeout = 100 * time.Millisecond, 5 * time.Second
)

// saleScan is one GetSaleSummary call. The Reader's loop owns it, apart from summary.
type saleScan struct {
	reader *Reader
	saleID string
	// tokens makes the page tokens, whose keys are its start and an item ID.
	tokens     keyRange
	snapshotTS keyspace.Timestamp
	partCount  int
	// err ends every part.
	err         error
	checkCaller func() error
	done        func(*jorvikv1.GetSaleSummaryResponse, error)

	mutex   sync.Mutex
	summary *sales.Summary
}

// GetSaleSummary implements OrderService.GetSaleSummary. It stops scanning once ctx has ended.
func (r *Reader) GetSaleSummary(ctx context.Context, request *jorvikv1.GetSaleSummaryRequest, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
	s := r.newSaleScan(ctx, request.SaleId, done)
	snapshotTS, firstKey := keyspace.Timestamp(request.SnapshotTs), s.tokens.start
	err := schema.ValidateIdentifier("sale_id", request.SaleId)
	if err == nil && request.PageToken != "" {
		snapshotTS, firstKey, err = s.tokens.decodePageToken(request.PageToken, s.tokens.clusterID)
	}
	if err != nil {
		done(nil, err)
		return
	}
	s.summary = sales.NewSummary(s.saleID, string(firstKey[keyspace.PrefixSize:]), maxSummaryItemCount)
	if snapshotTS != 0 {
		r.Coordinator.Read(snapshotTS, nil, s.start)
	} else {
		r.ReadCursorSnapshot(s.start)
	}
}

// GetSaleTotals is a fresh GetSaleSummary without the items, and so without their memory.
func (r *Reader) GetSaleTotals(ctx context.Context, saleID string, done func(*jorvikv1.GetSaleSummaryResponse, error)) {
	s := r.newSaleScan(ctx, saleID, done)
	s.summary = sales.NewSummary(saleID, "\xff", 0) // All UTF-8 precedes that byte.
	r.Coordinator.Read(0, nil, s.start)
}

func (r *Reader) newSaleScan(ctx context.Context, saleID string, done func(*jorvikv1.GetSaleSummaryResponse, error)) *saleScan {
	tokens := newTableRange(fmt.Sprintf("summary %q", saleID), schema.TableStock, schema.TableStock)
	tokens.clusterID = r.Metadata.GetClusterID()
	return &saleScan{reader: r, saleID: saleID, tokens: tokens, partCount: 1, checkCaller: ctx.Err, done: done}
}

func (s *saleScan) start(snapshot txn.ReadResult) {
	if snapshot.Err != nil {
		s.done(nil, apierror.ConvertError(snapshot.Err))
		return
	}
	s.snapshotTS = snapshot.SnapshotTS
	orders := schema.TableOrder.Range()
	s.reader.Loop.Post(func() { s.scanPart(orders.Start.Key(), orders.End, s.reader.Runtime.Now()) })
}

// scanPart reads the next page from start to the position end. Its first try was at triedAt.
func (s *saleScan) scanPart(start []byte, end keyspace.Position, triedAt time.Duration) {
	if err := s.checkCaller(); err != nil || s.err != nil {
		s.finishPart(status.FromContextError(err).Err())
		return
	}
	request := txn.ScanRequest{
		SnapshotTS: s.snapshotTS, Start: start, End: end.Key(), Limit: flow.MaxScanRows, Filter: kv.ScanFilter{SummaryGroup: s.saleID},
	}
	s.reader.Coordinator.Scan(request, func(page txn.ReadResult) {
		s.reader.Loop.Post(func() {
			if page.Err == nil {
				s.addPage(page, end)
				return
			}
			err := apierror.ConvertError(page.Err)
			if code := status.Code(err); code != codes.Unavailable && code != codes.ResourceExhausted ||
				s.reader.Runtime.Now()-triedAt > summaryRetryTimeout {
				s.finishPart(err)
				return
			}
			s.reader.Loop.After(summaryRetryDelay, func() { s.scanPart(start, end, triedAt) })
		})
	})
}

func (s *saleScan) addPage(page txn.ReadResult, end keyspace.Position) {
	s.reader.holdSnapshot(s.snapshotTS)
	var err error
	s.reader.Loop.Background(func() {
		if len(page.Rows) > 0 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			err = s.summary.AddPage(page.Rows[0].Value)
		}
	}, func() {
		if err != nil || page.Resume == nil {
			s.finishPart(err)
			return
		}
		now, start := s.reader.Runtime.Now(), keyspace.GetPosition(page.Resume)
		if middle := start + (end-start)/2; middle > start && s.partCount < maxSummaryPartCount && isWorthHalving(page, end) {
			s.partCount++
			s.scanPart(middle.Key(), end, now)
			end = middle
		}
		s.scanPart(page.Resume, end, now)
	})
}

// isWorthHalving reports whether the rest of a part, up to end, needs several pages like this one.
func isWorthHalving(page txn.ReadResult, end keyspace.Position) bool {
	const minPageCount = 4
	resume := keyspace.GetPosition(page.Resume)
	return len(page.Rows) == 0 || end-resume >= minPageCount*(resume-keyspace.GetPosition(page.Rows[0].Key))
}

func (s *saleScan) finishPart(err error) {
	if s.err == nil {
		s.err = err
	}
	if s.partCount--; s.partCount > 0 {
		return
	}
	if s.err != nil {
		s.done(nil, s.err)
		return
	}
	var response *jorvikv1.GetSaleSummaryResponse
	var nextItemID string
	s.reader.Loop.Background(func() { response, nextItemID, err = s.summary.BuildResponse(maxPageBytes) }, func() {
		if err != nil {
			s.done(nil, err)
			return
		}
		if response.SnapshotTs = uint64(s.snapshotTS); nextItemID != "" {
			response.NextPageToken = s.tokens.encodePageToken(s.snapshotTS, append(s.tokens.start, nextItemID...))
		}
		s.done(response, nil)
	})
}
