package meta

// GetObstacle returns the conflict between clusters that has come up since the
// metadata leader last answered, or nil.
func (c *Client) GetObstacle() error {
	if err := c.obstacle.Load(); err != nil {
		return *err
	}
	return nil
}

// setObstacle runs on the loop. A nil err clears the obstacle.
func (c *Client) setObstacle(err error) {
	c.obstacle.Store(&err)
	c.isObstacleLogged = c.isObstacleLogged && err != nil
}

// logObstacle logs once until the obstacle is cleared. It runs on the loop.
func (c *Client) logObstacle() {
	if err := c.GetObstacle(); err != nil && !c.isObstacleLogged {
		c.isObstacleLogged = true
		c.config.Logger.Warn("this process cannot reach its cluster", "error", err)
	}
}
