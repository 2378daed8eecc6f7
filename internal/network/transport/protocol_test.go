package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryFlippedBitOfFrameIsDetected(t *testing.T) {
	encoded := encodeFrame(7, ChannelShardReply, []byte("message")).bytes
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, _, err := readFrame(bufio.NewReader(bytes.NewReader(damaged)))
		require.Error(t, err, "bit %d", bit)
	}
}

func FuzzReadHello(f *testing.F) {
	f.Add(Hello{Address: "node:7402", IsBulk: true}.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		if hello, err := ReadHello(reader); err == nil {
			require.Equal(t, input[:len(input)-reader.Len()], hello.encode())
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(7, ChannelRaft, []byte("message")).bytes)
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, clusterID, err := readFrame(bufio.NewReader(bytes.NewReader(input))); err == nil {
			require.True(t, bytes.HasPrefix(input, encodeFrame(clusterID, decoded.channel, decoded.message).bytes))
		}
	})
}

func FuzzReadIncarnation(f *testing.F) {
	f.Add(incarnation(7).encodeFrame().bytes)
	f.Add(encodeFrame(0, channelIncarnation, []byte("short")).bytes)
	f.Add(encodeFrame(7, ChannelRaft, []byte("message")).bytes)
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := readIncarnation(bufio.NewReader(bytes.NewReader(input))); err == nil {
			first, _, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
			require.NoError(t, err)
			require.Equal(t, encodeFrame(0, first.channel, first.message), decoded.encodeFrame())
		}
	})
}
