// Command redis-export prints string keys of one Redis or Valkey server as JSON Lines for
// `freshpath import`. docs/build/protocols.md#moving-from-redis has the whole procedure.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/redis/go-redis/v9"
)

const scanCount = 1000

type row struct {
	Key   []byte `json:"key_base64"`
	Value []byte `json:"value_base64"`
}

type exporter struct {
	client      *redis.Client
	dropsExpiry bool
}

func main() {
	dropsExpiry := flag.Bool("drop-expiry", false, "export keys that have a TTL, which then never expire")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("usage: [REDIS_URL=redis://HOST:PORT] redis-export [--drop-expiry] TABLE... > rows.jsonl")
	}
	options, err := redis.ParseURL(cmp.Or(os.Getenv("REDIS_URL"), "redis://127.0.0.1:6379"))
	if err != nil {
		// The parser's error can contain the password.
		log.Fatal("REDIS_URL is invalid, expected redis://[USER:PASSWORD@]HOST:PORT[/DATABASE] or rediss://...")
	}
	if err := (exporter{redis.NewClient(options), *dropsExpiry}).exportTables(context.Background(), flag.Args(), os.Stdout); err != nil {
		log.Fatal("the export is incomplete: ", err)
	}
}

func (e exporter) exportTables(ctx context.Context, tables []string, output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, table := range tables {
		keyCount := 0
		for cursor := uint64(0); ; {
			keys, nextCursor, err := e.client.Scan(ctx, cursor, table+":*", scanCount).Result()
			if err == nil {
				err = e.exportKeys(ctx, keys, encoder)
			}
			if err != nil {
				return err
			}
			if keyCount, cursor = keyCount+len(keys), nextCursor; cursor == 0 {
				break
			}
		}
		if keyCount == 0 {
			return fmt.Errorf("no key starts with %q", table+":")
		}
	}
	return buffered.Flush()
}

func (e exporter) exportKeys(ctx context.Context, keys []string, encoder *json.Encoder) error {
	pipeline := e.client.Pipeline()
	values, lifetimes := make([]*redis.StringCmd, len(keys)), make([]*redis.DurationCmd, len(keys))
	for i, key := range keys {
		lifetimes[i], values[i] = pipeline.PTTL(ctx, key), pipeline.Get(ctx, key)
	}
	_, _ = pipeline.Exec(ctx) // Each command holds its own error.
	for i, key := range keys {
		switch err := cmp.Or(lifetimes[i].Err(), values[i].Err()); {
		case errors.Is(err, redis.Nil):
			continue // The key was deleted after the scan.
		case err != nil:
			return fmt.Errorf("key=%q: %w", key, err)
		case lifetimes[i].Val() >= 0 && !e.dropsExpiry:
			return fmt.Errorf("key=%q has ttl=%v and would never expire; --drop-expiry accepts that", key, lifetimes[i].Val())
		}
		if err := encoder.Encode(row{Key: []byte(key), Value: []byte(values[i].Val())}); err != nil {
			return err
		}
	}
	return nil
}
