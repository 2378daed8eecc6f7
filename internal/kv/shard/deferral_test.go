package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/kv"
)

func TestPeriodsAreNotJoinedWhileCartsWait(t *testing.T) {
	l := &leader{}
	l.joinsPeriodsUntil, l.hasCartsUntil = 2*deferralPeriod, deferralPeriod
	require.Equal(t, deferralPeriod, l.getDeferralPeriod())
	l.now = l.hasCartsUntil
	require.Equal(t, 2*deferralPeriod, l.getDeferralPeriod())
}

func TestOnlyASaleOfCartsPreventsJoinedPeriods(t *testing.T) {
	for cartPercent, expected := range map[int]time.Duration{1: 2 * deferralPeriod, 20: 2 * deferralPeriod, 80: deferralPeriod, 100: deferralPeriod} {
		l := &leader{}
		l.joinsPeriodsUntil = 2 * deferralPeriod
		for index := range 1000 {
			waiter := &request{Command: kv.Command{Op: kv.OpPrewriteFirst}}
			waiter.Kind, waiter.Delta, waiter.StartTS, waiter.Priority = kv.Add, -1, 1, 1
			if index%100 < cartPercent {
				waiter.Priority++
			}
			l.countWaiter(waiter)
		}
		require.Equal(t, expected, l.getDeferralPeriod(), "%d%% of the waiters are carts", cartPercent)
	}
}
