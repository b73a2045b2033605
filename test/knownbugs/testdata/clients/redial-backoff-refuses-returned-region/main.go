//go:build ignore

// Command main counts the reads that are refused while it runs the shell command in its second argument.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
)

func main() {
	ctx := context.Background()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: os.Args[1:2]})
	if err != nil {
		panic(err)
	}
	var refusalCount atomic.Int64
	go func() {
		for i := 0; ; i++ {
			time.Sleep(time.Millisecond)
			go func() {
				if _, err := client.NewSession().Get(ctx, fmt.Sprint("price:", i%400)); err != nil {
					refusalCount.Add(1)
				}
			}()
		}
	}()
	if output, err := exec.CommandContext(ctx, "sh", "-ec", os.Args[2]).CombinedOutput(); err != nil {
		panic(fmt.Sprint(err, string(output)))
	}
	count := refusalCount.Load()
	fmt.Printf("RESULT %d %d reads were refused\n", min(1, count), count)
}
