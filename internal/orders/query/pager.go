package query

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/flow"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/base/wire"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

const (
	defaultPageSize = 100
	// maxPageBytes bounds the encoded size of a page's elements, so that the response with its
	// page token has at most 3 MiB. gRPC clients accept 4 MiB by default.
	maxPageBytes = 3<<20 - 4<<10
	// maxTagAndLengthSize is what an element's field adds to its encoding.
	maxTagAndLengthSize = 4
	// A page ends early after this much work.
	maxScannedRowCount = 200_000
	maxScanDuration    = 3 * time.Second
)

// ErrMalformedPageToken is the error of a page_token that no page of this call has returned.
var ErrMalformedPageToken = apierror.NewInvalidError("page_token is malformed, or was issued for another call or other filters")

// pageRequest is what the requests of all paged calls share.
type pageRequest interface {
	GetSnapshotTs() uint64
	GetPageSize() int32
	GetPageToken() string
	partitionRequest
}

type partitionRequest interface {
	GetPartitionIndex() uint32
	GetPartitionCount() uint32
}

// listing describes the elements of a paged call.
type listing[T any] struct {
	keyRange
	includeFences bool
	changedAfter  keyspace.Timestamp
	// summarySeed is the scans' kv.ScanFilter.SummarySeed.
	summarySeed uint64
	// decodeElement decodes the element that starts at rows[0]. It returns the
	// number of rows that it consumed, or 0 if it needs more rows, and whether the
	// element belongs to the listing.
	decodeElement func(snapshotTS keyspace.Timestamp, rows []kv.Row) (element T, rowCount int, isListed bool, err error)
}

// keyRange is the keys [start, end) of a listing, which may span tables.
type keyRange struct {
	// scope names the call and its filters. A page token is valid only in its scope.
	scope      string
	start, end []byte
	// clusterID is part of the page tokens.
	clusterID meta.ClusterID
}

func newTableRange(scope string, first, last keyspace.Table) keyRange {
	return keyRange{scope: scope, start: first.Range().Start.Key(), end: last.Range().End.Key()}
}

// encodePageToken returns the token of the page that starts at key. Its checksum
// detects damage and use with another call. It is no secret: a token grants
// nothing that the call itself does not.
func (r keyRange) encodePageToken(snapshotTS keyspace.Timestamp, key []byte) string {
	token := append(wire.AppendUint64(wire.AppendUint64(nil, r.clusterID), snapshotTS), key...)
	checksum := xxhash.Sum64(append(wire.AppendBytes(nil, r.scope), token...))
	return base64.RawURLEncoding.EncodeToString(append(wire.AppendUint64(nil, checksum), token...))
}

// decodePageToken refuses a token that names another cluster than clusterID.
func (r keyRange) decodePageToken(token string, clusterID meta.ClusterID) (snapshotTS keyspace.Timestamp, key []byte, err error) {
	data, err := base64.RawURLEncoding.DecodeString(token)
	reader := wire.NewReader(data)
	reader.Uint64() // The checksum, which encoding again verifies.
	r.clusterID, snapshotTS = meta.ClusterID(reader.Uint64()), keyspace.Timestamp(reader.Uint64())
	key = reader.Rest()
	if err != nil || snapshotTS == 0 || !kv.IsValidKey(key) || r.encodePageToken(snapshotTS, key) != token ||
		bytes.Compare(key, r.start) < 0 || bytes.Compare(key, r.end) >= 0 {
		return 0, nil, ErrMalformedPageToken
	}
	if r.clusterID != clusterID {
		return 0, nil, status.Errorf(
			codes.OutOfRange,
			"page_token is from cluster %v, but the gateway serves cluster %v",
			r.clusterID,
			clusterID,
		)
	}
	return snapshotTS, key, nil
}

// page is the result of a paged call.
type page[T any] struct {
	snapshotTS    uint64
	elements      []T
	nextPageToken string
}

