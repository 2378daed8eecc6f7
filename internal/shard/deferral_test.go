package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeriodsAreNotJoinedWhileCartsWait(t *testing.T) {
	l := &leader{}
	l.joinsPeriodsUntil, l.hasCartsUntil = 2*deferralPeriod, deferralPeriod
	require.Equal(t, deferralPeriod, l.getDeferralPeriod())
	l.now = l.hasCartsUntil
	require.Equal(t, 2*deferralPeriod, l.getDeferralPeriod())
}
