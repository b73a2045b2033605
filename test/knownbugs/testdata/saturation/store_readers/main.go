// Command store_readers runs default TLS clients, with Poisson arrivals of reads of ten random keys of one store.
// Each input line is "READS_PER_SECOND FIRST_STORE STORE_COUNT". Each second, one JSON line counts the reads by outcome.
// It also rewrites rows, and counts an answer that lacks a write from before its budget as wrong.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
)

const keysPerRead, rowsPerCommit, budget = 10, 500, 5 * time.Second

type load struct{ rate, firstStore, storeCount int }

type write struct {
	index          uint64
	acknowledgedAt time.Time
}

var (
	address           = flag.String("address", "", "the seed")
	securityDirectory = flag.String("security", "", "the directory with ca.crt and admin.token")
	clientCount       = flag.Int("clients", 1, "the number of clients")
	storeCount        = flag.Int("stores", 100, "the number of stores")
	keysPerStore      = flag.Int("keys", 500, "the number of keys of each store")
	valueBytes        = flag.Int("value-bytes", 250, "the size of a value")
	writeRate         = flag.Int("write-rate", 20, "the commits per second")
	writesCatalog     = flag.Bool("catalog", false, "write every key and exit")

	currentLoad atomic.Pointer[load]

	mutex     sync.Mutex
	counts    = map[string]int{}
	latencies []time.Duration
	writes    = map[string][]write{}
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func formatKey(store, index int) string { return fmt.Sprintf("price:{s%d}:sku%d", store, index) }

func formatValue(key string) string {
	return key + strings.Repeat(".", *valueBytes-len(key))
}

func dialClient() *freshpath.Client {
	certificate, err := os.ReadFile(filepath.Join(*securityDirectory, "ca.crt"))
	requireSuccess(err)
	token, err := os.ReadFile(filepath.Join(*securityDirectory, "admin.token"))
	requireSuccess(err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(certificate)
	client, err := freshpath.Dial(context.Background(), freshpath.Options{
		Addresses: []string{*address}, Token: strings.TrimSpace(string(token)), TLSConfig: &tls.Config{RootCAs: authorities},
	})
	requireSuccess(err)
	return client
}

func writeCatalog(client *freshpath.Client) {
	var workers sync.WaitGroup
	turns := make(chan struct{}, 4)
	for store := range *storeCount {
		for first := 0; first < *keysPerStore; first += rowsPerCommit {
			turns <- struct{}{}
			workers.Go(func() {
				var operations []freshpath.Operation
				for index := first; index < min(first+rowsPerCommit, *keysPerStore); index++ {
					operations = append(operations, freshpath.Set(formatKey(store, index), []byte(formatValue(formatKey(store, index)))))
				}
				_, err := client.NewSession().Commit(context.Background(), operations...)
				requireSuccess(err)
				<-turns
			})
		}
	}
	workers.Wait()
}

func rewriteRow(client *freshpath.Client) {
	key := formatKey(rand.IntN(*storeCount), rand.IntN(*keysPerStore))
	index, err := client.NewSession().Commit(context.Background(), freshpath.Set(key, []byte(formatValue(key))))
	mutex.Lock()
	defer mutex.Unlock()
	if err != nil {
		counts["failed_commits"]++
		return
	}
	writes[key] = append(writes[key], write{index, time.Now()})
}

func readStore(client *freshpath.Client, store int) {
	keys, startedAt := make([]string, keysPerRead), time.Now()
	for i := range keys {
		keys[i] = formatKey(store, rand.IntN(*keysPerStore))
	}
	results, err := client.NewSession().GetMany(context.Background(), keys)
	requireSuccess(err)
	outcome, endedAt := "fresh", time.Now()
	mutex.Lock()
	defer mutex.Unlock()
	for i, result := range results {
		isMissed := func(w write) bool {
			return w.index > result.Version && w.acknowledgedAt.Add(budget).Before(result.MeasuredAt)
		}
		if refusal, isRefused := errors.AsType[*freshpath.RefusalError](result.Err); isRefused {
			outcome = fmt.Sprint(refusal.Code)
		} else if string(result.Value) != formatValue(keys[i]) || slices.ContainsFunc(writes[keys[i]], isMissed) {
			outcome = "wrong"
			break
		}
	}
	counts["read/"+outcome]++
	latencies = append(latencies, endedAt.Sub(startedAt))
}

func generateReads(clients []*freshpath.Client) {
	dueAt := time.Now()
	for range time.Tick(2 * time.Millisecond) {
		current, now := currentLoad.Load(), time.Now()
		if current.rate == 0 {
			dueAt = now
		}
		for ; dueAt.Before(now); dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(current.rate))) {
			go readStore(clients[rand.IntN(len(clients))], current.firstStore+rand.IntN(current.storeCount))
		}
	}
}

func reportCounts(clients []*freshpath.Client) {
	previousRetryCount := 0
	for range time.Tick(time.Second) {
		retryCount := 0
		for _, client := range clients {
			retryCount += int(client.GetStatistics().RetryCount)
		}
		mutex.Lock()
		reported, sorted := counts, latencies
		counts, latencies = map[string]int{}, nil
		mutex.Unlock()
		reported["client_retries"], previousRetryCount = retryCount-previousRetryCount, retryCount
		if slices.Sort(sorted); len(sorted) > 0 {
			reported["median_ms"] = int(sorted[len(sorted)/2].Milliseconds())
		}
		requireSuccess(json.NewEncoder(os.Stdout).Encode(reported))
	}
}

func main() {
	if flag.Parse(); *writesCatalog {
		writeCatalog(dialClient())
		return
	}
	clients := make([]*freshpath.Client, *clientCount)
	for i := range clients {
		clients[i] = dialClient()
	}
	currentLoad.Store(&load{})
	go generateReads(clients)
	go reportCounts(clients)
	go func() {
		writer := dialClient()
		for range time.Tick(time.Second / time.Duration(*writeRate)) {
			go rewriteRow(writer)
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var next load
		_, err := fmt.Sscan(lines.Text(), &next.rate, &next.firstStore, &next.storeCount)
		requireSuccess(err)
		currentLoad.Store(&next)
	}
}
