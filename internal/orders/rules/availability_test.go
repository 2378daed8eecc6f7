package rules

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
)

func TestResumptionOfAnEarlierReleaseReplays(t *testing.T) {
	// The record of a request for "lamp" without any field: the SHA-256 digest of "\x01\x00\x04lamp".
	stored, err := hex.DecodeString("00001ed1438d565b6de7e6ce8d6f46806f563f682b5d4d441d1fa287cf8f145e7d09")
	require.NoError(t, err)
	for _, test := range []struct {
		request  *jorvikv1.SetAvailabilityRequest
		expected codes.Code
	}{
		{&jorvikv1.SetAvailabilityRequest{}, codes.OK},
		{&jorvikv1.SetAvailabilityRequest{Paused: new(false), ClearOpensAt: true, ClearClosesAt: true}, codes.OK},
		{&jorvikv1.SetAvailabilityRequest{Paused: new(true)}, codes.AlreadyExists},
	} {
		test.request.RequestId, test.request.ItemIds = "r", []string{"lamp"}
		patch, err := ParseAvailability(test.request, "")
		require.NoError(t, err)
		require.Equal(t, test.expected, status.Code(patch.DecodeResult(stored)), test.request)
	}
}
