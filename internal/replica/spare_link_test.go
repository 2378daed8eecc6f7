package replica

import (
	"testing"
	"time"

	"github.com/jorvik-market/jorvik/internal/simenv"
)

// The command reaches every running server, so its survey alone does not show the broken link.
func TestForcedMembershipAvoidsASpareThatTheSurvivorCannotReach(t *testing.T) {
	c := newCluster(t, clusterOptions{nodeCount: 4})
	survivor, erased, demoted, spare := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.changeMember(Demote, demoted)
	c.writeMany(positionCount)
	demoted.Kill()
	erased.eraseDisk()
	c.Partition([]*simenv.Host{survivor.Host}, []*simenv.Host{erased.Host})
	erased.start()
	c.RunFor(5 * time.Second)
	c.declareLost(demoted)
	c.writeMany(positionCount)
	c.requireVoters(survivor, spare)
}
