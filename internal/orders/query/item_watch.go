package query

import (
	"cmp"
	"maps"
	"slices"
	"time"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
	"github.com/jorvik-market/jorvik/internal/orders/schema"
)

// itemPollInterval is how often a gateway reads the items that are watched.
const itemPollInterval = 100 * time.Millisecond

// sharedPollTimeout is how long watchers wait for one another's items.
const sharedPollTimeout = 250 * time.Millisecond

// itemPoll is one watcher's part of the next read. The Reader's loop owns the list of them.
type itemPoll struct {
	itemIDs []string
	done    func(*jorvikv1.WatchItemsResponse, error)
}

// PollItems returns the existing items of a WatchItems request at a fresh snapshot. All the calls of
// one interval share their reads, and the items in their responses, which they must not modify.
func (r *Reader) PollItems(request *jorvikv1.WatchItemsRequest, done func(*jorvikv1.WatchItemsResponse, error)) {
	err := cmp.Or(schema.ValidateBatchSize("item_ids", len(request.ItemIds)), schema.ValidateIdentifiers("item_ids", request.ItemIds))
	if len(request.ItemIds) == 0 {
		err = apierror.NewInvalidError("item_ids is empty")
	}
	if err != nil {
		done(nil, err)
		return
	}
	r.Loop.Post(func() {
		if r.itemPolls = append(r.itemPolls, itemPoll{request.ItemIds, done}); len(r.itemPolls) == 1 {
			r.Loop.After(max(r.itemsPolledAt+itemPollInterval-r.Runtime.Now(), 0), r.startItemPolls)
		}
	})
}

// startItemPolls puts each watcher's items into one read, so that they have one snapshot.
func (r *Reader) startItemPolls() {
	polls := r.itemPolls
	r.itemPolls, r.itemsPolledAt = nil, r.Runtime.Now()
	for len(polls) > 0 {
		itemIDs, count := map[string]struct{}{}, 0
		for ; count < len(polls) && len(itemIDs) <= jorvikv1.MaxBatchSize; count++ {
			for _, itemID := range polls[count].itemIDs {
				itemIDs[itemID] = struct{}{}
			}
		}
		r.readPolledItems(slices.Sorted(maps.Keys(itemIDs)), polls[:count])
		polls = polls[count:]
	}
}

func (r *Reader) readPolledItems(itemIDs []string, polls []itemPoll) {
	isDivided := false
	timer := r.Loop.After(sharedPollTimeout, func() {
		if isDivided = len(polls) > 1; isDivided {
			r.readItemsSeparately(itemIDs, polls)
		}
	})
	r.readOnLoop(&jorvikv1.ReadSnapshotRequest{ItemIds: itemIDs}, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		if timer.Stop(); isDivided {
			return
		}
		if err != nil && len(polls) > 1 {
			r.readItemsSeparately(itemIDs, polls)
			return
		}
		items := make(map[string]*jorvikv1.Item, len(itemIDs))
		for _, item := range snapshot.GetItems() {
			items[item.ItemId] = item
		}
		for _, poll := range polls {
			poll.sendItems(snapshot.GetSnapshotTs(), items, err)
		}
	})
}

// readItemsSeparately reads each item on its own, all at one fresh snapshot, so that a watcher waits only for its own.
func (r *Reader) readItemsSeparately(itemIDs []string, polls []itemPoll) {
	r.readOnLoop(new(jorvikv1.ReadSnapshotRequest), func(fresh *jorvikv1.ReadSnapshotResponse, err error) {
		if err != nil {
			for _, poll := range polls {
				poll.done(nil, err)
			}
			return
		}
		reads := separateItemReads{
			snapshotTS: fresh.SnapshotTs,
			items:      map[string]*jorvikv1.Item{},
			errs:       map[string]error{},
			waiting:    map[string][]waitingPoll{},
		}
		for _, poll := range polls {
			reads.advancePoll(waitingPoll{itemPoll: poll})
		}
		for _, itemID := range itemIDs {
			r.readOnLoop(
				&jorvikv1.ReadSnapshotRequest{SnapshotTs: fresh.SnapshotTs, ItemIds: []string{itemID}},
				func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
					reads.finishItem(itemID, cmp.Or(snapshot.GetItems()...), err)
				},
			)
		}
	})
}

func (r *Reader) readOnLoop(request *jorvikv1.ReadSnapshotRequest, done func(*jorvikv1.ReadSnapshotResponse, error)) {
	r.readValidSnapshot(request, func(snapshot *jorvikv1.ReadSnapshotResponse, err error) {
		r.Loop.Post(func() { done(snapshot, err) })
	})
}

func (p itemPoll) sendItems(snapshotTS uint64, items map[string]*jorvikv1.Item, err error) {
	response := &jorvikv1.WatchItemsResponse{SnapshotTs: snapshotTS}
	for _, itemID := range p.itemIDs {
		if item := items[itemID]; item != nil {
			response.Items = append(response.Items, item)
		}
	}
	p.done(response, err)
}

// separateItemReads answers each poll once its items have been read. Its maps are by item ID.
type separateItemReads struct {
	snapshotTS uint64
	items      map[string]*jorvikv1.Item
	// errs has an entry for every finished read.
	errs    map[string]error
	waiting map[string][]waitingPoll
}

// waitingPoll has the results of its first readCount items.
type waitingPoll struct {
	itemPoll
	readCount int
}

func (r *separateItemReads) advancePoll(poll waitingPoll) {
	var err error
	for ; poll.readCount < len(poll.itemIDs) && err == nil; poll.readCount++ {
		var isFinished bool
		itemID := poll.itemIDs[poll.readCount]
		if err, isFinished = r.errs[itemID]; !isFinished {
			r.waiting[itemID] = append(r.waiting[itemID], poll)
			return
		}
	}
	poll.sendItems(r.snapshotTS, r.items, err)
}

func (r *separateItemReads) finishItem(itemID string, item *jorvikv1.Item, err error) {
	r.items[itemID], r.errs[itemID] = item, err
	for _, poll := range r.waiting[itemID] {
		r.advancePoll(poll)
	}
	delete(r.waiting, itemID)
}
