package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// newScriptedClient returns a client whose sends get answers in turn: each a codes.Code or a response.
func newScriptedClient(t *testing.T, onRequest func(request any), answers ...any) *client.Client {
	getAnswer, listener := newScript(answers...), freeporttest.Listen(t)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(_ context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		onRequest(request)
		answer := getAnswer()
		if code, isCode := answer.(codes.Code); isCode {
			return nil, status.Error(code, "injected")
		}
		return answer, nil
	}))
	jorvikv1.RegisterCatalogServiceServer(server, jorvikv1.UnimplementedCatalogServiceServer{})
	jorvikv1.RegisterAdminServiceServer(server, jorvikv1.UnimplementedAdminServiceServer{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return newClient(t, client.Config{Addresses: []string{listener.Addr().String()}})
}

func TestUnrecordedAnswerIsUnknownAfterALostSend(t *testing.T) {
	ctx := t.Context()
	revoke := func(c *client.Client) error { return getError(c.RevokeCoupons(ctx, []string{"code"})) }
	resume := func(c *client.Client) error { return getError(c.ResumeExpiry(ctx)) }
	start := func(c *client.Client) error { return getError(c.StartContinuousBackup(ctx, "file:///b", "")) }
	restore := func(c *client.Client) error {
		return getError(c.RestoreContinuousBackup(ctx, "file:///b", client.RestoreOptions{}))
	}
	for index, test := range []struct {
		write     func(*client.Client) error
		answer    any
		isUnknown bool
	}{
		{revoke, &jorvikv1.RevokeCouponsResponse{NotFound: []string{"code"}}, true},
		{revoke, &jorvikv1.RevokeCouponsResponse{AlreadyRedeemed: []string{"code"}}, false},
		{resume, &jorvikv1.ResumeExpiryResponse{}, true},
		{resume, &jorvikv1.ResumeExpiryResponse{CommitTs: 1}, false},
		{resume, codes.FailedPrecondition, true},
		{start, codes.FailedPrecondition, true},
		{restore, codes.FailedPrecondition, true},
		{restore, codes.DataLoss, false},
		{func(c *client.Client) error { return c.FinishRestore(ctx, 1) }, codes.FailedPrecondition, true},
	} {
		err := test.write(newScriptedClient(t, func(any) {}, codes.Unavailable, test.answer))
		assert.Equal(t, test.isUnknown, errors.Is(err, client.ErrUnknown), "case %d: %v", index, err)
		err = test.write(newScriptedClient(t, func(any) {}, codes.ResourceExhausted, test.answer))
		assert.NotErrorIs(t, err, client.ErrUnknown, "case %d", index)
		_, isResponse := test.answer.(proto.Message)
		assert.Equal(t, isResponse, err == nil, "case %d: %v", index, err)
	}
}

func TestSendsOfABackupStartOrStopShareTheirRequestID(t *testing.T) {
	received := make(chan uint64, 4)
	onRequest := func(request any) { received <- request.(interface{ GetRequestId() uint64 }).GetRequestId() }
	store := newScriptedClient(t, onRequest,
		codes.Unavailable, &jorvikv1.StartContinuousBackupResponse{}, codes.Unavailable, &jorvikv1.StopContinuousBackupResponse{})
	require.NoError(t, getError(store.StartContinuousBackup(t.Context(), "file:///b", "")))
	require.NoError(t, getError(store.StopContinuousBackup(t.Context())))
	requestIDs := []uint64{<-received, <-received, <-received, <-received}
	assert.NotContains(t, requestIDs, uint64(0))
	assert.Len(t, slices.Compact(requestIDs), 2)
}
