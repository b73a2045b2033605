// Package testbrowser drives a page in Chromium for tests.
package testbrowser

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 20 * time.Millisecond}

// Tab is a page in Chromium.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// OpenTab loads target in a browser that reaches only 127.0.0.1, and that ends with the test.
func OpenTab(t *testing.T, target string) Tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, stopBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	tab := Tab{t, ctx}
	tab.RunActions(chromedp.EmulateViewport(1140, 760), chromedp.Navigate(target))
	return tab
}

// RunActions fails the test if an action fails.
func (b Tab) RunActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// EvaluateScript returns the value of a JavaScript expression as a string.
func (b Tab) EvaluateScript(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return result
}

// WaitForText matches pattern against the title and the visible text, and returns them.
func (b Tab) WaitForText(pattern string) (text string) {
	b.t.Helper()
	defer func() { b.t.Log(text) }()
	poller.WaitUntil(b.t, "the page matched "+pattern, func() bool {
		text = b.EvaluateScript(`document.title + "\n" + document.body.innerText`)
		return regexp.MustCompile(pattern).MatchString(text)
	})
	return text
}

// CaptureScreenshot returns the viewport as a PNG image.
func (b Tab) CaptureScreenshot() []byte {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	require.NoError(b.t, err)
	return image
}
