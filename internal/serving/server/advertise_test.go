package server

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadinessNamesAnAdvertisedPortThatIsClosed(t *testing.T) {
	addresses := reserveAddresses(t)
	startServer(t, newConfig(t, t.TempDir(), string(addresses[0])))
	config := newConfig(t, t.TempDir(), string(addresses[1]))
	config.Seeds, config.Advertise = addresses[:1], addresses[2]
	startServer(t, config)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + config.HTTPListener.Addr().String() + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), string(addresses[0]+" cannot reach this server at --advertise "+addresses[2]))
	}, waitTimeout, pollInterval)
}
