package node

import (
	"fmt"
	"testing"
)

func TestStatusReportsAFullDisk(t *testing.T) {
	runSeeds(t, func(_ *testing.T, c *cluster) {
		c.bootstrap(3)
		full := c.servers[0]
		for _, isFull := range []bool{true, false} {
			full.SetDiskFull(isFull)
			c.writeRows()
			c.waitUntil(func() error {
				for _, node := range c.getStatus().Nodes {
					if expected := isFull && node.Address == full.Address(); node.HasDiskFault != expected {
						return fmt.Errorf("HasDiskFault of %s is %t, expected %t", node.Address, node.HasDiskFault, expected)
					}
				}
				return nil
			})
		}
	})
}
