package process

import (
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLoggedErrorHasNoStackTrace(t *testing.T) {
	_, err := vfs.Default.Open(filepath.Join(t.TempDir(), "missing"))
	var output strings.Builder
	slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{ReplaceAttr: formatError})).Error("failed", "error", err)
	require.True(t, strings.HasSuffix(output.String(), `no such file or directory"`+"\n"), output.String())
}