// pager fills one page with consecutive scans.
type pager[T any] struct {
	listing[T]
	reader   *Reader
	pageSize int
	// hashes is the partition, as positions relative to the start of each table.
	hashes   keyspace.Range
	deadline time.Duration
	done     func(page[T], error)

	snapshotTS keyspace.Timestamp
	// cursor is the first key that has not been scanned, or nil at the end.
	cursor []byte
	// pendingRows were scanned, and are not part of elements.
	pendingRows     []kv.Row
	elements        []T
	byteCount       int
	scannedRowCount int
}

func listPage[T any](r *Reader, request pageRequest, l listing[T], done func(page[T], error)) {
	l.clusterID = r.Metadata.GetClusterID()
	p := &pager[T]{
		listing: l, reader: r, done: done, cursor: l.start,
		snapshotTS: keyspace.Timestamp(request.GetSnapshotTs()),
		deadline:   r.Runtime.Now() + maxScanDuration,
	}
	if err := p.applyRequest(request); err != nil {
		done(page[T]{}, err)
		return
	}
	if p.snapshotTS != 0 || r.Metadata.GetFirstTaggedTS() == 0 {
		p.scanRows()
		return
	}
	r.ReadCursorSnapshot(func(fresh txn.ReadResult) {
		if fresh.Err != nil {
			done(page[T]{}, apierror.ConvertError(fresh.Err))
			return
		}
		p.snapshotTS = fresh.SnapshotTS
		p.scanRows()
	})
}

// respondWithPage is listPage for a call whose response is built from the page alone.
func respondWithPage[T, Response any](
	r *Reader,
	request pageRequest,
	l listing[T],
	done func(*Response, error),
	buildResponse func(page[T]) *Response,
) {
	listPage(r, request, l, func(p page[T], err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(buildResponse(p), nil)
	})
}

// GetPartitionHashes returns a partition as positions relative to the start of a table.
func GetPartitionHashes(request partitionRequest) (keyspace.Range, error) {
	index, count := keyspace.Position(request.GetPartitionIndex()), keyspace.Position(max(request.GetPartitionCount(), 1))
	switch {
	case count > jorvikv1.MaxPartitionCount:
		return keyspace.Range{}, apierror.NewInvalidError("partition_count is %d; the maximum is %d", count, jorvikv1.MaxPartitionCount)
	case index >= count:
		return keyspace.Range{}, apierror.NewInvalidError("partition_index is %d; the maximum is %d", index, count-1)
	}
	return keyspace.Range{Start: index << 32 / count, End: (index + 1) << 32 / count}, nil
}

func getPageSize(request pageRequest) (int, error) {
	if request.GetPageSize() < 0 {
		return 0, apierror.NewInvalidError("page_size is %d; the minimum is 0", request.GetPageSize())
	}
	return min(cmp.Or(int(request.GetPageSize()), defaultPageSize), jorvikv1.MaxBatchSize), nil
}

func (p *pager[T]) applyRequest(request pageRequest) (err error) {
	if p.pageSize, err = getPageSize(request); err != nil {
		return err
	}
	if p.hashes, err = GetPartitionHashes(request); err != nil {
		return err
	}
	if request.GetPartitionCount() > 1 {
		p.scope += fmt.Sprintf(" partition %d/%d", request.GetPartitionIndex(), request.GetPartitionCount())
	}
	if token := request.GetPageToken(); token != "" {
		p.snapshotTS, p.cursor, err = p.decodePageToken(token, p.reader.Metadata.GetClusterID())
	}
	return err
}

