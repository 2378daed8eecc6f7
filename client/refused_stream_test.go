package client_test

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/jorvik-market/jorvik/client"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// refuseStreams resets each stream with code once its message has arrived, as HAProxy does when
// a gateway dies before its reply. It returns when the connection ends.
func refuseStreams(connection net.Conn, code http2.ErrCode, sendCount *atomic.Int64) {
	defer connection.Close()
	framer, isWrite := http2.NewFramer(connection, connection), map[uint32]bool{}
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_, err := io.CopyN(io.Discard, connection, int64(len(http2.ClientPreface)))
	if err == nil {
		err = framer.WriteSettings()
	}
	for err == nil {
		var frame http2.Frame
		frame, err = framer.ReadFrame()
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			isWrite[frame.StreamID] = strings.HasPrefix(frame.PseudoValue("path"), "/jorvik.")
		case *http2.DataFrame:
			if isWrite[frame.StreamID] {
				sendCount.Add(1)
			}
			err = framer.WriteRSTStream(frame.StreamID, code)
		}
	}
}

func TestGRPCDoesNotResendAStreamThatAProxyRefuses(t *testing.T) {
	requireUnknownAfterReset(t, http2.ErrCodeRefusedStream)
}

// gRPC reports these resets as RESOURCE_EXHAUSTED and PERMISSION_DENIED, which are refusals if a gateway sends them.
func TestResetStreamIsNotARefusal(t *testing.T) {
	for _, code := range []http2.ErrCode{http2.ErrCodeEnhanceYourCalm, http2.ErrCodeFlowControl, http2.ErrCodeInadequateSecurity} {
		t.Run(code.String(), func(t *testing.T) { requireUnknownAfterReset(t, code) })
	}
}

func requireUnknownAfterReset(t *testing.T, code http2.ErrCode) {
	listener := freeporttest.Listen(t)
	defer listener.Close()
	var sendCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go refuseStreams(connection, code, &sendCount)
		}
	}()
	store := newClient(t, client.Config{Addresses: []string{listener.Addr().String()}, DisableRetries: true})
	require.Equal(t, client.StatusUnknown, store.PlaceOrder(t.Context(), newOrder(1)).Status)
	require.ErrorIs(t, getError(store.CaptureOrder(t.Context(), "order")), client.ErrUnknown)
	require.EqualValues(t, 2, sendCount.Load())
}
