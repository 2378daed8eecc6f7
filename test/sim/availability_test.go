package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// setAvailability pauses items, or gives them a window near the present, with concurrent calls of one
// field each. It then removes those limits, so that most orders of a run can still commit.
func (w *workload) setAvailability() {
	if len(w.timestamps) == 0 {
		return
	}
	itemIDs := drawDistinct(1+w.Random().IntN(3), w.drawItemID)
	opensAt := keyspace.Timestamp(w.timestamps[len(w.timestamps)-1]).Time().Add(w.DrawDuration(time.Nanosecond, 400*time.Millisecond))
	closesAt := opensAt.Add(w.DrawDuration(time.Nanosecond, 400*time.Millisecond))
	for _, request := range []*jorvikv1.SetAvailabilityRequest{
		{Paused: new(w.DrawBool(0.6))}, {OpensAt: timestamppb.New(opensAt)}, {ClosesAt: timestamppb.New(closesAt)},
	} {
		if request.ItemIds = itemIDs; w.DrawBool(0.5) {
			w.startAvailabilityChange(request)
		}
	}
	w.After(w.DrawDuration(0, drawElement(w.Random(), 10*time.Millisecond, 500*time.Millisecond)), func() {
		if w.isRunning {
			w.startAvailabilityChange(&jorvikv1.SetAvailabilityRequest{ItemIds: itemIDs, Paused: new(false), ClearOpensAt: true, ClearClosesAt: true})
		}
	})
}

func (w *workload) startAvailabilityChange(request *jorvikv1.SetAvailabilityRequest) {
	request.RequestId = formatID("adjustment", len(w.adjustments))
	startAdjustment(w, (*order.Service).SetAvailability, request)
}
