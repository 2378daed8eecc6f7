package meta

import "time"

const (
	seedCheckInterval = 4 * time.Second
	seedCheckTimeout  = time.Second
)

// seedCheck warns of a --join that a running process no longer needs, and its next start would.
type seedCheck struct {
	nextIndex, failureCount int
}

// checkNextSeed runs on the loop. It stays with a seed that answers.
func (c *Client) checkNextSeed() {
	seeds, check := c.config.Seeds, &c.seedCheck
	if len(seeds) == 0 || c.CheckReady() != nil {
		return
	}
	c.startCall(seeds[check.nextIndex], request{Locate: &locateRequest{}}, seedCheckTimeout, func(_ reply, err error) {
		if err == nil {
			check.failureCount = 0
			return
		}
		check.nextIndex = (check.nextIndex + 1) % len(seeds)
		if check.failureCount++; check.failureCount == len(seeds) {
			c.config.Logger.Warn("no server in --join answers, so this process would not find the cluster after a restart", "join", seeds)
		}
	})
}
