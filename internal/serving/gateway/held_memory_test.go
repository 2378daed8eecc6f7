package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/budget"
	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// startHTTP2Request takes headers as pairs of a name and a value. The client's window is 0.
func startHTTP2Request(t *testing.T, connection net.Conn, hasBody bool, headers ...string) *http2.Framer {
	var block bytes.Buffer
	for encoder := hpack.NewEncoder(&block); len(headers) > 0; headers = headers[2:] {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: headers[0], Value: headers[1]}))
	}
	_, err := io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: !hasBody}))
	return framer
}

func waitForFrame(t *testing.T, framer *http2.Framer, expected http2.FrameType) {
	for {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		if header := frame.Header(); header.Type == expected && header.StreamID == 1 {
			return
		}
	}
}

// The test is not parallel, because it measures the process's allocations.
func TestMessageInFramesOfOneByteIsNotKeptAsFrames(t *testing.T) {
	const size = 1 << 20
	config := Config{Listener: freeporttest.Listen(t), HTTPListener: freeporttest.Listen(t), Seeds: []keyspace.Address{keyspace.Address(freeporttest.ReserveAddress(t))}, Logger: testLogger}
	defer Start(config).Close()
	connection, err := net.Dial("tcp", config.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	framer := startHTTP2Request(t, connection, true,
		":method", "POST", ":scheme", "http", ":authority", "localhost", ":path", jorvikv1.CatalogService_GetItem_FullMethodName, "content-type", "application/grpc")
	require.NoError(t, framer.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, size)))
	waitForFrame(t, framer, http2.FrameWindowUpdate)
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := measureHeap()
	_, err = io.WriteString(connection, strings.Repeat("\x00\x00\x01\x00\x00\x00\x00\x00\x01a", size-1))
	require.NoError(t, err)
	require.NoError(t, framer.WritePing(false, [8]byte{}))
	for frame, err := framer.ReadFrame(); err != nil || frame.Header().Type != http2.FramePing; frame, err = framer.ReadFrame() {
		require.NoError(t, err)
		require.NotEqual(t, http2.FrameRSTStream, frame.Header().Type)
	}
	require.Less(t, measureHeap()-before, int64(budget.RequestByteCost*size))
}

// readCountingListener counts the bytes that the server has read from all its connections.
type readCountingListener struct {
	net.Listener
	readSize atomic.Int64
}

func (l *readCountingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return readCountingConnection{connection, &l.readSize}, err
}

type readCountingConnection struct {
	net.Conn
	readSize *atomic.Int64
}

func (c readCountingConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.readSize.Add(int64(size))
	return size, err
}

func TestHTTP1RequestIsReservedWhileItsBodyIsDiscarded(t *testing.T) {
	t.Parallel()
	var listener readCountingListener
	f := startGateway(t, startCluster(t, 1), func(config *Config) {
		listener.Listener = config.HTTPListener
		config.HTTPListener, config.MemoryBudget = &listener, budget.MinScaledMemory
	})
	const padding = 50_000
	// The handler refuses the query string without reading the body.
	header := "POST /v1/orders?a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\nPadding: " + strings.Repeat("a", padding) + "\r\n\r\n"
	expectedReadSize := listener.readSize.Load()
	connection := f.sendRawHTTP("")
	// Only the discarding reads the first byte of the body, so the handler has returned by then.
	for _, part := range []string{header, "{"} {
		_, err := io.WriteString(connection, part)
		require.NoError(t, err)
		expectedReadSize += int64(len(part))
		waitUntil(t, func() bool { return listener.readSize.Load() == expectedReadSize })
	}
	waitUntil(t, func() bool {
		size := f.getUsage().UsedBytes - budget.HTTPConnectionCost
		return padding < size && size < 2*padding
	})
	_, err := io.WriteString(connection, "}")
	require.NoError(t, err)
	require.Equal(t, http.StatusBadRequest, readStatusCode(t, connection))
	f.waitUntilOnlyConnectionsAreReserved()
}

