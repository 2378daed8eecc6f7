package fault

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
	"github.com/jorvik-market/jorvik/internal/tools/localcluster"
)

var (
	isLong     = flag.Bool("long", false, "use six servers, heavy load and several rounds of each fault")
	loadRate   = flag.Float64("load", 20_000, "with -long, the orders per second that are sent beside the recorded traffic")
	seed       = flag.Uint64("seed", 1, "seed of the traffic and of random faults")
	binaryPath = flag.String("binary", "", "test this jorvik binary instead of building one")
)

// clusterSlots bounds the number of clusters that run at once.
var clusterSlots chan struct{}

// releaseBuilds returns the binary of each release's commit. It is built once, because builds take the CPU from running clusters.
var releaseBuilds = map[string]func() (path string, err error){}

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	// coresPerCluster leaves spare cores when .ci/run runs these tests with and without the race detector at once.
	// A cluster lives longer with it, so more of those run. journal/ci-time.md has the CPU time of a cluster.
	minSlotCount, coresPerCluster := 2, 6
	var buildFlags []string
	if testruntime.HasRaceDetector {
		minSlotCount, coresPerCluster, buildFlags = 1, 4, []string{"-race"}
	}
	clusterSlots = make(chan struct{}, max(selectBySize(minSlotCount, 1), runtime.NumCPU()/selectBySize(coresPerCluster, 16)))
	directory, err := os.MkdirTemp("", "jorvik-fault-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if *binaryPath == "" {
		if *binaryPath, err = localcluster.BuildBinary(directory, buildFlags...); err != nil {
			return err
		}
	}
	for _, from := range releases {
		releaseBuilds[from.commit] = sync.OnceValues(func() (string, error) {
			return localcluster.BuildCommit(filepath.Join(directory, from.commit), from.commit)
		})
	}
	if status := m.Run(); status != 0 {
		return fmt.Errorf("the fault tests exited with status %d", status)
	}
	return nil
}

// getSessionRate returns the recorded sessions per second. They are open-loop, so a machine that is too
// small for that rate with the race detector in every process would never work off its backlog.
func getSessionRate() int {
	const raceSessionsPerCore = 20
	rate := selectBySize(200, 1500)
	if testruntime.HasRaceDetector {
		return min(rate, raceSessionsPerCore*runtime.NumCPU())
	}
	return rate
}

func selectBySize[T any](short, long T) T {
	if *isLong {
		return long
	}
	return short
}
