package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestIdleTimeAfterARefusalIsNoStall(t *testing.T) {
	refusals := []*jorvikv1.PlaceOrderResult{{ErrorCode: int32(codes.ResourceExhausted)}}
	var stall streamStall
	startTime := time.Now()
	stall.recordSend(startTime, false)
	stall.recordResults(startTime, refusals, false)

	sendTime := startTime.Add(time.Minute)
	stall.recordSend(sendTime, false)
	stall.recordSend(sendTime.Add(time.Second), true)
	require.Equal(t, 2*time.Second, stall.getDuration(sendTime.Add(2*time.Second), true))
	stall.recordResults(sendTime.Add(2*time.Second), refusals, false)
	require.Equal(t, 62*time.Second, stall.getDuration(sendTime.Add(time.Hour), false))
}
