package referencestore

import (
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// WatchOrders implements OrderService. Its first partition has all orders.
func (s *Store) WatchOrders(request *jorvikv1.WatchOrdersRequest, stream jorvikv1.OrderService_WatchOrdersServer) error {
	for response := s.listChanges(request, request.AfterTs); ; response = s.listChanges(request, response.ResolvedTs) {
		if err := stream.Send(response); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *Store) listChanges(request *jorvikv1.WatchOrdersRequest, afterTS uint64) *jorvikv1.WatchOrdersResponse {
	defer s.lock()()
	response := &jorvikv1.WatchOrdersResponse{ResolvedTs: s.clock}
	for _, versions := range s.orders {
		if latest := versions[len(versions)-1]; latest.commitTS > afterTS && request.PartitionIndex == 0 {
			response.Orders = append(response.Orders, latest.row)
		}
	}
	return response
}
