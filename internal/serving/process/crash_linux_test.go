package process

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCoreDumpsNeedGOTRACEBACK(t *testing.T) {
	defer debug.SetTraceback("single")
	for traceback, expectedIsDumpable := range map[string]int{"": 0, "crash": 1} {
		t.Setenv("GOTRACEBACK", traceback)
		AbortOnCrash()
		isDumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
		require.NoError(t, err)
		require.Equal(t, expectedIsDumpable, isDumpable, "GOTRACEBACK=%s", traceback)
		require.NoError(t, unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0))
	}
}
