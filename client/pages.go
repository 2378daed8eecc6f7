package client

import (
	"context"
	"iter"
	"time"
)

// The first page is small, for callers that need only a few rows.
const firstPageSize, pageSize = 500, 5000

// snapshotRenewalInterval is far below the ten minutes for which a read holds its snapshot.
const snapshotRenewalInterval = time.Minute

// pageRequest has the fields that all paged requests share.
type pageRequest struct {
	snapshotTS   uint64
	size         int32
	token        string
	index, count uint32 // The partition.
}

// pageHeader is implemented by all paged responses.
type pageHeader interface {
	GetSnapshotTs() uint64
	GetNextPageToken() string
}

type pageFetcher[Row any] func(context.Context, pageRequest) ([]Row, pageHeader, error)

type page[Row any] struct {
	rows   []Row
	isLast bool // Of its partition.
	err    error
}

// iteratePages yields the rows of all pages. While the caller consumes one page, it holds at most one
// more for each partition.
func iteratePages[Row any](ctx context.Context, snapshotTS uint64, partitionCount int, fetchPage pageFetcher[Row]) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// A separate signal, so that a cancelled ctx still delivers its error.
		pages, ended := make(chan page[Row]), make(chan struct{})
		defer close(ended)
		// The first page selects the snapshot, and spares a small table the partitions.
		rows, header, err := fetchPage(ctx, pageRequest{snapshotTS: snapshotTS, size: firstPageSize})
		current := page[Row]{rows: rows, isLast: header.GetNextPageToken() == "", err: err}
		if !current.isLast {
			go renewSnapshot(ctx, fetchPage, header.GetSnapshotTs())
		}
		remainingCount := 1
		switch {
		case current.isLast:
		case partitionCount <= 1:
			go fetchPages(ctx, fetchPage, pageRequest{snapshotTS: snapshotTS, token: header.GetNextPageToken()}, pages, ended)
		default:
			current.rows, remainingCount = nil, partitionCount
			for index := range uint32(partitionCount) {
				go fetchPages(ctx, fetchPage, pageRequest{snapshotTS: header.GetSnapshotTs(), index: index, count: uint32(partitionCount)}, pages, ended)
			}
		}
		for ; current.yieldRows(yield); current = <-pages {
			if current.isLast {
				if remainingCount--; remainingCount == 0 {
					return
				}
			}
		}
	}
}

// renewSnapshot holds snapshotTS until ctx ends. Only a read does so, and a slow caller causes none for a long time.
func renewSnapshot[Row any](ctx context.Context, fetchPage pageFetcher[Row], snapshotTS uint64) {
	for sleep(ctx, snapshotRenewalInterval) {
		_, _, _ = fetchPage(ctx, pageRequest{snapshotTS: snapshotTS, size: 1}) // The next page reports a lasting error.
	}
}

// fetchPages sends the pages of one partition, from request on.
func fetchPages[Row any](ctx context.Context, fetchPage pageFetcher[Row], request pageRequest, pages chan<- page[Row], ended <-chan struct{}) {
	request.size = pageSize
	for isLast := false; !isLast; {
		rows, header, err := fetchPage(ctx, request)
		request.token = header.GetNextPageToken()
		isLast = request.token == ""
		select {
		case pages <- page[Row]{rows, isLast, err}:
		case <-ended:
			return
		}
	}
}

// yieldRows reports whether the iteration continues.
func (p page[Row]) yieldRows(yield func(Row, error) bool) bool {
	if p.err != nil {
		var zero Row
		yield(zero, p.err)
		return false
	}
	for _, row := range p.rows {
		if !yield(row, nil) {
			return false
		}
	}
	return true
}
