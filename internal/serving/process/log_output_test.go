package process

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogOutputDropsAndReportsLinesAboveItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		output, line := NewLogOutput(writer), strings.Repeat("a", 1023)+"\n"
		keptCount := 1 + maxQueuedLogBytes/len(line)
		for range keptCount + 7 {
			_, err := io.WriteString(output, line)
			require.NoError(t, err)
			synctest.Wait()
		}
		closedAt := time.Now()
		output.Close()
		require.Equal(t, logFlushTimeout, time.Since(closedAt))
		go func() {
			output.Close()
			_ = writer.Close()
		}()
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		notice, hasLines := strings.CutPrefix(string(written), strings.Repeat(line, keptCount))
		require.True(t, hasLines)
		require.Regexp(t, `^time=\S+ level=WARN msg="dropped log lines.*" line_count=7\n$`, notice)
	})
}