func TestHTTP2RequestIsReservedUntilItsResponseIsWritten(t *testing.T) {
	t.Parallel()
	options := security.Options{CertDirectory: t.TempDir()}
	require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: options.CertDirectory, Lifetime: time.Hour}))
	credentials, err := options.Load()
	require.NoError(t, err)
	clientTLS, err := security.LoadClientTLS(filepath.Join(options.CertDirectory, security.CACertificateFile))
	require.NoError(t, err)
	clientTLS.NextProtos = []string{http2.NextProtoTLS}
	g := Start(Config{
		Listener: freeporttest.Listen(t), HTTPListener: freeporttest.Listen(t), Credentials: credentials,
		Seeds: []keyspace.Address{keyspace.Address(freeporttest.ReserveAddress(t))}, Logger: testLogger,
	})
	t.Cleanup(func() { require.NoError(t, g.Close()) })
	sendRequest := func() *http2.Framer {
		connection, err := tls.Dial("tcp", g.config.HTTPListener.Addr().String(), clientTLS)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
		return startHTTP2Request(t, connection, false, ":method", "GET", ":scheme", "https", ":authority", "localhost", ":path", "/healthz", "padding", strings.Repeat("a", 3000))
	}
	framer := sendRequest()
	waitForFrame(t, framer, http2.FrameHeaders)
	require.Greater(t, g.budget.Memory.GetUsage().UsedBytes, int64(budget.HTTPConnectionCost+budget.CallCost))
	require.NoError(t, framer.WriteWindowUpdate(1, 1000))
	waitUntil(t, func() bool { return g.budget.Memory.GetUsage().UsedBytes == budget.HTTPConnectionCost })

	(&budget.Reservation{Owner: budget.Owner{Class: budget.ClassPublic}, Budget: g.budget.Memory.OpenConnectionBudget(nil)}).ForceGrowth(g.budget.Memory.Capacity / budget.PublicShare)
	waitForFrame(t, sendRequest(), http2.FrameRSTStream) // The refusal's body has timed out.
	waitUntil(t, func() bool { return g.httpServer.RefusalBytes.Load() == 0 })

	g.httpServer.RefusalBytes.Store(g.budget.Memory.Capacity / httpapi.RefusalShare)
	framer = sendRequest()
	for frame, err := framer.ReadFrame(); err != nil || frame.Header().Type != http2.FrameRSTStream; frame, err = framer.ReadFrame() {
		require.NoError(t, err)
		require.NotEqual(t, http2.FrameHeaders, frame.Header().Type)
	}
}

func TestHTTPWatchOfTheMostItemsWorksAndIsReserved(t *testing.T) {
	f := startSmallFixture(t)
	request := &jorvikv1.WatchItemsRequest{ItemIds: []string{"lamp"}}
	for index := range jorvikv1.MaxBatchSize - 1 {
		request.ItemIds = append(request.ItemIds, fmt.Sprintf("%0*d", jorvikv1.MaxIdentifierSize, index))
	}
	var connection net.Conn
	var response *http.Response
	// With the race detector and without spare cores, the first read of all items can time out.
	for deadline := time.Now().Add(waitTimeout); ; {
		connection = f.sendRawHTTP("GET /v1/items:watch?item_ids=" + strings.Join(request.ItemIds, "&item_ids=") + " HTTP/1.1\r\nHost: localhost\r\n\r\n")
		var err error
		response, err = http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			break
		}
		require.NoError(t, response.Body.Close())
		require.NoError(t, connection.Close())
	}
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, `"lamp"`)
	require.Greater(t, f.getUsage().UsedBytes, int64(budget.RowCost*jorvikv1.MaxBatchSize))
	require.NoError(t, connection.Close())
	_ = response.Body.Close() // It fails, because the stream has no end.
	f.waitUntilOnlyConnectionsAreReserved()
	require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, f.sendHTTP("GET", "/v1/items/lamp", "", "Padding", strings.Repeat("a", 70<<10)).statusCode)
}
