//go:build ignore

// Command main connects a client, runs the command in its further arguments, and then counts refused reads.
package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/betterfield/freshpath"
)

func main() {
	ctx := context.Background()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: os.Args[1:2]})
	if err == nil {
		err = exec.CommandContext(ctx, os.Args[2], os.Args[3:]...).Run()
	}
	if err != nil {
		panic(err)
	}
	const readCount = 200
	refusalCount, lastErr := 0, error(nil)
	for i := range readCount {
		time.Sleep(25 * time.Millisecond)
		if _, err := client.NewSession().Get(ctx, fmt.Sprint("price:", i)); err != nil {
			refusalCount, lastErr = refusalCount+1, err
		}
	}
	fmt.Printf("RESULT %d %d of %d reads were refused: %v\n", min(1, refusalCount), refusalCount, readCount, lastErr)
}
