package main

import (
	"io"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var formField = regexp.MustCompile(`<input type="\w+" name="(\w+)" value="([^"]*)"`)

// browser is one shopper of a shop on a running cluster.
type browser struct {
	t       *testing.T
	client  *http.Client
	server  *httptest.Server
	shopURL string
	cluster *localcluster.Cluster
	options freshpath.Options
}

func startShop(t *testing.T, executable, configFile, postgresURL string, isSecure bool) *browser {
	directory := t.TempDir()
	cluster := testcluster.Start(t, localcluster.Options{
		Directory: directory, IsSecure: isSecure, Shape: testcluster.SmallestShape,
		ConfigFile: configFile, AllowsFaults: true, Executable: executable, NodeEnvironment: []string{"FRESHPATH_POSTGRES_URL=" + postgresURL},
	})
	var caFile, tokenFile string
	if isSecure {
		caFile, tokenFile = filepath.Join(directory, "security", "ca.crt"), filepath.Join(directory, "shop.token")
		token, err := exec.CommandContext(t.Context(), executable, "credential", "add", "shop", "--dir", directory, "--read", "*", "--write", "*").Output()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(tokenFile, token, 0o600))
	}
	b := &browser{t: t, cluster: cluster}
	var err error
	b.options, err = loadOptions(cluster.GetManifest().ListRESPAddresses(""), caFile, tokenFile)
	require.NoError(t, err)
	handler, closeShop, err := openShop(t.Context(), b.options, postgresURL)
	require.NoError(t, err)
	t.Cleanup(closeShop)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	b.client, b.server, b.shopURL = &http.Client{Jar: jar}, server, server.URL
	return b
}

// load gets path, or posts a form to it. Like a shopper, it reloads while the shop cannot answer.
func (b *browser) load(path string, form url.Values) (status int, page string) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		var response *http.Response
		var err error
		if form == nil {
			response, err = b.client.Get(b.shopURL + path)
		} else {
			response, err = b.client.PostForm(b.shopURL+path, form)
		}
		require.NoError(b.t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(b.t, err)
		require.NoError(b.t, response.Body.Close())
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return response.StatusCode, string(content)
		}
	}
}

func (b *browser) requireCheckout(form url.Values, expectedStatus int, expectedText string) (page string) {
	b.t.Helper()
	status, page := b.load("/checkout", form)
	require.Equal(b.t, expectedStatus, status, page)
	require.Contains(b.t, page, expectedText)
	return page
}

// parseFirstForm returns the fields of the form for the first product on page.
func parseFirstForm(page string) url.Values {
	form := url.Values{}
	for _, match := range formField.FindAllStringSubmatch(page, 5) {
		form.Set(match[1], match[2])
	}
	return form
}

func replaceField(form url.Values, name, value string) url.Values {
	form = maps.Clone(form)
	form.Set(name, value)
	return form
}

func (b *browser) loadFirstForm() (form url.Values) {
	for deadline := time.Now().Add(time.Minute); form.Get("sku") != "apples"; time.Sleep(20 * time.Millisecond) {
		require.False(b.t, time.Now().After(deadline), "the products do not appear")
		_, page := b.load("/", nil)
		form = parseFirstForm(page)
	}
	return form
}

