package transport

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrame(t testing.TB, clusterID uint64, f frame) []byte {
	var buffer bytes.Buffer
	writer := bufio.NewWriter(&buffer)
	writeFrame(writer, clusterID, f)
	require.NoError(t, writer.Flush())
	return buffer.Bytes()
}

func TestEveryFlippedBitOfFrameIsDetected(t *testing.T) {
	encoded := encodeFrame(t, 7, frame{channel: ChannelShardReply, message: []byte("message")})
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
	f.Add(encodeFrame(f, 7, frame{channel: ChannelRaft, message: []byte("message")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, clusterID, err := readFrame(bufio.NewReader(bytes.NewReader(input))); err == nil {
			require.True(t, bytes.HasPrefix(input, encodeFrame(t, clusterID, decoded)))
		}
	})
}

func FuzzReadIncarnation(f *testing.F) {
	f.Add(encodeFrame(f, 0, incarnation(7).newFrame()))
	f.Add(encodeFrame(f, 0, frame{channel: channelIncarnation, message: []byte("short")}))
	f.Add(encodeFrame(f, 7, frame{channel: ChannelRaft, message: []byte("message")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := readIncarnation(bufio.NewReader(bytes.NewReader(input))); err == nil {
			first, _, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
			require.NoError(t, err)
			require.Equal(t, first, decoded.newFrame())
		}
	})
}
