package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/kv"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// The short timeout makes a queue at the shard outlast its attempts.
func TestManyAvailabilityChangesOfFewItemsNeedFewAttempts(t *testing.T) {
	const changeCount = 300
	runLongTrace(t, func(o *overload) {
		o.scenario.coordinatorTimeout = 300 * time.Millisecond
		o.restartGateways()
		o.RunFor(time.Second)
		o.SetNetworkConditions(simenv.NetworkConditions{MaxDelay: 7 * time.Millisecond})
		appliedCount, prewriteMessageCount := 0, 0
		o.Intercept(func(message simenv.Message) bool {
			if hasCommand(message, kv.Op.IsPrewrite) {
				prewriteMessageCount++
			}
			return true
		})
		var sendChange func(*jorvikv1.SetAvailabilityRequest)
		sendChange = func(request *jorvikv1.SetAvailabilityRequest) {
			o.gateways[0].service.SetAvailability(request, func(_ *jorvikv1.SetAvailabilityResponse, err error) {
				if err == nil {
					appliedCount++
					return
				}
				require.Contains(o.t, []codes.Code{codes.ResourceExhausted, codes.Unavailable}, status.Code(err))
				o.After(100*time.Millisecond, func() { sendChange(request) })
			})
		}
		for index := range changeCount {
			itemIDs := drawDistinct(1+o.Random().IntN(3), func() string { return formatID("item", o.Random().IntN(3)) })
			closesAt := timestamppb.New(time.Date(2200, 1, 1, 0, 0, index, 0, time.UTC))
			sendChange(&jorvikv1.SetAvailabilityRequest{RequestId: formatID("change", index), ItemIds: itemIDs, ClosesAt: closesAt})
		}
		o.RunUntil(func() bool { return appliedCount == changeCount }, time.Minute)
		require.Equal(o.t, changeCount, appliedCount)
		require.LessOrEqual(o.t, prewriteMessageCount, 4*changeCount, "an attempt needs one for its primary, and at most one for each of the 3 servers")
	})
}