// scanRows scans from the cursor, within the partition's part of the cursor's table.
func (p *pager[T]) scanRows() {
	table := keyspace.Table(p.cursor[0]).Range()
	end := slices.MinFunc([][]byte{p.end, (table.Start + p.hashes.End).Key()}, bytes.Compare)
	start := slices.MaxFunc([][]byte{p.cursor, (table.Start + p.hashes.Start).Key()}, bytes.Compare)
	if bytes.Compare(start, end) >= 0 {
		p.done(page[T]{}, apierror.NewInvalidError("page_token is outside the partition"))
		return
	}
	var nextCursor []byte
	if bytes.Compare(table.End.Key(), p.end) < 0 {
		nextCursor = table.End.Key()
	}
	// The limit doubles while the rows scanned so far yield too few elements.
	limit := min(max(p.pageSize-len(p.elements)+schema.LedgerKeyCount, p.scannedRowCount), flow.MaxScanRows)
	request := txn.ScanRequest{SnapshotTS: p.snapshotTS, Start: start, End: end, Limit: limit, IncludeFences: p.includeFences}
	if request.Filter.ChangedAfter = p.changedAfter; p.summarySeed != 0 {
		request.Filter.SummarySeed, request.Limit = p.summarySeed, flow.MaxScanRows
	}
	p.reader.Coordinator.Scan(request, func(result txn.ReadResult) {
		if result.Err != nil {
			p.done(page[T]{}, apierror.ConvertError(result.Err))
			return
		}
		p.snapshotTS, p.cursor = result.SnapshotTS, result.Resume
		if p.cursor == nil || bytes.Compare(p.cursor, end) >= 0 {
			p.cursor = nextCursor
		}
		var isFull bool
		var err error
		p.reader.RunDecoder(len(result.Rows), func() { isFull, err = p.consumeRows(result.Rows) }, func() { p.continuePage(isFull, err) })
	})
}

// consumeRows reports the page as full only when it finds an element that does
// not fit, so that a listing does not end with an empty page.
func (p *pager[T]) consumeRows(rows []kv.Row) (isFull bool, err error) {
	p.scannedRowCount += len(rows)
	if len(p.pendingRows) > 0 {
		rows = slices.Concat(p.pendingRows, rows)
	}
	for p.pendingRows = rows; len(p.pendingRows) > 0; {
		element, rowCount, isListed, err := p.decodeElement(p.snapshotTS, p.pendingRows)
		if err != nil || rowCount == 0 {
			return false, err
		}
		if isListed {
			size := measureElement(element, p.pendingRows[0])
			if len(p.elements) == p.pageSize || p.byteCount+size > maxPageBytes {
				return true, nil
			}
			p.elements = append(p.elements, element)
			p.byteCount += size
		}
		p.pendingRows = p.pendingRows[rowCount:]
	}
	return false, nil
}

// measureElement bounds the size of element, which starts at row, in a response.
func measureElement[T any](element T, row kv.Row) int {
	if message, isMessage := any(element).(interface{ SizeVT() int }); isMessage {
		return max(EstimateResponseSize(row), maxTagAndLengthSize+message.SizeVT())
	}
	return EstimateResponseSize(row)
}

// EstimateResponseSize approximates the encoded size of a row's element. Protobuf's
// tags can double the size of an order's shortest lines.
func EstimateResponseSize(row kv.Row) int { return 32 + len(row.Key) + 2*len(row.Value) }

func (p *pager[T]) continuePage(isFull bool, err error) {
	if err == nil && !isFull && p.cursor == nil && len(p.pendingRows) > 0 {
		identifier, _, _ := schema.SplitKey(p.pendingRows[0].Key)
		err = apierror.NewCorruptionError("initial value of", string(identifier))
	}
	if err != nil {
		p.done(page[T]{}, err)
		return
	}
	if !isFull && p.cursor != nil && p.scannedRowCount < maxScannedRowCount && p.reader.Runtime.Now() < p.deadline {
		p.scanRows()
		return
	}
	p.reader.holdSnapshot(p.snapshotTS)
	result := page[T]{snapshotTS: uint64(p.snapshotTS), elements: p.elements}
	if len(p.pendingRows) > 0 {
		p.cursor = p.pendingRows[0].Key
	}
	if p.cursor != nil {
		result.nextPageToken = p.encodePageToken(p.snapshotTS, p.cursor)
	}
	p.done(result, nil)
}
