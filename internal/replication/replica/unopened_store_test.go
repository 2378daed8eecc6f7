package replica

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/disk/storage"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// deniedStoreEngine fails to open the store in one directory, with an error that is no damage.
type deniedStoreEngine struct {
	storage.Engine
	deniedDirectory string
}

func (e deniedStoreEngine) Open(directory string, owner storage.Owner) (storage.Store, error) {
	if directory == e.deniedDirectory {
		return nil, fs.ErrPermission
	}
	return e.Engine.Open(directory, owner)
}

// Node 2 has missed a term of the idle shard, and then cannot open its store of the first one.
func TestStoreThatDoesNotOpenBlocksNoOtherShard(t *testing.T) {
	c := newCluster(t, clusterOptions{})
	faulty := c.nodes[2]
	c.splitShard(idlePosition, idleShard)
	c.RunFor(time.Second)
	c.Intercept(func(message simenv.Message) bool {
		return getKind(message) != kindRaft || message.To != faulty.Address() && message.From != faulty.Address()
	})
	c.restartTogether(c.nodes...)

	directory := faulty.getFirstStoreDirectory()
	for _, n := range c.nodes {
		n.Kill()
	}
	c.Intercept(nil)
	c.tune = func(config *Config) { config.Engine = deniedStoreEngine{config.Engine, directory} }
	for _, n := range c.nodes {
		n.start()
	}
	c.write(idlePosition)
	require.False(t, faulty.host.replicas[firstShard].isInitialized())
}
