package query

import (
	"fmt"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// SummarizeRows implements AdminService.SummarizeRows.
func (r *Reader) SummarizeRows(request *jorvikv1.SummarizeRowsRequest, done func(*jorvikv1.SummarizeRowsResponse, error)) {
	if request.Seed == 0 {
		done(nil, apierror.NewInvalidError("seed is required"))
		return
	}
	summaries := listing[[]byte]{
		keyRange:      newTableRange(fmt.Sprint("summaries ", request.Seed), schema.Tables[0].ID, schema.Tables[len(schema.Tables)-1].ID),
		includeFences: true,
		summarySeed:   request.Seed,
		decodeElement: func(_ keyspace.Timestamp, rows []kv.Row) ([]byte, int, bool, error) {
			return rows[0].Value, 1, true, nil
		},
	}
	respondWithPage(r, request, summaries, done, func(p page[[]byte]) *jorvikv1.SummarizeRowsResponse {
		return &jorvikv1.SummarizeRowsResponse{SnapshotTs: p.snapshotTS, Summaries: p.elements, NextPageToken: p.nextPageToken}
	})
}
