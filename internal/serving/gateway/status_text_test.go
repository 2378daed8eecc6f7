package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/serving/server"
)

func TestStatusOfAServerWhoseZoneIsNotUTF8IsReadable(t *testing.T) {
	t.Parallel()
	cluster, _ := startStoppableCluster(t, 1, func(config *server.Config) { config.Zone = "z\xfcrich" })
	response := startGateway(t, cluster, func(*Config) {}).sendHTTP("GET", "/v1/status", "")
	require.Equal(t, http.StatusOK, response.statusCode, response.body)
	require.Contains(t, response.body, "z\ufffdrich")
}
