package main

import (
	"net/http"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testbrowser"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 50 * time.Millisecond}

func TestOrderTrackerInBrowser(t *testing.T) {
	testcluster.RequireProgram(t, "chromium")
	b := startShop(t, testcluster.BuildExecutable(t), "", "", false)
	form := b.loadFirstForm()
	b.requireCheckout(form, http.StatusOK, "is placed.")
	o := &order{ID: form.Get("order_id")}
	shopURL, err := url.Parse(b.shopURL)
	require.NoError(t, err)
	tab := testbrowser.OpenTab(t, b.shopURL+"/absent") // This page sets no cookie.
	for _, cookie := range b.client.Jar.Cookies(shopURL) {
		tab.EvaluateScript("document.cookie = " + strconv.Quote(cookie.String()))
		if cookie.Name == "shopper" {
			o.Shopper = cookie.Value
		}
	}
	poller.WaitUntil(t, "the order's page loaded", func() bool {
		tab.RunActions(chromedp.Navigate(b.shopURL + "/orders/" + o.ID))
		return tab.EvaluateScript(`document.querySelector("#summary") !== null`) == "true"
	})
	tab.WaitForText(`is placed\.\s+Live`)
	tab.EvaluateScript(`window.isSamePage = true`)

	retailer := testcluster.DialClient(t, b.options).NewSession()
	commit := func(operation freshpath.Operation) {
		poller.WaitUntil(t, "the commit succeeded", func() bool {
			_, err := retailer.Commit(t.Context(), operation)
			return err == nil
		})
	}
	injectFault := func(kind localcluster.ActionKind, nodes string) {
		_, err := b.cluster.InjectFault(t.Context(), localcluster.Action{Kind: kind, Nodes: nodes})
		require.NoError(t, err)
	}
	commit(freshpath.Set(o.formatKey(), []byte(`{"status":"packed"}`)))
	tab.WaitForText(`is packed\.\s+Live`)

	// A paused source makes the watch stale, and a paused cache makes it silent.
	for _, nodes := range []string{"source", "cache"} {
		injectFault(localcluster.ActionPause, nodes)
		tab.WaitForText(`is packed\.\s+Not live`)
		injectFault(localcluster.ActionResume, nodes)
		tab.WaitForText(`is packed\.\s+Live`)
	}

	b.server.CloseClientConnections()
	commit(freshpath.Delete(o.formatKey()))
	tab.WaitForText(`is deleted\.\s+Live`)
	require.Equal(t, "true", tab.EvaluateScript(`window.isSamePage`))
}
