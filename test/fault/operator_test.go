package fault

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/client"
)

// tryNodeCommand runs `jorvik node` against every server, and returns its output and exit status.
func (c *testCluster) tryNodeCommand(args ...string) (string, int) {
	var seeds []string
	for _, server := range c.Servers() {
		seeds = append(seeds, server.Address)
	}
	output, status := c.runCommand(slices.Concat([]string{"node"}, args, []string{"--join", strings.Join(seeds, ",")})...)
	c.logf("exit status %d:\n%s", status, output)
	return output, status
}

func (c *testCluster) runNodeCommand(args ...string) string {
	c.t.Helper()
	output, status := c.tryNodeCommand(args...)
	require.Zero(c.t, status, output)
	return output
}

// acceptLoss runs `declare-lost --accept-loss`, and restarts the gateways and the client with the new ID.
func (c *testCluster) acceptLoss(addresses ...string) {
	c.t.Helper()
	formerID := c.GetClusterID()
	output := c.runNodeCommand(slices.Concat([]string{"declare-lost", "--accept-loss"}, addresses)...)
	require.NoError(c.t, c.ReloadClusterID())
	require.NotEqual(c.t, formerID, c.GetClusterID())
	require.True(c.t, strings.Contains(output, "JORVIK_CLUSTER_ID="+c.GetClusterID()+"\n"), output)
	c.restart(listNames(c.Gateways())...)
	var err error
	c.store, err = client.New(c.getConnection())
	require.NoError(c.t, err)
	c.t.Cleanup(c.store.Close)
}

// requireNodeCommandFailure requires exit status 1, and an output that contains expected.
func (c *testCluster) requireNodeCommandFailure(expected string, args ...string) {
	c.t.Helper()
	output, status := c.tryNodeCommand(args...)
	require.Equal(c.t, 1, status, output)
	require.Contains(c.t, output, expected)
}

func (c *testCluster) getAddress(name string) string { return c.getServer(name).Address }

// waitUntil polls check until it is met. The failure message has its last observation.
func (c *testCluster) waitUntil(description string, check func() (isMet bool, observation string)) {
	c.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(50 * time.Millisecond) {
		isMet, observation := check()
		if isMet {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "timeout waiting until %s: %s", description, observation)
	}
}

func (c *testCluster) waitUntilStoppable(name string) {
	c.t.Helper()
	c.waitUntil(name+" may be stopped", func() (bool, string) {
		output, status := c.tryNodeCommand("check-stop", c.getAddress(name))
		return status == 0, output
	})
}

// getReadiness returns the answer of /readyz. The status is zero if there is none.
func (c *testCluster) getReadiness(name string) (status int, body string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetURL(c.getServer(name), "/readyz"), nil)
	require.NoError(c.t, err)
	response, err := (&http.Client{Timeout: recoveryTimeout}).Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(text)
}

func (c *testCluster) joinReadinessBodies() (bodies string) {
	for _, name := range c.listServers() {
		_, body := c.getReadiness(name)
		bodies += name + ": " + body
	}
	return bodies
}

// waitUntilUnready waits until /readyz fails with a body that contains expected.
func (c *testCluster) waitUntilUnready(name, expected string) {
	c.t.Helper()
	c.waitUntil("/readyz of "+name+" fails with "+expected, func() (bool, string) {
		status, body := c.getReadiness(name)
		return status == http.StatusServiceUnavailable && strings.Contains(body, expected), body
	})
}

// waitUntilDemoted waits until the named server votes in no group.
func (c *testCluster) waitUntilDemoted(name string) *jorvikv1.GetStatusResponse {
	c.t.Helper()
	address := c.getAddress(name)
	return c.waitForStatus(name+" votes in no group", "", func(status *jorvikv1.GetStatusResponse) bool {
		return !slices.Contains(status.MetaVoters, address) &&
			!slices.ContainsFunc(status.Shards, func(shard *jorvikv1.ShardStatus) bool { return slices.Contains(shard.Voters, address) })
	})
}

// placeOrder gives up after timeout.
func (c *testCluster) placeOrder(order *jorvikv1.PlaceOrderRequest, timeout time.Duration) client.Result {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	result := c.store.PlaceOrder(ctx, order)
	c.logf("%s: %v {%v} %.80v", order.OrderId, result.Status, result.Outcome, result.Err)
	return result
}

func (c *testCluster) requireCommit(order *jorvikv1.PlaceOrderRequest) *jorvikv1.Outcome {
	c.t.Helper()
	result := c.placeOrder(order, recoveryTimeout)
	require.Equal(c.t, client.StatusCommitted, result.Status, "%s: %v", order.OrderId, result.Err)
	return result.Outcome
}

// hasWarning reports whether one warning contains all of fragments.
func hasWarning(status *jorvikv1.GetStatusResponse, fragments ...string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning string) bool {
		return !slices.ContainsFunc(fragments, func(fragment string) bool { return !strings.Contains(warning, fragment) })
	})
}
