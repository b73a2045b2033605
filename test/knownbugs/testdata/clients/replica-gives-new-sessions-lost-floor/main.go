// This program replicates one prefix. For each line of its input, it prints what a new session reads there.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/betterfield/freshpath"
)

func main() {
	ctx := context.Background()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	if err := client.Replicate(ctx, []string{"shelf:{a}:"}); err != nil {
		log.Fatal(err)
	}
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		if result, err := client.NewSession().Get(ctx, "shelf:{a}:1"); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println(string(result.Value))
		}
	}
}
