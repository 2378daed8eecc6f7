package replica

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/loop"
	"github.com/jorvik-market/jorvik/internal/disk/storage"
)

// slowExports makes the background work that exports a store take duration.
type slowExports struct {
	duration time.Duration
	count    int
}

func (s *slowExports) tuneConfig(config *Config) {
	config.Runtime, config.Engine = slowExportRuntime{config.Runtime, s}, slowExportEngine{config.Engine, s}
}

type slowExportRuntime struct {
	loop.Runtime
	exports *slowExports
}

func (r slowExportRuntime) NewLoop(name string) loop.Loop {
	return slowExportLoop{r.Runtime.NewLoop(name), r.exports}
}

type slowExportLoop struct {
	loop.Loop
	exports *slowExports
}

func (l slowExportLoop) Background(work, done func()) {
	var delay time.Duration
	l.Loop.Background(func() {
		formerCount := l.exports.count
		work()
		delay = time.Duration(l.exports.count-formerCount) * l.exports.duration
	}, func() { l.After(delay, done) })
}

type slowExportEngine struct {
	storage.Engine
	exports *slowExports
}

func (e slowExportEngine) Open(directory string, owner storage.Owner) (storage.Store, error) {
	store, err := e.Engine.Open(directory, owner)
	return slowExportStore{store, e.exports}, err
}

type slowExportStore struct {
	storage.Store
	exports *slowExports
}

func (s slowExportStore) Export() (io.ReadCloser, error) {
	s.exports.count++
	return s.Store.Export()
}

// requireForceWithin runs attempt until a membership has been forced, after at most readCount reads of a whole store.
func (c *cluster) requireForceWithin(exports *slowExports, readCount int, attempt func()) {
	getForceCount := watchPath("recovery_membership_forced")
	for deadline := c.Now() + time.Duration(readCount)*exports.duration + waitTimeout; getForceCount() == 0; attempt() {
		require.Less(c.t, c.Now(), deadline, "no membership was forced after %d reads", exports.count)
	}
	exports.duration = 0
	c.RunFor(2 * verificationLifetime)
	c.write(0)
}

func TestRepairedStoreThatIsSlowToReadSurvives(t *testing.T) {
	exports := &slowExports{duration: verificationLifetime + 10*time.Second}
	c := newCluster(t, clusterOptions{tune: exports.tuneConfig})
	for _, n := range c.nodes {
		n.recordDamage()
	}
	c.nodes[2].Kill()
	c.nodes[2].start()
	c.requireForceWithin(exports, 1, func() { c.RunFor(time.Second) })
}

func TestIncompleteStoreThatIsSlowToReadSurvives(t *testing.T) {
	exports := &slowExports{duration: verificationLifetime + 10*time.Second}
	c := newCluster(t, clusterOptions{tune: func(config *Config) { useOneSegment(config); exports.tuneConfig(config) }})
	for _, n := range c.nodes {
		n.killAndTruncateEmptyFrame()
	}
	for _, n := range c.nodes {
		n.start()
	}
	// The command ends before the read does, so the operator repeats it.
	c.requireForceWithin(exports, 1, func() {
		_, _ = c.tryDeclareLost(true)
		c.RunFor(15 * time.Second)
	})
}
