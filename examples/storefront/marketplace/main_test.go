package main

import (
	"flag"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var (
	schemaFile = flag.String("schema", "schema.sql", "a script that creates and fills at least the tables of schema.sql")

	cellPattern     = regexp.MustCompile(`<td>(.*?)</td>`)
	nextPagePattern = regexp.MustCompile(`rel="next" href="(.*?)"`)
)

// comparison relates a list to its statement in queries.sql.
type comparison struct {
	// groupsSQL selects the path of each group, and the statement's first arguments.
	groupsSQL, statement string
	// cursorColumns are those of the statement that give its next arguments. It has none if it has no pages.
	cursorColumns []int
	pageLength    int
}

const aislesSQL = `SELECT DISTINCT format('/stores/%s/aisles/%s/by-ORDER', store_id, category_id), store_id || ', ' || category_id
	FROM shop.store_prices JOIN shop.products ON id = product_id`

var comparisons = []comparison{
	{strings.Replace(aislesSQL, "ORDER", "price", 1), "list_aisle_by_price", []int{3, 0}, 24},
	{strings.Replace(aislesSQL, "ORDER", "name", 1), "list_aisle_by_name", []int{1, 0}, 24},
	{
		`SELECT DISTINCT format('/shoppers/%s/orders', shopper_id), shopper_id FROM shop.orders`,
		"list_shopper_orders", []int{4, 0}, 10,
	},
	{`SELECT format('/orders/%s/items', id), id FROM shop.orders`, "list_order_items", nil, 100},
}

// marketplace is the example on a running cluster, with one shopper's cookies.
type marketplace struct {
	t       *testing.T
	conn    *pgx.Conn
	client  *freshpath.Client
	handler http.Handler
	cookies []*http.Cookie
}

func readFile(t *testing.T, name string) string {
	content, err := os.ReadFile(name)
	require.NoError(t, err)
	return string(content)
}

// startMarketplace follows the README, with two shards of caches and of builders.
func startMarketplace(t *testing.T) *marketplace {
	server, executable := pgtest.StartServer(t, pgtest.ConnectorSettings...), testcluster.BuildExecutable(t)
	postgresURL, shape := pgtest.FormatURL(server), testcluster.SmallestShape
	server.RunScript(readFile(t, *schemaFile))
	script, err := exec.CommandContext(t.Context(),
		executable, "postgres", "check", "--config", "config.yaml", "--postgres", postgresURL).Output()
	require.Error(t, err, "the database needs its setup")
	server.RunScript(string(script))
	shape.Shards, shape.Views = 2, 4
	cluster := testcluster.Start(t, localcluster.Options{
		Directory: t.TempDir(), Shape: shape, ConfigFile: "config.yaml", Executable: executable,
		NodeEnvironment: []string{"FRESHPATH_POSTGRES_URL=" + postgresURL},
	})
	m := &marketplace{t: t}
	m.client = testcluster.DialClient(t, freshpath.Options{Addresses: cluster.GetManifest().ListRESPAddresses("")})
	m.handler = newHandler(m.client)
	m.conn, err = pgx.Connect(t.Context(), postgresURL+"&timezone=UTC")
	require.NoError(t, err)
	t.Cleanup(func() { _ = m.conn.PgConn().Conn().Close() })
	m.queryRows(readFile(t, "queries.sql"))
	return m
}

// queryRows returns the texts of the last result of sql.
func (m *marketplace) queryRows(sql string) (rows [][]string) {
	results, err := m.conn.PgConn().Exec(m.t.Context(), sql).ReadAll()
	require.NoError(m.t, err, sql)
	for i, row := range results[len(results)-1].Rows {
		rows = append(rows, nil)
		for _, text := range row {
			rows[i] = append(rows[i], string(text))
		}
	}
	return rows
}

// commitChanges runs sql, and gives the shopper its floor.
func (m *marketplace) commitChanges(sql string) {
	m.queryRows(sql)
	floor, err := strconv.ParseUint(m.queryRows("SELECT freshpath.get_floor()")[0][0], 10, 64)
	require.NoError(m.t, err)
	response := httptest.NewRecorder()
	m.client.WrapHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		for _, path := range []string{"aisles", "orders"} {
			require.NoError(m.t, freshpath.GetSession(request.Context()).RaiseFloor(path, floor))
		}
	}), freshpath.CookieOptions{}).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	m.cookies = response.Result().Cookies()
}

