package gateway

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// TestMain lowers the default of -parallel, because each test runs a cluster in this process.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/4))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