// checkCheckout runs on lagging replicas, so only the session's floor makes a page show the last write.
func (b *browser) checkCheckout(changePrice func(cents string)) {
	form := b.loadFirstForm()
	require.Equal(b.t, "199", form.Get("cents"))
	_, err := b.cluster.InjectFault(b.t.Context(), localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica", Duration: 300 * time.Millisecond})
	require.NoError(b.t, err)

	changePrice("249")
	page := b.requireCheckout(form, http.StatusConflict, "The price of apples has changed")
	require.Contains(b.t, page, "$2.49")
	status, _ := b.load("/orders/"+form.Get("order_id"), nil)
	require.Equal(b.t, http.StatusNotFound, status)

	form = parseFirstForm(page)
	b.requireCheckout(replaceField(form, "cents", "1"), http.StatusConflict, "has changed")
	b.requireCheckout(replaceField(form, "quantity", "0"), http.StatusBadRequest, "a quantity from 1")
	b.requireCheckout(replaceField(form, "quantity", "2"), http.StatusOK, "Your order of 2 apples at $2.49 is placed.")
	changePrice("299")
	b.requireCheckout(form, http.StatusOK, "Your order of 2 apples at $2.49 is placed.")
}

func TestCheckoutOnEmbeddedSource(t *testing.T) {
	executable := testcluster.BuildExecutable(t)
	t.Run("plaintext", func(t *testing.T) { checkEmbeddedCheckout(t, executable, false) })
	t.Run("secured", func(t *testing.T) { checkEmbeddedCheckout(t, executable, true) })
}

func checkEmbeddedCheckout(t *testing.T, executable string, isSecure bool) {
	b := startShop(t, executable, "", "", isSecure)
	retailer, err := freshpath.Dial(t.Context(), b.options)
	require.NoError(t, err)
	defer func() { _ = retailer.Close() }()
	b.checkCheckout(func(cents string) {
		_, err := retailer.NewSession().Commit(t.Context(), freshpath.Set("price:{s1}:apples", []byte(`{"cents":`+cents+`}`)))
		require.NoError(t, err)
	})
}

func TestAlteredVersionOrdersNothing(t *testing.T) {
	b := startShop(t, testcluster.BuildExecutable(t), testcluster.WriteFile(t, "config.yaml", `
paths:
  prices: {tables: [price, card], budget: 1h}
  order_status: {tables: [order], budget: 1h}
  stock_levels: {tables: [stock], budget: 1h}`), "", false)
	form := replaceField(b.loadFirstForm(), "cents", "1")
	b.requireCheckout(replaceField(form, "price_version", "999999999"), http.StatusConflict, "$1.99")

	// A delete between this check and the commit would satisfy the guard.
	checkout := embeddedCheckout{testcluster.DialClient(t, b.options)}
	require.ErrorIs(t, checkout.checkAmount(t.Context(), "price:{s1}:apples", &order{Cents: 1}), errPriceChanged)
}

func TestShopperWithAnInvalidFloorGetsANewSession(t *testing.T) {
	b := startShop(t, testcluster.BuildExecutable(t), "", "", false)
	response := httptest.NewRecorder()
	testcluster.DialClient(t, b.options).WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		require.NoError(t, freshpath.GetSession(request.Context()).RaiseFloor("prices", 1<<50))
	}), freshpath.CookieOptions{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	cookie, err := http.ParseSetCookie(response.Header().Get("Set-Cookie"))
	require.NoError(t, err)
	shopURL, err := url.Parse(b.shopURL)
	require.NoError(t, err)
	b.client.Jar.SetCookies(shopURL, []*http.Cookie{cookie})
	status, page := b.load("/", nil)
	require.Equal(t, http.StatusOK, status, page)
}

// TestCheckoutOnPostgres follows README.md.
func TestCheckoutOnPostgres(t *testing.T) {
	server, executable := pgtest.StartServer(t, "wal_level = logical"), testcluster.BuildExecutable(t)
	postgresURL := pgtest.FormatURL(server) + "&password=secret"
	schema, err := os.ReadFile("schema.sql")
	require.NoError(t, err)
	server.RunScript(string(schema))
	runCheck := func() (string, error) {
		output, err := exec.CommandContext(t.Context(), executable, "postgres", "check", "--config", "postgres.yaml", "--postgres", postgresURL).Output()
		return string(output), err
	}
	script, err := runCheck()
	require.Error(t, err)
	server.RunScript(script)
	server.WaitUntil("SELECT current_setting('max_slot_wal_keep_size') <> '-1'")
	script, err = runCheck()
	require.NoError(t, err, script)

	b := startShop(t, executable, "postgres.yaml", postgresURL, false)
	b.checkCheckout(func(cents string) {
		server.Execute("UPDATE storefront.products SET cents = " + cents + " WHERE sku = 'apples'")
	})
	require.Equal(t, 1, pgtest.Query[int](server, "SELECT count(*) FROM storefront.orders"))

	// Without a floor, the order's page could miss the order, so the shop must not redirect to it.
	form := replaceField(b.loadFirstForm(), "cents", "299")
	_, err = b.cluster.InjectFault(t.Context(), localcluster.Action{Kind: localcluster.ActionPause, Nodes: "source"})
	require.NoError(t, err)
	status, page := b.load("/checkout", form)
	require.Equal(t, http.StatusServiceUnavailable, status, page)
	_, err = b.cluster.InjectFault(t.Context(), localcluster.Action{Kind: localcluster.ActionResume, Nodes: "source"})
	require.NoError(t, err)
	b.requireCheckout(form, http.StatusOK, "at $2.99 is placed.")
	require.Equal(t, 2, pgtest.Query[int](server, "SELECT count(*) FROM storefront.orders"))

	_, _, err = openShop(t.Context(), b.options, "")
	require.ErrorIs(t, err, freshpath.ErrInvalid)
	require.ErrorContains(t, err, "the source is PostgreSQL; write with SQL")
	for _, node := range b.cluster.GetManifest().Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), "secret")
		b.shopURL = "http://" + node.HTTPAddress
		for _, path := range []string{"/v1/status", "/v1/settings", "/metrics"} {
			status, page := b.load(path, nil)
			require.Equal(t, http.StatusOK, status, path)
			require.NotContains(t, page, "secret")
		}
	}
}
