package fault

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

// sumPath returns how often processes have taken a path of package coverage since they started.
func (c *testCluster) sumPath(path string, processes ...localcluster.Process) int64 {
	return c.sumMetric(`jorvik_rare_path_total{path="`+path+`"}`, processes...)
}

// sumMetric adds up one series, given by its name and labels, over processes.
func (c *testCluster) sumMetric(series string, processes ...localcluster.Process) (total int64) {
	pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`)
	for _, process := range processes {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetURL(process, "/metrics"), nil)
		require.NoError(c.t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c.t, errors.Join(err, response.Body.Close()))
		match := pattern.FindSubmatch(body)
		require.NotNil(c.t, match, "%s does not export %s", process.Name, series)
		count, err := strconv.ParseFloat(string(match[1]), 64)
		require.NoError(c.t, err)
		total += int64(count)
	}
	return total
}

func (c *testCluster) sumGatewayPath(path string) int64 { return c.sumPath(path, c.Gateways()...) }

// waitForPath waits until processes have taken path count more times.
func (c *testCluster) waitForPath(path string, count int64, processes ...localcluster.Process) {
	c.t.Helper()
	expected := c.sumPath(path, processes...) + count
	c.waitUntil("path "+path, func() (bool, string) {
		actual := c.sumPath(path, processes...)
		return actual >= expected, strconv.FormatInt(expected-actual, 10) + " are missing"
	})
}
