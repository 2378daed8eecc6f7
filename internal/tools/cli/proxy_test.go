package cli_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

// net/http reads the environment once, so the command needs a process of its own.
func TestConnectionErrorNamesTheProxy(t *testing.T) {
	binary, err := buildBinary()
	require.NoError(t, err)
	proxyAddress := freeporttest.ReserveAddress(t)
	cmd := exec.CommandContext(t.Context(), binary, "status", "--address", "gateway.invalid:7400", "--timeout", "200ms")
	cmd.Env = append(os.Environ(), "HTTPS_PROXY=http://user:secret@"+proxyAddress, "NO_PROXY=", "no_proxy=")
	output, err := cmd.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "HTTPS_PROXY sends gateway.invalid:7400 to the proxy "+proxyAddress)
	require.NotContains(t, string(output), "secret")
}
