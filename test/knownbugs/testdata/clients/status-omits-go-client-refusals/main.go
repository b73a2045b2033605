// Command main reads one key over connections that delay each reply. Arguments: address, delay.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
)

type delayedConn struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	time.Sleep(time.Duration(c.delay.Load()))
	return byteCount, err
}

func main() {
	replyDelay, err := time.ParseDuration(os.Args[2])
	if err != nil {
		panic(err)
	}
	ctx, delay := context.Background(), new(atomic.Int64)
	client, err := freshpath.Dial(ctx, freshpath.Options{
		Addresses: []string{os.Args[1]},
		DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return delayedConn{conn, delay}, err
		},
	})
	if err != nil {
		panic(err)
	}
	if _, err := client.NewSession().Get(ctx, "order:1"); err != nil {
		panic(err)
	}
	delay.Store(int64(replyDelay))
	if _, err := client.NewSession().Get(ctx, "order:1"); err != nil {
		fmt.Println("RESULT 1 the client got:", err)
	} else {
		fmt.Println("RESULT 0 the client got a fresh answer")
	}
}
