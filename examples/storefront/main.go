// Command storefront is a small shop on the Go client. It shows prices that may be a few seconds old,
// and its checkout fails if the price that the shopper saw is no longer current.
package main

import (
	"context"
	"flag"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/betterfield/freshpath"
)

func main() {
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of the shop")
	caches := flag.String("caches", "127.0.0.1:7001", "comma-separated resp_address of any caches")
	flag.Parse()
	handler, closeShop, err := openShop(context.Background(), strings.Split(*caches, ","), os.Getenv("FRESHPATH_POSTGRES_URL"))
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("the shop is at http://%s", *listenAddress)
	err = (&http.Server{Addr: *listenAddress, Handler: handler, ReadTimeout: 10 * time.Second}).ListenAndServe()
	closeShop()
	log.Fatal(err)
}

// openShop writes through freshpath if postgresURL is empty, and otherwise with SQL. Reads are the same.
func openShop(ctx context.Context, caches []string, postgresURL string) (_ http.Handler, closeShop func(), err error) {
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: caches})
	if err != nil {
		return nil, nil, err
	}
	closeClient := func() { _ = client.Close() }
	s := &shop{client: client, placeOrder: commitOrder}
	closeShop = closeClient
	if postgresURL == "" {
		err = seedProducts(ctx, client.NewSession())
	} else {
		var pool *pgxpool.Pool
		pool, err = pgxpool.New(ctx, postgresURL)
		s.placeOrder, closeShop = sqlCheckout{pool}.insertOrder, func() { pool.Close(); closeClient() }
	}
	if err != nil {
		closeClient()
		return nil, nil, err
	}
	return s.newHandler(), closeShop, nil
}
