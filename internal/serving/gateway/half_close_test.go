package gateway

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/gateway/httpapi"
)

func TestHalfClosedWriteGetsItsOutcomeOrUnknown(t *testing.T) {
	f := startFixture(t)
	f.createCatalog(100, 1000)
	for index := range 20 {
		// The padding selects the transcoder.
		body := strings.Replace(orderJSON, `"o"`, fmt.Sprintf(`"o%d"`, index), 1) + strings.Repeat(" ", index%2*httpapi.MaxSmallBodySize)
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.baseURL+"/v1/orders", strings.NewReader(body))
		require.NoError(t, err)
		connection, err := net.Dial("tcp", request.Host)
		require.NoError(t, err)
		defer connection.Close()
		require.NoError(t, request.Write(connection))
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, response.StatusCode)
	}
}
