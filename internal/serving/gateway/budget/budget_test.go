package budget

import (
	"testing"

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
