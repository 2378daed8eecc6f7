package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/orders/order"
)

// setAvailability pauses items, or gives them a window near the present. It then removes those
// limits, so that most orders of a run can still commit.
func (w *workload) setAvailability() {
	if len(w.timestamps) == 0 {
		return
	}
	request := &jorvikv1.SetAvailabilityRequest{ItemIds: drawDistinct(1+w.Random().IntN(3), w.drawItemID), Paused: new(w.DrawBool(0.3))}
	limit := keyspace.Timestamp(w.timestamps[len(w.timestamps)-1]).Time()
	for _, field := range []**timestamppb.Timestamp{&request.OpensAt, &request.ClosesAt} {
		if limit = limit.Add(w.DrawDuration(time.Nanosecond, 400*time.Millisecond)); w.DrawBool(0.5) {
			*field = timestamppb.New(limit)
		}
	}
	w.startAvailabilityChange(request)
	w.After(w.DrawDuration(0, drawElement(w.Random(), 10*time.Millisecond, 500*time.Millisecond)), func() {
		if w.isRunning {
			w.startAvailabilityChange(&jorvikv1.SetAvailabilityRequest{ItemIds: request.ItemIds})
		}
	})
}

func (w *workload) startAvailabilityChange(request *jorvikv1.SetAvailabilityRequest) {
	request.RequestId = formatID("adjustment", len(w.adjustments))
	startAdjustment(w, (*order.Service).SetAvailability, request)
}
