// Command marketplace shows the paginated lists of a grocery marketplace on PostgreSQL. Each page is one range read of
// a view with order_by.
package main

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"html/template"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath"
)

var (
	//go:embed list.html
	listText     string
	listTemplate = template.Must(template.New("").Parse(listText))
	aisleColumns = []string{"product_id", "name", "brand", "cents", "quantity"}
)

// list is one screen. Its route has a wildcard for each of parameters, and groupFormat a %d.
type list struct {
	title, route, groupFormat string
	parameters, columns       []string
	pageLength                int
}

var lists = []list{
	{
		title: "Aisle by price", route: "/stores/{store}/aisles/{category}/by-price", groupFormat: "aisle_by_price:{%d}:%d",
		parameters: []string{"store", "category"}, columns: aisleColumns, pageLength: 24,
	},
	{
		title: "Aisle by name", route: "/stores/{store}/aisles/{category}/by-name", groupFormat: "aisle_by_name:{%d}:%d",
		parameters: []string{"store", "category"}, columns: aisleColumns, pageLength: 24,
	},
	{
		title: "Order history", route: "/shoppers/{shopper}/orders", groupFormat: "orders_of:%d", pageLength: 10,
		parameters: []string{"shopper"}, columns: []string{"id", "store_id", "status", "total_cents", "placed_at"},
	},
	{
		title: "Items", route: "/orders/{order}/items", groupFormat: "items_of:{%d}", pageLength: 100,
		parameters: []string{"order"}, columns: []string{"order_id", "line_number", "product_id", "quantity", "unit_cents"},
	},
}

// readRows returns the cells of a page, and the cursor of the next one.
func (l *list) readRows(request *http.Request) (rows [][]string, nextCursor string, _ error) {
	var ids []any
	for _, name := range l.parameters {
		id, err := strconv.ParseUint(request.PathValue(name), 10, 63)
		if err != nil {
			return nil, "", fmt.Errorf("%w: %s must be a number", freshpath.ErrInvalid, name)
		}
		ids = append(ids, id)
	}
	page, err := freshpath.GetSession(request.Context()).GetRange(request.Context(), fmt.Sprintf(l.groupFormat, ids...),
		freshpath.WithLimit(l.pageLength), freshpath.WithCursor(request.FormValue("cursor")))
	for i := 0; i < len(page.Rows) && err == nil; i++ {
		var fields map[string]any
		decoder := json.NewDecoder(bytes.NewReader(page.Rows[i].Value))
		decoder.UseNumber()
		err, rows = decoder.Decode(&fields), append(rows, nil)
		for _, column := range l.columns {
			rows[i] = append(rows[i], fmt.Sprint(cmp.Or[any](fields[column], "")))
		}
	}
	return rows, page.NextCursor, err
}

func (l *list) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	rows, nextCursor, err := l.readRows(request)
	switch {
	case errors.Is(err, freshpath.ErrInvalid):
		http.Error(response, "The address or its cursor is not valid.", http.StatusBadRequest)
	case err != nil:
		response.Header().Set("Retry-After", "1")
		http.Error(response, "The shop cannot answer right now.", http.StatusServiceUnavailable)
	default:
		response.Header().Set("Cache-Control", "no-store")
		err = listTemplate.Execute(response,
			map[string]any{"Title": l.title, "Columns": l.columns, "Rows": rows, "NextCursor": nextCursor})
	}
	if err != nil {
		log.Printf("%s: %v", l.route, err)
	}
}

// newHandler has no login. A real shop must check that the shopper owns the history or the order.
func newHandler(client *freshpath.Client) http.Handler {
	routes := http.NewServeMux()
	for i := range lists {
		routes.Handle("GET "+lists[i].route, &lists[i])
	}
	routes.Handle("GET /{$}", http.RedirectHandler("/stores/1/aisles/1/by-price", http.StatusFound))
	return client.WrapHandler(routes, freshpath.CookieOptions{})
}

func main() {
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of the shop")
	caches := flag.String("caches", "127.0.0.1:7001", "comma-separated resp_address of any caches")
	flag.Parse()
	client, err := freshpath.Dial(context.Background(), freshpath.Options{Addresses: strings.Split(*caches, ",")})
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("the marketplace is at http://%s", *listenAddress)
	server := &http.Server{Addr: *listenAddress, Handler: newHandler(client), ReadTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}
