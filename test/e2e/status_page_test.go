package e2e

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testbrowser"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var screenshotDirectory = flag.String("screenshots", "", "the directory in which TestStatusPageInBrowser saves screenshots")

func saveScreenshot(t *testing.T, tab testbrowser.Tab, name string) {
	if *screenshotDirectory != "" {
		require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%s.png", *screenshotDirectory, name), tab.CaptureScreenshot(), 0o600))
	}
}

// lossyWriter discards its input while isDropping, and reports no error.
type lossyWriter struct {
	io.Writer
	isDropping *atomic.Bool
}

func (w lossyWriter) Write(data []byte) (int, error) {
	if w.isDropping.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startLossyProxy returns an address that leads to target, except while isDropping.
func startLossyProxy(t *testing.T, target string, isDropping *atomic.Bool) string {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var goroutines sync.WaitGroup
	t.Cleanup(func() {
		require.NoError(t, listener.Close())
		goroutines.Wait()
	})
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(lossyWriter{to, isDropping}, from)
		_ = to.Close()
	}
	goroutines.Go(func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			goroutines.Go(func() { forward(server, client) })
			goroutines.Go(func() { forward(client, server) })
		}
	})
	return listener.Addr().String()
}

func TestStatusPageInBrowser(t *testing.T) {
	testcluster.RequireProgram(t, "chromium")
	c := startCluster(t, t.TempDir(), "--faults", "--regions", "1", "--sources", "1", "--gateways", "2", "--caches", "1")
	var isDropping atomic.Bool
	tab := testbrowser.OpenTab(t, "http://"+startLossyProxy(t, c.listNodes("cache")[0].HTTPAddress, &isDropping)+"/")
	const healthyText = `(?s)^freshpath: healthy\nfreshpath .*leader: source-r1-0.*order_status\s+fresh.*No failure found.*gateway\s+2 of 2`
	tab.WaitForText(healthyText)

	// The keyboard reaches the filter, and a refresh keeps the focus, the filter and a selection.
	waitForRefresh := func() {
		const getTime = `document.querySelector("time").textContent`
		previous := tab.EvaluateScript(getTime)
		poller.WaitUntil(t, "the page was refreshed", func() bool { return tab.EvaluateScript(getTime) != previous })
	}
	tab.RunActions(chromedp.KeyEvent("\tleader"))
	waitForRefresh()
	require.Equal(t, "filter", tab.EvaluateScript(`document.activeElement.id`))
	require.Regexp(t, `^source-r1-0.*leader\s*$`, tab.EvaluateScript(`document.querySelector("#nodes tbody").innerText`))
	tab.RunActions(chromedp.KeyEvent("\b\b\b\b\b\b"))
	tab.EvaluateScript(`getSelection().selectAllChildren(document.querySelector("#nodes td"))`)
	waitForRefresh()
	require.Equal(t, "cache-r1-0", tab.EvaluateScript(`getSelection()`))
	tab.EvaluateScript(`[getSelection().empty(), document.activeElement.blur()]`)

	requireNotLive := func() {
		t.Helper()
		startedAt := time.Now()
		require.NotContains(t, tab.WaitForText(`^freshpath: not live\nNot live`), "No failure found")
		t.Logf("not live after %v", time.Since(startedAt))
		require.Less(t, time.Since(startedAt), 15*time.Second)
	}
	isDropping.Store(true)
	requireNotLive()
	isDropping.Store(false)
	tab.WaitForText(healthyText)

	c.injectFault("lag view,replica-r1-0 1m")
	tab.WaitForText(`(?s)^freshpath: lagging replicas.*open_orders\s+refused[^:]*:\d\d:\d\d UTC: stalled view builder.*order_status\s+fresh.*replica-r1-0 \(age`)
	saveScreenshot(t, tab, "status-page")
	c.injectFault("heal")
	tab.WaitForText(healthyText)

	c.injectFault("pause cache-r1-0")
	c.injectFault("pause replica-r1-0")
	c.injectFault("kill source")
	requireNotLive()
	saveScreenshot(t, tab, "not-live")
	c.injectFault("resume cache-r1-0")
	tab.WaitForText(`(?s)^freshpath: source outage\nfreshpath .*order_status\s+refused.*since .* UTC: source outage.*replica-r1-0 \(unresponsive`)
	require.Equal(t, "source", tab.EvaluateScript(`[...document.querySelector(".bar").children].sort((a, b) => b.offsetWidth - a.offsetWidth)[0].className`))

	tab.RunActions(chromedp.EmulateViewport(390, 844))
	saveScreenshot(t, tab, "narrow")
	require.Equal(t, "true", tab.EvaluateScript(`document.documentElement.scrollWidth <= 390 && document.querySelector(".refused").getBoundingClientRect().bottom < 200`))
	c.injectFault("resume replica-r1-0")
}

func TestStatusPageNamesARefusedCredential(t *testing.T) {
	testcluster.RequireProgram(t, "chromium")
	c := startCluster(t, t.TempDir(), "--regions", "1", "--sources", "1", "--caches", "1")
	var isRevoked atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.listNodes("cache")[0].HTTPAddress})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isRevoked.Load() && request.URL.Path != "/healthz" {
			http.Error(response, "NOAUTH", http.StatusUnauthorized)
		} else {
			proxy.ServeHTTP(response, request)
		}
	}))
	defer server.Close()
	tab := testbrowser.OpenTab(t, server.URL)
	tab.WaitForText(`^freshpath: healthy`)
	isRevoked.Store(true)
	tab.WaitForText(`Not live: cache-r1-0 refuses this page's credential`)
}
