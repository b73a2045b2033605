// Command reader reads one key through a default client. Each second, one JSON line counts the outcomes.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/betterfield/freshpath"
)

const readInterval = 10 * time.Millisecond

func readKey(client *freshpath.Client) (outcome string) {
	results, err := client.NewSession().GetMany(context.Background(), []string{"order:1"})
	if err == nil {
		err = results[0].Err
	}
	if refusal, isRefused := errors.AsType[*freshpath.RefusalError](err); isRefused {
		return string(refusal.Code)
	} else if err != nil {
		return "failed"
	}
	return "fresh"
}

func main() {
	client, err := freshpath.Dial(context.Background(), freshpath.Options{Addresses: os.Args[1:]})
	if err != nil {
		panic(err)
	}
	outcomes, counts := make(chan string), map[string]int{}
	for reads, reports := time.Tick(readInterval), time.Tick(time.Second); ; {
		select {
		case <-reads:
			go func() { outcomes <- readKey(client) }()
		case outcome := <-outcomes:
			counts[outcome]++
		case <-reports:
			if err := json.NewEncoder(os.Stdout).Encode(counts); err != nil {
				panic(err)
			}
			clear(counts)
		}
	}
}
