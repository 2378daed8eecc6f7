package query

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/kv/txn"
	"github.com/jorvik-market/jorvik/internal/orders/apierror"
)

// holdIgnoringMetadata accepts holds of snapshots, and never answers them.
type holdIgnoringMetadata struct{ Metadata }

func (holdIgnoringMetadata) HoldSnapshot(keyspace.Timestamp, func(error)) {}

func newPromptStore() *clockStore {
	c := newClockStore(func() time.Duration { return time.Millisecond })
	c.service.Metadata = holdIgnoringMetadata{}
	return c
}

// partialStore never answers a read of the item "unavailable".
type partialStore struct{ *clockStore }

func (p partialStore) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if !bytes.Contains(bytes.Join(keys, nil), []byte("unavailable")) {
		p.clockStore.Read(snapshotTS, keys, done)
	}
}

// refusingStore refuses a read of a key that contains "unavailable" after delay.
type refusingStore struct {
	*clockStore
	delay time.Duration
}

func (r refusingStore) Read(snapshotTS keyspace.Timestamp, keys [][]byte, done func(txn.ReadResult)) {
	if bytes.Contains(bytes.Join(keys, nil), []byte("unavailable")) {
		r.After(r.delay, func() { done(txn.ReadResult{Err: apierror.ErrOverloaded}) })
	} else {
		r.clockStore.Read(snapshotTS, keys, done)
	}
}

func TestWatcherDoesNotWaitForAnotherWatchersItem(t *testing.T) {
	c := newPromptStore()
	c.service.Coordinator = partialStore{c}
	requireHealthyWatcherIsAnswered(t, c)
}

func TestWatcherDoesNotFailForAnotherWatchersItem(t *testing.T) {
	c := newPromptStore()
	c.service.Coordinator = refusingStore{c, sharedPollTimeout / 2}
	requireHealthyWatcherIsAnswered(t, c)
}

func requireHealthyWatcherIsAnswered(t *testing.T, c *clockStore) {
	var answered [][]string
	for _, itemIDs := range [][]string{{"lamp", "unavailable"}, {"rug", "lamp"}} {
		c.service.PollItems(&jorvikv1.WatchItemsRequest{ItemIds: itemIDs}, func(response *jorvikv1.WatchItemsResponse, err error) {
			if slices.Contains(itemIDs, "unavailable") {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			require.Len(t, response.Items, 2)
			answered = append(answered, []string{response.Items[0].ItemId, response.Items[1].ItemId})
		})
	}
	c.RunFor(time.Second)
	require.Equal(t, [][]string{{"rug", "lamp"}}, answered)
}
