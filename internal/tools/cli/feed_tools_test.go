package cli_test

import (
	"testing"
)

func TestFeedOfBenchNamesItsCluster(t *testing.T) {
	s := newShellOnNewCluster(t)
	s.run(0, "bench --accounts 50 --rate 100 --duration 1s --set", "items: 7, feed_consumers: 2")
}
