package cli

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// newProgressBar returns a progress bar on stderr that is drawn only on a terminal. A total of -1
// means that the total is unknown. Add is safe for concurrent use; Finish erases the bar.
func newProgressBar(cmd *cobra.Command, description string, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	if total == 0 {
		total = -1 // The library rejects a total of 0.
	}
	return progressbar.NewOptions64(total, append([]progressbar.Option{
		progressbar.OptionSetWriter(cmd.ErrOrStderr()),
		progressbar.OptionSetVisibility(isTerminal(cmd.ErrOrStderr())),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100 * time.Millisecond),
		progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(),
	}, options...)...)
}

func isTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// newProgressReader returns a reader of source that advances the returned progress bar.
func newProgressReader(cmd *cobra.Command, description string, source io.Reader) (io.Reader, *progressbar.ProgressBar) {
	totalBytes := int64(-1)
	if file, ok := source.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			totalBytes = info.Size()
		}
	}
	bar := newProgressBar(cmd, description, totalBytes, progressbar.OptionShowBytes(true))
	return io.TeeReader(source, bar), bar
}
