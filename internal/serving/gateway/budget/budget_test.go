package budget

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerThatHoldsEveryCallGetsNoOtherWriterRefused(t *testing.T) {
	b := New(MinScaledMemory, nil)
	admitUntilRefused := func(call *Call) (count int64) {
		for b.AdmitUnaryCall(call) == nil {
			count++
		}
		return count
	}
	heavy, light := &Call{Caller: new(Caller)}, &Call{Caller: new(Caller)}
	require.Equal(t, b.Limits.CallCount, admitUntilRefused(heavy))
	require.Zero(t, admitUntilRefused(&Call{Caller: new(Caller), Reservation: Reservation{Owner: Owner{Class: ClassReader}}}))
	require.Equal(t, b.Limits.CallCount/4, admitUntilRefused(light))

	// The heavy caller's calls pass to the light one, until the shares are equal.
	for range b.Limits.CallCount {
		b.FinishUnaryCall(heavy.Caller)
		admitUntilRefused(heavy)
		admitUntilRefused(light)
	}
	require.Equal(t, b.Limits.CallCount/2, heavy.Caller.callCount.Load())
	require.Equal(t, b.Limits.CallCount/2, light.Caller.callCount.Load())
	require.EqualValues(t, 2, b.callerCount.Load())
}

func TestLargeRequestsTakeTurnsToDecodeAndTheirExcessIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, decodingTime = maxSmallRequestSize + 1, 10 * time.Millisecond
		pool, slotCount := newSmallestPool(), (runtime.GOMAXPROCS(0)+1)/2
		decode := func(caller *Caller, size int) error {
			call := &Call{Context: t.Context(), Caller: caller, Reservation: Reservation{Budget: pool.OpenConnectionBudget(nil)}}
			finish, err := call.BeginDecoding(size)
			if err == nil {
				time.Sleep(decodingTime)
				finish()
				finish()
			}
			return err
		}
		flood, light := &Caller{decoderSlots: newDecoderSlots()}, &Caller{decoderSlots: newDecoderSlots()}
		capacity := slotCount * int(decoderTimeout/decodingTime)
		var refusedCount atomic.Int64
		var calls sync.WaitGroup
		for range 2 * capacity {
			calls.Go(func() {
				if errors.Is(decode(flood, size), errNoDecoder) {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		require.NoError(t, decode(flood, maxSmallRequestSize))
		require.NoError(t, decode(light, size))
		require.LessOrEqual(t, time.Since(startedAt), 4*decodingTime)
		calls.Wait()
		require.InDelta(t, capacity, refusedCount.Load(), float64(2*slotCount))
	})
}

func TestThousandsOfWaitersPollRarely(t *testing.T) {
	const waiterCount = 4000
	pool := newSmallestPool()
	require.Equal(t, maxRetryDelay, pool.getNextDelay(maxRetryDelay))
	for range waiterCount {
		defer pool.addPoller()()
	}
	require.LessOrEqual(t, int(waiterCount*time.Second/pool.getNextDelay(minRetryDelay)), 5000, "polls a second")
}
