// Command probe runs default TLS clients with Poisson arrivals. Each second, one JSON line counts the ended requests
// by group, kind and outcome. Each argument is a group: NAME:CLIENT_COUNT:READS_PER_SECOND:COMMITS_PER_SECOND, for each client.
package main

import (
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
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath"
)

const slowLatency = 500 * time.Millisecond

var (
	addresses         = flag.String("addresses", "", "the seeds, separated by commas")
	securityDirectory = flag.String("security", "", "the directory with ca.crt and admin.token")
	table             = flag.String("table", "order", "the table of the keys")
	keyCount          = flag.Int("keys", 1000, "the number of keys")
	valueBytes        = flag.Int("value-bytes", 20, "the size of a written value")

	mutex  sync.Mutex
	counts = map[string]int{}
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func dialClient() *freshpath.Client {
	certificate, err := os.ReadFile(filepath.Join(*securityDirectory, "ca.crt"))
	requireSuccess(err)
	token, err := os.ReadFile(filepath.Join(*securityDirectory, "admin.token"))
	requireSuccess(err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(certificate)
	client, err := freshpath.Dial(context.Background(), freshpath.Options{
		Addresses: strings.Split(*addresses, ","), Token: strings.TrimSpace(string(token)), TLSConfig: &tls.Config{RootCAs: authorities},
	})
	requireSuccess(err)
	return client
}

func selectKey() string { return fmt.Sprintf("%s:%d", *table, rand.IntN(*keyCount)) }

func readKey(client *freshpath.Client) error {
	results, err := client.NewSession().GetMany(context.Background(), []string{selectKey()})
	if err != nil {
		return err
	}
	return results[0].Err
}

func writeKey(client *freshpath.Client) error {
	value := make([]byte, *valueBytes)
	for i := range value {
		value[i] = byte('0' + rand.IntN(64))
	}
	_, err := client.NewSession().Commit(context.Background(), freshpath.Set(selectKey(), value))
	return err
}

func generateRequests(name string, rate float64, sendRequest func() error) {
	for dueAt := time.Now(); rate > 0; {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / rate))
		time.Sleep(time.Until(dueAt))
		go func() {
			startedAt, outcome := time.Now(), "ok"
			err := sendRequest()
			if refusal, isRefused := errors.AsType[*freshpath.RefusalError](err); isRefused {
				outcome = fmt.Sprint(refusal.Code)
			} else if err != nil {
				outcome = "failed"
			} else if time.Since(startedAt) > slowLatency {
				outcome = "slow"
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts[name+"/"+outcome]++
		}()
	}
}

func main() {
	flag.Parse()
	for _, group := range flag.Args() {
		var name string
		var clientCount int
		var readRate, commitRate float64
		_, err := fmt.Sscan(strings.ReplaceAll(group, ":", " "), &name, &clientCount, &readRate, &commitRate)
		requireSuccess(err)
		for range clientCount {
			client := dialClient()
			go generateRequests(name+"/read", readRate, func() error { return readKey(client) })
			go generateRequests(name+"/commit", commitRate, func() error { return writeKey(client) })
		}
	}
	for range time.Tick(time.Second) {
		mutex.Lock()
		requireSuccess(json.NewEncoder(os.Stdout).Encode(counts))
		clear(counts)
		mutex.Unlock()
	}
}
