//go:build ignore

// Starts clients that replicate one prefix over a shared link. The arguments are the cache's address, the number of
// clients, how many of them call Replicate at a time, the link's bytes per second, the timeout, and the most
// bytes that the loads may take.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath"
)

const packetBytes = 4096

var receivedBytes atomic.Int64

// limitedConn takes an equal share of link, without a loss.
type limitedConn struct {
	net.Conn
	link *rate.Limiter
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	receivedBytes.Add(int64(byteCount))
	_ = c.link.WaitN(context.Background(), byteCount)
	return byteCount, err
}

func parseArgument(index int) int {
	number, err := strconv.Atoi(os.Args[index])
	if err != nil {
		panic(err)
	}
	return number
}

func main() {
	clientCount, slots := parseArgument(2), make(chan struct{}, parseArgument(3))
	link := rate.NewLimiter(rate.Limit(parseArgument(4)), 16*packetBytes)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return limitedConn{conn, link}, err
	}
	clients := make([]*freshpath.Client, clientCount)
	for i := range clients {
		var err error
		clients[i], err = freshpath.Dial(context.Background(), freshpath.Options{Addresses: os.Args[1:2], DialContext: dial})
		if err != nil {
			panic(err)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(parseArgument(5))*time.Second)
	defer cancel()
	var loadedCount atomic.Int64
	var calls sync.WaitGroup
	startedAt := time.Now()
	describeProgress := func() string {
		return fmt.Sprintf("%d of %d replicas have loaded after %.0f s and %d MB",
			loadedCount.Load(), clientCount, time.Since(startedAt).Seconds(), receivedBytes.Load()/1e6)
	}
	go func() {
		for range time.Tick(15 * time.Second) {
			fmt.Println(describeProgress())
		}
	}()
	for _, client := range clients {
		calls.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			if err := client.Replicate(ctx, []string{"price:{s1}:"}); err == nil {
				loadedCount.Add(1)
			} else if ctx.Err() == nil {
				panic(err)
			}
		})
	}
	calls.Wait()
	verdict := 0
	if loadedCount.Load() < int64(clientCount) || receivedBytes.Load() > int64(parseArgument(6)) {
		verdict = 1
	}
	fmt.Println("RESULT", verdict, describeProgress())
}
