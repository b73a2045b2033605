// Command main cuts its connections during a slow loop body of a watch. Argument: an address.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
)

var isCut atomic.Bool

// cuttableConn discards its output while isCut.
type cuttableConn struct{ net.Conn }

func (c cuttableConn) Write(data []byte) (int, error) {
	if isCut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func dialCuttable(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return cuttableConn{conn}, err
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: os.Args[1:2], DialContext: dialCuttable})
	if err != nil {
		log.Fatal(err)
	}
	var resumedAt time.Time
	for _, err := range client.NewSession().Watch(ctx, []freshpath.Target{freshpath.Key("price:1")}) {
		if !resumedAt.IsZero() {
			delay := time.Since(resumedAt)
			fmt.Printf("RESULT %d expected a refusal within 1 s of the loop body; got delay=%v error=%v\n", min(1, delay/time.Second), delay, err)
			return
		} else if err == nil {
			isCut.Store(true)
			time.Sleep(6 * time.Second)
			resumedAt = time.Now()
		}
	}
}
