package meta

// GetClusterID returns 0 until the client has adopted a cluster.
func (c *Client) GetClusterID() ClusterID { return c.locator.getHint().ClusterID }
