package meta

import (
	"fmt"
	"strconv"
)

// ClusterID is a cluster's random identity, which is odd. Zero means none.
type ClusterID uint64

func (id ClusterID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseClusterID is the inverse of ClusterID.String.
func ParseClusterID(text string) (ClusterID, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 || id%2 == 0 {
		return 0, fmt.Errorf("%q is not a cluster ID, which is an odd number of 16 hexadecimal digits", text)
	}
	return ClusterID(id), nil
}

// GetClusterID returns ClientConfig.ClusterID, or the ID that the client has created or its server has adopted since.
func (c *Client) GetClusterID() ClusterID { return c.locator.getHint().ClusterID }

func (c *Client) drawClusterID() ClusterID { return ClusterID(c.config.Runtime.Uint64() | 1) }
