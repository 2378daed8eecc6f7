package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// It passes only while the bug exists. See journal/bugs/bug-concurrent-availability-changes-starve-each-other.md.
func TestKnownBugManyAvailabilityChangesOfOneItemAreRefused(t *testing.T) {
	const callCount = 300
	runLongTrace(t, func(o *overload) {
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 7 * time.Millisecond})
		counts, startTime, answerCount := map[codes.Code]int{}, o.Now(), 0
		for index := range callCount {
			request := &jorvikv1.SetAvailabilityRequest{RequestId: formatID("change", index), ItemIds: []string{"item-0"}, Paused: new(index%2 == 0)}
			o.gateways[0].service.SetAvailability(request, func(_ *jorvikv1.SetAvailabilityResponse, err error) {
				counts[status.Code(err)]++
				answerCount++
			})
		}
		require.True(o.t, o.RunUntil(func() bool { return answerCount == callCount }, time.Minute))
		o.t.Logf("%v after %v", counts, o.Now()-startTime)
		require.Positive(o.t, counts[codes.OK])
		require.Greater(o.t, counts[codes.ResourceExhausted], callCount/2)
	})
}
