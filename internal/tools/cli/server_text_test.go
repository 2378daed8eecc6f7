package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerRefusesFlagsThatAreNotUTF8(t *testing.T) {
	for _, flag := range []string{"--zone=z\xfcrich", "--advertise=d\xfc:7402"} {
		result := runCommand(t, "", "server", "--data-dir", t.TempDir(), "--join", "no port", flag)
		require.Equal(t, 2, result.exitStatus)
		require.Contains(t, result.stderr, "must be valid UTF-8")
	}
}
