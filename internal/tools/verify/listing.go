package verify

import (
	"context"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/tools/gatewaypool"
)

type page interface {
	snapshotMessage
	GetNextPageToken() string
}

// readPages calls readPage until the last page. Each must have *snapshotTS, which the first sets if it is 0.
func readPages(snapshotTS *uint64, readPage func(token string) (page, error)) error {
	for token := ""; ; {
		next, err := readPage(token)
		if err != nil {
			return err
		}
		if *snapshotTS != 0 && next.GetSnapshotTs() != *snapshotTS {
			return status.Errorf(codeProtocolError, "pages have snapshot_ts %d and %d", *snapshotTS, next.GetSnapshotTs())
		}
		if *snapshotTS, token = next.GetSnapshotTs(), next.GetNextPageToken(); token == "" {
			return nil
		}
	}
}

func listAllOrders(ctx context.Context, gateway *gatewaypool.Gateway, first *jorvikv1.ListOrdersRequest) (*jorvikv1.ListOrdersResponse, error) {
	request, all := proto.CloneOf(first), &jorvikv1.ListOrdersResponse{}
	return all, readPages(&all.SnapshotTs, func(token string) (page, error) {
		request.PageToken = token
		response, err := gateway.ListOrders(ctx, request)
		all.Orders = append(all.Orders, response.GetOrders()...)
		return response, err
	})
}

// listAllEntries omits token_name, which a client does not know.
func listAllEntries(ctx context.Context, gateway *gatewaypool.Gateway, first *jorvikv1.ListLedgerEntriesRequest) (*jorvikv1.ListLedgerEntriesResponse, error) {
	request, all := proto.CloneOf(first), &jorvikv1.ListLedgerEntriesResponse{}
	return all, readPages(&all.SnapshotTs, func(token string) (page, error) {
		request.PageToken = token
		response, err := gateway.ListLedgerEntries(ctx, request)
		for _, entry := range response.GetEntries() {
			entry.TokenName, all.Entries = "", append(all.Entries, entry)
		}
		return response, err
	})
}

// listAllItems reads every partition at the snapshot of the first.
func listAllItems(ctx context.Context, gateway *gatewaypool.Gateway, first *jorvikv1.ListItemsRequest) (*jorvikv1.ListItemsResponse, error) {
	request, all := proto.CloneOf(first), &jorvikv1.ListItemsResponse{}
	for ; request.PartitionIndex < request.PartitionCount; request.PartitionIndex++ {
		request.SnapshotTs = all.SnapshotTs
		if err := readPages(&all.SnapshotTs, func(token string) (page, error) {
			request.PageToken = token
			response, err := gateway.ListItems(ctx, request)
			all.Items = append(all.Items, response.GetItems()...)
			return response, err
		}); err != nil {
			return nil, err
		}
	}
	return all, nil
}
