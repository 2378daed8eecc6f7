package gateway

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

// browserPage is a tab of a headless Chromium.
type browserPage struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browserPage {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(prerequisite.FindProgram(t, "chromium")),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.WSURLReadTimeout(waitTimeout))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium refuses to start as root without it.
	}
	allocator, stopBrowser := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return browserPage{t, ctx}
}

func (p browserPage) runAction(action chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	require.NoError(p.t, chromedp.Do(p.ctx, action))
}

func (p browserPage) evaluateText(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](expression))
	require.NoError(p.t, err)
	return text
}

// waitForContent returns the page's HTML once it contains all of expected.
func (p browserPage) waitForContent(expected ...string) string {
	p.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		// An evaluation fails while the page reloads.
		content, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerHTML"))
		if !slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(content, text) }) {
			return content
		}
		require.True(p.t, time.Now().Before(deadline), "expected %q; error %v, page %s", expected, err, content)
	}
}
