package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOversizedGrantGoesToWritersAndReadersInTurnAndInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(testCapacity)
		classes := []Class{ClassReader, ClassReader, ClassReader, ClassReader, ClassWriter, ClassWriter}
		grants := make(chan int, len(classes))
		for index, class := range classes {
			go func() {
				r := &Reservation{Owner: Owner{Class: class}, Budget: pool.OpenConnectionBudget(nil)}
				if r.Resize(t.Context(), testCapacity, 0) == nil {
					time.Sleep(time.Second)
					grants <- index
				}
				r.Release()
			}()
			time.Sleep(7 * time.Millisecond)
		}
		for _, expected := range []int{0, 4, 1, 5, 2, 3} {
			require.Equal(t, expected, <-grants)
		}
	})
}

func TestWhatAWatchKeepsIsChargedOrKeepsTheOversizedGrant(t *testing.T) {
	const replySize = 1 << 20
	for _, test := range []struct {
		capacity, retainedCost int64
		expectedHolder         string
	}{{32 << 20, ScanCost, "none"}, {replySize, ScanCost, "call"}, {replySize, 0, "reply"}} {
		pool, call := NewPool(test.capacity), &Call{RetainedCost: test.retainedCost}
		require.NoError(t, call.Open(t.Context(), &Connection{Budget: pool.OpenConnectionBudget(nil)}, CallCost, 0))
		require.NoError(t, call.BeginWork(ScanCost+WatchResponseCost))
		require.NotNil(t, pool.oversizedGrant.Load())
		reply := &Reservation{Budget: call.Budget}
		reply.QueueReply(replySize)
		call.EndRead(reply)
		require.Same(t, map[string]*Reservation{"call": &call.Reservation, "reply": reply}[test.expectedHolder], pool.oversizedGrant.Load())
		if test.expectedHolder == "none" {
			require.Equal(t, CallCost+replySize+test.retainedCost, pool.usedBytes.Load())
		}
	}
}
