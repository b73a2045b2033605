// Command main reads a key with a floor that a restore has lost. Arguments: an address, the floor, and modes.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/betterfield/freshpath"
)

const prefix, key = "order:{u1}:", "order:{u1}:17"

// meetsFloor reports whether a new session with floor gets an answer from a client in mode.
func meetsFloor(ctx context.Context, mode string, floor uint64) bool {
	options := freshpath.Options{Addresses: os.Args[1:2]}
	if mode == "local-cache" {
		options.LocalCacheBytes = 1 << 20
	}
	client, err := freshpath.Dial(ctx, options)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	if mode == "replicate" {
		if err := client.Replicate(ctx, []string{prefix}); err != nil {
			log.Fatal(err)
		}
	}
	// Other sessions fill the local cache.
	for range 5 {
		if _, err := client.NewSession().Get(ctx, key); err != nil {
			log.Fatal(err)
		}
	}
	session := client.NewSession()
	if err := session.RaiseFloor("orders", floor); err != nil {
		log.Fatal(err)
	}
	result, err := session.Get(ctx, key)
	fmt.Printf("mode=%s value=%q as_of=%d error=%v\n", mode, result.Value, result.AsOf, err)
	if refusal, isRefused := errors.AsType[*freshpath.RefusalError](err); isRefused && refusal.Code == freshpath.RefusalInvalidFloor {
		return false
	} else if err != nil {
		log.Fatal(err)
	}
	return true
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	floor, err := strconv.ParseUint(os.Args[2], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	var answeredModes []string
	for _, mode := range os.Args[3:] {
		if meetsFloor(ctx, mode, floor) {
			answeredModes = append(answeredModes, mode)
		}
	}
	fmt.Printf("RESULT %d expected invalid_floor for floor=%d; got the backup's row in modes=%v\n",
		min(1, len(answeredModes)), floor, answeredModes)
}
