package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const testCapacity = 1 << 20

// reserveUntilDenied lets each budget in turn reserve size bytes, until none gets any.
func reserveUntilDenied(size int64, budgets ...*ConnectionBudget) {
	for isGranted := true; isGranted; {
		isGranted = false
		for _, a := range budgets {
			isGranted = (&Reservation{Budget: a}).TryResize(size) || isGranted
		}
	}
}

func TestGreedyConnectionsShareThePoolAndLeaveRoom(t *testing.T) {
	const size = 1 << 10
	for _, budgetCount := range []int64{1, 2, 100} {
		pool := NewPool(testCapacity)
		var budgets []*ConnectionBudget
		for range budgetCount {
			budgets = append(budgets, pool.OpenConnectionBudget(nil))
		}
		reserveUntilDenied(size, budgets...)
		for _, a := range budgets {
			require.InDelta(t, (testCapacity-marginFactor*size)/(budgetCount+1), a.heldBytes, 2*size)
		}
		require.True(t, (&Reservation{Budget: pool.OpenConnectionBudget(nil)}).TryResize(size/2), "a smaller request of another connection")
	}
}

func TestHealthCheckIsAdmittedToAFullPool(t *testing.T) {
	pool := NewPool(testCapacity)
	(&Reservation{Budget: pool.OpenConnectionBudget(nil)}).ForceGrowth(testCapacity)
	a := pool.OpenConnectionBudget(nil)
	require.False(t, (&Reservation{Budget: a}).TryResize(1))
	require.True(t, (&Reservation{Budget: a, IsHealthCheck: true}).TryResize(1<<10))
	require.False(t, (&Reservation{Budget: a, IsHealthCheck: true}).TryResize(testCapacity/healthShare))
}

func TestOneRequestAtATimeMayExceedThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(testCapacity)
		first, second := &Reservation{Budget: pool.OpenConnectionBudget(nil)}, &Reservation{Budget: pool.OpenConnectionBudget(nil)}
		require.NoError(t, first.Resize(t.Context(), 2*testCapacity, time.Second))
		require.Equal(t, ErrNoMemory, second.Resize(t.Context(), 2*testCapacity, time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(second.Resize(ctx, 2*testCapacity, time.Minute)))
		require.True(t, second.TryResize(testCapacity/4), "the oversized grant takes nothing from the others")

		reply := &Reservation{Budget: first.Budget}
		reply.QueueReply(1)
		first.TransferTo(reply)
		require.Same(t, reply, pool.oversizedGrant.Load())
		time.AfterFunc(time.Hour, reply.Release)
		require.NoError(t, second.Resize(t.Context(), 2*testCapacity, 0))
		second.Release()
		require.Nil(t, pool.oversizedGrant.Load())
		require.Zero(t, pool.usedBytes.Load())
	})
}

func TestClosedConnectionKeepsOnlyItsWork(t *testing.T) {
	pool := NewPool(testCapacity)
	a := pool.OpenConnectionBudget(nil)
	work, reply, lateReply := &Reservation{Budget: a}, &Reservation{Budget: a}, &Reservation{Budget: a}
	require.True(t, work.TryResize(100))
	reply.QueueReply(10)
	a.close()
	lateReply.QueueReply(1)
	require.EqualValues(t, 100, pool.usedBytes.Load())
	require.False(t, work.TryResize(101))
	reply.Release()
	work.TransferTo(lateReply)
	require.Zero(t, pool.usedBytes.Load())
	require.Empty(t, pool.budgets)
}

func TestOnlyTheLargestStalledConnectionsAreEvictedAndOnlyOnDemand(t *testing.T) {
	pool := NewPool(testCapacity)
	var evicted []string
	reserve := func(name string, size int64) *Reservation {
		r := new(Reservation)
		r.Budget = pool.OpenConnectionBudget(func() { evicted = append(evicted, name); r.Release() })
		r.ForceGrowth(size)
		return r
	}
	denyAndTick := func() {
		require.False(t, reserve("denied", 0).TryResize(testCapacity))
		pool.evictStalled()
	}
	reserve("small", testCapacity/stalledShare).BeginClientWait()
	sending := reserve("sending", testCapacity/4)
	sending.BeginClientWait()
	(&Reservation{Budget: reserve("not reading", testCapacity/3).Budget}).QueueReply(1)
	(&Reservation{Budget: reserve("working, with a health watch", testCapacity/2).Budget}).BeginClientWait()
	for range stallTickCount - 1 {
		denyAndTick()
	}
	pool.evictStalled()
	require.False(t, sending.TryResize(testCapacity))
	pool.evictStalled()
	require.Empty(t, evicted)
	reserve("recent", testCapacity/2).BeginClientWait()
	denyAndTick()
	require.Equal(t, []string{"not reading", "sending"}, evicted)
}

func TestStalledHolderOfTheOversizedGrantIsEvicted(t *testing.T) {
	pool, isEvicted := NewPool(testCapacity), false
	r := &Reservation{Budget: pool.OpenConnectionBudget(func() { isEvicted = true })}
	require.NoError(t, r.Resize(t.Context(), testCapacity, 0))
	r.BeginClientWait()
	for range stallTickCount {
		require.False(t, (&Reservation{Budget: pool.OpenConnectionBudget(nil)}).TryResize(testCapacity))
		pool.evictStalled()
	}
	require.True(t, isEvicted)
}

func TestReadersLeaveAQuarterOfThePool(t *testing.T) {
	pool := NewPool(testCapacity)
	for range testCapacity / 64 {
		(&Reservation{Owner: Owner{Class: ClassReader}, Budget: pool.OpenConnectionBudget(nil)}).TryResize(64)
	}
	require.InDelta(t, testCapacity*3/4, pool.usedBytes.Load(), testCapacity/100)
	require.True(t, (&Reservation{Budget: pool.OpenConnectionBudget(nil)}).TryResize(testCapacity/16))
}

func TestPagesThatNeverFinishDelayNoOrderOfTheirConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, pageCount = 1 << 30, 10_000
		connection := &Connection{Budget: NewPool(capacity).OpenConnectionBudget(nil)}
		for range pageCount {
			go func() {
				var page Call
				if page.Open(t.Context(), connection, CallCost, 0) == nil {
					if page.MarkAsPage(); page.BeginWork(100*StoredOrderCost) != nil {
						page.Release()
					}
				}
			}()
			synctest.Wait()
		}
		startedAt := time.Now()
		for range 10 {
			require.NoError(t, (&Reservation{Budget: connection.Budget}).Resize(t.Context(), 1000*OrderCost, time.Minute))
		}
		require.Zero(t, time.Since(startedAt))
		time.Sleep(2 * memoryTimeout)
	})
}
