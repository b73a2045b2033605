//go:build ignore

// This program reads one key for each line of its standard input, and prints the result. Its arguments are the
// resp_address of each cache.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/betterfield/freshpath"
)

func main() {
	ctx := context.Background()
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: os.Args[1:]})
	if err != nil {
		log.Fatal(err)
	}
	for keys := bufio.NewScanner(os.Stdin); keys.Scan(); {
		if _, err := client.NewSession().Get(ctx, keys.Text()); err != nil {
			fmt.Println(strings.ReplaceAll(err.Error(), "\n", "; "))
		} else {
			fmt.Println("answered")
		}
	}
}
