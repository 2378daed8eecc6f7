package sim

import (
	"testing"

	"github.com/jorvik-market/jorvik/internal/testkit/testruntime"
)

func TestMain(m *testing.M) {
	testruntime.TuneHeap()
	m.Run()
}
