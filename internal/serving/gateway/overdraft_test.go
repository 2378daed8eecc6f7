package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdraftGoesToWritersAndReadersInTurnAndInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newMemoryPool(testCapacity)
		classes := []callerClass{classReader, classReader, classReader, classReader, classWriter, classWriter}
		grants := make(chan int, len(classes))
		for index, class := range classes {
			go func() {
				r := &reservation{payer: payer{class: class}, account: pool.openAccount(nil)}
				if r.resize(t.Context(), testCapacity, 0) == nil {
					time.Sleep(time.Second)
					grants <- index
				}
				r.release()
			}()
			time.Sleep(7 * time.Millisecond)
		}
		for _, expected := range []int{0, 4, 1, 5, 2, 3} {
			require.Equal(t, expected, <-grants)
		}
	})
}

func TestWhatAWatchKeepsIsChargedOrKeepsTheOverdraft(t *testing.T) {
	const replySize = 1 << 20
	for _, test := range []struct {
		capacity, retainedCost int64
		expectedHolder         string
	}{{32 << 20, scanCost, "none"}, {replySize, scanCost, "call"}, {replySize, 0, "reply"}} {
		pool, call := newMemoryPool(test.capacity), &callMemory{retainedCost: test.retainedCost}
		require.NoError(t, call.open(t.Context(), &limitedConnection{account: pool.openAccount(nil)}, callCost, 0))
		require.NoError(t, call.beginWork(scanCost+watchResponseCost))
		require.NotNil(t, pool.overdraft.Load())
		reply := &reservation{account: call.account}
		reply.queueReply(replySize)
		call.endRead(reply)
		require.Same(t, map[string]*reservation{"call": &call.reservation, "reply": reply}[test.expectedHolder], pool.overdraft.Load())
		if test.expectedHolder == "none" {
			require.Equal(t, callCost+replySize+test.retainedCost, pool.usedBytes.Load())
		}
	}
}
