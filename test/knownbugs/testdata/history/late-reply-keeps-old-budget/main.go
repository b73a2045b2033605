// Command main prints its process ID, and then the duration in seconds and the result of one read for each line of its input.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/betterfield/freshpath"
)

func main() {
	ctx := context.Background()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: []string{os.Args[1]}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(os.Getpid())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		startedAt := time.Now()
		result, err := client.NewSession().Get(ctx, "price:1")
		fmt.Printf("%.1f value=%s degraded=%t age=%v ttl=%v error=%v\n",
			time.Since(startedAt).Seconds(), result.Value, result.Degraded, result.Age, result.TTL, err)
	}
}
