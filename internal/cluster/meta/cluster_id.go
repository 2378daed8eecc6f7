package meta

import (
	"fmt"
	"strconv"

	"github.com/jorvik-market/jorvik/internal/base/loop"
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

// GetClusterID returns ClientConfig.ClusterID, or the ID that SetClusterID or the client's server has set since.
func (c *Client) GetClusterID() ClusterID { return c.locator.getHint().ClusterID }

// DrawClusterID returns a new, random ID.
func DrawClusterID(runtime loop.Runtime) ClusterID { return ClusterID(runtime.Uint64() | 1) }
