package gateway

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

// reserveUntilDenied lets each account in turn reserve size bytes, until none gets any.
func reserveUntilDenied(size int64, accounts ...*account) {
	for isGranted := true; isGranted; {
		isGranted = false
		for _, a := range accounts {
			isGranted = (&reservation{account: a}).tryResize(size) || isGranted
		}
	}
}

func TestGreedyConnectionsShareThePoolAndLeaveRoom(t *testing.T) {
	const size = 1 << 10
	for _, accountCount := range []int64{1, 2, 100} {
		pool := newMemoryPool(testCapacity)
		var accounts []*account
		for range accountCount {
			accounts = append(accounts, pool.openAccount(nil))
		}
		reserveUntilDenied(size, accounts...)
		for _, a := range accounts {
			require.InDelta(t, (testCapacity-marginFactor*size)/(accountCount+1), a.heldBytes, 2*size)
		}
		require.True(t, (&reservation{account: pool.openAccount(nil)}).tryResize(size/2), "a smaller request of another connection")
	}
}

func TestHealthCheckIsAdmittedToAFullPool(t *testing.T) {
	pool := newMemoryPool(testCapacity)
	(&reservation{account: pool.openAccount(nil)}).forceGrowth(testCapacity)
	a := pool.openAccount(nil)
	require.False(t, (&reservation{account: a}).tryResize(1))
	require.True(t, (&reservation{account: a, isHealthCheck: true}).tryResize(1<<10))
	require.False(t, (&reservation{account: a, isHealthCheck: true}).tryResize(testCapacity/healthShare))
}

func TestOneRequestAtATimeMayExceedThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newMemoryPool(testCapacity)
		first, second := &reservation{account: pool.openAccount(nil)}, &reservation{account: pool.openAccount(nil)}
		require.NoError(t, first.resize(t.Context(), 2*testCapacity, time.Second))
		require.Equal(t, errNoMemory, second.resize(t.Context(), 2*testCapacity, time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, codes.DeadlineExceeded, status.Code(second.resize(ctx, 2*testCapacity, time.Minute)))
		require.True(t, second.tryResize(testCapacity/4), "the overdraft takes nothing from the others")

		reply := &reservation{account: first.account}
		reply.queueReply(1)
		first.transferTo(reply)
		require.Same(t, reply, pool.overdraft.Load())
		time.AfterFunc(time.Hour, reply.release)
		require.NoError(t, second.resize(t.Context(), 2*testCapacity, 0))
		second.release()
		require.Nil(t, pool.overdraft.Load())
		require.Zero(t, pool.usedBytes.Load())
	})
}

func TestClosedConnectionKeepsOnlyItsWork(t *testing.T) {
	pool := newMemoryPool(testCapacity)
	a := pool.openAccount(nil)
	work, reply, lateReply := &reservation{account: a}, &reservation{account: a}, &reservation{account: a}
	require.True(t, work.tryResize(100))
	reply.queueReply(10)
	a.close()
	lateReply.queueReply(1)
	require.EqualValues(t, 100, pool.usedBytes.Load())
	require.False(t, work.tryResize(101))
	reply.release()
	work.transferTo(lateReply)
	require.Zero(t, pool.usedBytes.Load())
	require.Empty(t, pool.accounts)
}

func TestOnlyTheLargestStalledConnectionsAreEvictedAndOnlyOnDemand(t *testing.T) {
	pool := newMemoryPool(testCapacity)
	var evicted []string
	reserve := func(name string, size int64) *reservation {
		r := new(reservation)
		r.account = pool.openAccount(func() { evicted = append(evicted, name); r.release() })
		r.forceGrowth(size)
		return r
	}
	denyAndTick := func() {
		require.False(t, reserve("denied", 0).tryResize(testCapacity))
		pool.evictStalled()
	}
	reserve("small", testCapacity/stalledShare).beginClientWait()
	sending := reserve("sending", testCapacity/4)
	sending.beginClientWait()
	(&reservation{account: reserve("not reading", testCapacity/3).account}).queueReply(1)
	(&reservation{account: reserve("working, with a health watch", testCapacity/2).account}).beginClientWait()
	for range stallTickCount - 1 {
		denyAndTick()
	}
	pool.evictStalled()
	require.False(t, sending.tryResize(testCapacity))
	pool.evictStalled()
	require.Empty(t, evicted)
	reserve("recent", testCapacity/2).beginClientWait()
	denyAndTick()
	require.Equal(t, []string{"not reading", "sending"}, evicted)
}

func TestStalledHolderOfTheOverdraftIsEvicted(t *testing.T) {
	pool, isEvicted := newMemoryPool(testCapacity), false
	r := &reservation{account: pool.openAccount(func() { isEvicted = true })}
	require.NoError(t, r.resize(t.Context(), testCapacity, 0))
	r.beginClientWait()
	for range stallTickCount {
		require.False(t, (&reservation{account: pool.openAccount(nil)}).tryResize(testCapacity))
		pool.evictStalled()
	}
	require.True(t, isEvicted)
}

func TestReadersLeaveAQuarterOfThePool(t *testing.T) {
	pool := newMemoryPool(testCapacity)
	for range testCapacity / 64 {
		(&reservation{payer: payer{class: classReader}, account: pool.openAccount(nil)}).tryResize(64)
	}
	require.InDelta(t, testCapacity*3/4, pool.usedBytes.Load(), testCapacity/100)
	require.True(t, (&reservation{account: pool.openAccount(nil)}).tryResize(testCapacity/16))
}
