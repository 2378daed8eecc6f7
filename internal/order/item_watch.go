package order

import (
	"cmp"
	"maps"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

// itemPollInterval is how often a gateway reads the items that are watched.
const itemPollInterval = 100 * time.Millisecond

// itemPoll is one watcher's part of the next read. The Service's loop owns the list of them.
type itemPoll struct {
	itemIDs []string
	done    func(*jorvikv1.WatchItemsResponse, error)
}

// PollItems returns the existing items of a WatchItems request at a fresh snapshot. All the calls of
// one interval share their reads, and the items in their responses, which they must not modify.
func (s *Service) PollItems(request *jorvikv1.WatchItemsRequest, done func(*jorvikv1.WatchItemsResponse, error)) {
	err := cmp.Or(validateBatchSize("item_ids", len(request.ItemIds)), validateIdentifiers("item_ids", request.ItemIds))
	if len(request.ItemIds) == 0 {
		err = newInvalidError("item_ids is empty")
	}
	if err != nil {
		done(nil, err)
		return
	}
	s.loop.Post(func() {
		if s.itemPolls = append(s.itemPolls, itemPoll{request.ItemIds, done}); len(s.itemPolls) == 1 {
			s.loop.After(max(s.itemsPolledAt+itemPollInterval-s.Runtime.Now(), 0), s.startItemPolls)
		}
	})
}

// startItemPolls puts each watcher's items into one read, so that they have one snapshot.
func (s *Service) startItemPolls() {
	polls := s.itemPolls
	s.itemPolls, s.itemsPolledAt = nil, s.Runtime.Now()
	for len(polls) > 0 {
		itemIDs, count := map[string]struct{}{}, 0
		for ; count < len(polls) && len(itemIDs) <= jorvikv1.MaxBatchSize; count++ {
			for _, itemID := range polls[count].itemIDs {
				itemIDs[itemID] = struct{}{}
			}
		}
		s.readPolledItems(slices.Sorted(maps.Keys(itemIDs)), polls[:count])
		polls = polls[count:]
	}
}

func (s *Service) readPolledItems(itemIDs []string, polls []itemPoll) {
	s.readValidSnapshot(&jorvikv1.ReadSnapshotRequest{ItemIds: itemIDs}, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		s.loop.Post(func() {
			items := make(map[string]*jorvikv1.Item, len(itemIDs))
			for _, item := range snapshot.GetItems() {
				items[item.ItemId] = item
			}
			for _, poll := range polls {
				response := &jorvikv1.WatchItemsResponse{SnapshotTs: snapshot.GetSnapshotTs()}
				for _, itemID := range poll.itemIDs {
					if item := items[itemID]; item != nil {
						response.Items = append(response.Items, item)
					}
				}
				poll.done(response, err)
			}
		})
	})
}
