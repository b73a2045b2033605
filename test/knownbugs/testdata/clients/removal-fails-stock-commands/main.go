// Command main runs each line of standard input, GET key or SET key value, with rueidis, and prints ok or the error.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/redis/rueidis"
)

func main() {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{os.Args[1]}})
	if err != nil {
		panic(err)
	}
	defer client.Close()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		command := client.B().Get().Key(words[1]).Build()
		if words[0] == "SET" {
			command = client.B().Set().Key(words[1]).Value(words[2]).Build()
		}
		if err := client.Do(context.Background(), command).Error(); err != nil && !rueidis.IsRedisNil(err) {
			fmt.Println(err)
		} else {
			fmt.Println("ok")
		}
	}
}