// loadPage reloads while the shop cannot answer, like a shopper.
func (m *marketplace) loadPage(target string) (status int, page string) {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		request, response := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
		for _, cookie := range m.cookies {
			request.AddCookie(cookie)
		}
		if m.handler.ServeHTTP(response, request); response.Code != http.StatusServiceUnavailable ||
			time.Now().After(deadline) {
			return response.Code, response.Body.String()
		}
	}
}

// loadRows returns the cells of a page with PostgreSQL's spelling of a timestamp, and the query of the next page.
func (m *marketplace) loadRows(target string, columnCount int) (rows [][]string, nextQuery string) {
	status, page := m.loadPage(target)
	require.Equal(m.t, http.StatusOK, status, page)
	for line := range strings.Lines(page) {
		var cells []string
		for _, match := range cellPattern.FindAllStringSubmatch(line, columnCount) {
			cell := html.UnescapeString(match[1])
			if parsed, err := time.Parse(time.RFC3339, cell); err == nil {
				cell = parsed.UTC().Format("2006-01-02 15:04:05.999999-07")
			}
			cells = append(cells, cell)
		}
		if cells != nil {
			rows = append(rows, cells)
		}
	}
	if match := nextPagePattern.FindStringSubmatch(page); match != nil {
		nextQuery = html.UnescapeString(match[1])
	}
	return rows, nextQuery
}

// compareGroup follows the cursors of the page and of the SQL to their ends.
func (m *marketplace) compareGroup(c *comparison, path, arguments string) (pageCount int) {
	for cursor, query := ", NULL, NULL", ""; ; pageCount++ {
		if c.cursorColumns == nil {
			cursor = ""
		} else {
			cursor += fmt.Sprint(", ", c.pageLength)
		}
		expected := m.queryRows(fmt.Sprintf("EXECUTE %s(%s%s)", c.statement, arguments, cursor))
		if pageCount > 0 && query == "" {
			require.Empty(m.t, expected, "%s ends early", path)
			return pageCount
		}
		require.NotEmpty(m.t, expected, "%s has a cursor after its last page", path)
		var actual [][]string
		actual, query = m.loadRows(path+query, len(expected[0]))
		require.Equal(m.t, expected, actual, "page %d of %s", pageCount, path)
		if cursor = ""; c.cursorColumns == nil {
			require.Empty(m.t, query)
			return 1
		}
		for _, column := range c.cursorColumns {
			cursor += ", $$" + expected[len(expected)-1][column] + "$$"
		}
	}
}

func (m *marketplace) compareAllPages() {
	for _, c := range comparisons {
		groups, pageCount := m.queryRows(c.groupsSQL), 0
		for _, group := range groups {
			pageCount += m.compareGroup(&c, group[0], group[1])
		}
		require.Positive(m.t, pageCount)
		m.t.Logf("%s: %d pages of %d groups are equal", c.statement, pageCount, len(groups))
	}
}

func TestEveryPageEqualsSQL(t *testing.T) {
	m := startMarketplace(t)
	m.compareAllPages()
	m.commitChanges(`
		UPDATE shop.store_prices SET cents = cents + 75 WHERE product_id % 7 = 0;
		UPDATE shop.products SET category_id = 10, name = lower(name) WHERE id % 11 = 0;
		UPDATE shop.products SET is_active = NOT is_active WHERE id % 50 = 7;
		DELETE FROM shop.store_prices WHERE product_id % 13 = 0;
		UPDATE shop.orders SET shopper_id = shopper_id + 1, placed_at = now() WHERE id % 5 = 0;
		DELETE FROM shop.order_items WHERE line_number = 2 AND order_id % 3 = 0`)
	m.compareAllPages()
	for _, target := range []string{"/orders/one/items", "/orders/1/items?cursor=forged"} {
		status, _ := m.loadPage(target)
		require.Equal(t, http.StatusBadRequest, status, target)
	}
}
