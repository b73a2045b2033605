//go:build ignore

// A browser shows a page, and then adds 150 items to an order, as a page may do at once over HTTP/2.
package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"sync"
	"time"

	"github.com/betterfield/freshpath"
)

const requestCount = 150

func requireSuccess(err error) {
	if err != nil {
		fmt.Printf("RESULT 2 harness failure: %q\n", err)
		os.Exit(0)
	}
}

func serveRequest(_ http.ResponseWriter, request *http.Request) {
	session, ctx := freshpath.GetSession(request.Context()), request.Context()
	_, err := session.GetMany(ctx, []string{"price:{s1}:apples", "stock:{s1}:apples", "rec:u42"})
	requireSuccess(err)
	if item := request.URL.Query().Get("add"); item != "" {
		_, err = session.Commit(ctx, freshpath.Set("order:{s1}:u42:"+item, []byte("{}")))
		requireSuccess(err)
		// This stands for the browser's round trip, so that the requests overlap.
		time.Sleep(time.Second / 2)
	}
}

func main() {
	client, err := freshpath.Dial(context.Background(), freshpath.Options{Addresses: os.Args[1:2]})
	requireSuccess(err)
	_, err = client.NewSession().Commit(context.Background(), freshpath.Set("price:{s1}:apples", []byte("349")))
	requireSuccess(err)
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Args[2])
	requireSuccess(err)
	go http.Serve(listener, client.WrapHandler(http.HandlerFunc(serveRequest), freshpath.CookieOptions{}))

	jar, _ := cookiejar.New(nil)
	site := &url.URL{Scheme: "http", Host: "127.0.0.1:" + os.Args[3]}
	fetchStatus := func(target string) int {
		response, err := (&http.Client{Jar: jar}).Get(site.String() + target)
		requireSuccess(err)
		_ = response.Body.Close()
		return response.StatusCode
	}
	fetchStatus("/")
	var requests sync.WaitGroup
	for i := range requestCount {
		requests.Go(func() { fetchStatus(fmt.Sprint("/?add=item", i)) })
		if os.Args[4] == "True" {
			requests.Wait()
		}
	}
	requests.Wait()
	byteCount, cookies := 0, jar.Cookies(site)
	for _, cookie := range cookies {
		byteCount += len(cookie.String()) + len("; ")
	}
	statuses := []int{fetchStatus("/"), fetchStatus("/"), fetchStatus("/")}
	summary := fmt.Sprintf("cookie_count=%d cookie_bytes=%d; the next requests got %v", len(cookies), byteCount, statuses)
	if statuses[2] != http.StatusOK {
		fmt.Println("RESULT 1", summary)
	} else {
		fmt.Println("RESULT 0", summary)
	}
}
