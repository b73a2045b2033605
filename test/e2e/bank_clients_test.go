package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const bankRequestTimeout = time.Second

// account is one key of a read. An absent one has an empty Value.
type account struct {
	Key     string `json:"key"`
	Value   string `json:"value,omitempty"`
	Version uint64 `json:"version,omitempty"`
}

func (a account) getBalance() int {
	balance, _ := strconv.Atoi(a.Value) // Any other value spoils the sum.
	return balance
}

type bankClient interface {
	// readAccounts fails if any key is refused.
	readAccounts(ctx context.Context, b bank) ([]account, error)
	// writeAccounts commits the values if the versions are current.
	writeAccounts(ctx context.Context, from, to account) error
}

func runBankClient(ctx context.Context, log *bankLog, name string, client bankClient, banks []bank) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		b := banks[rand.IntN(len(banks))]
		requestCtx, cancel := context.WithTimeout(ctx, bankRequestTimeout)
		if accounts, err := client.readAccounts(requestCtx, b); err == nil {
			sum := 0
			for _, a := range accounts {
				sum += a.getBalance()
			}
			log.recordAudit(name, b.Name, sum)
			order, amount := rand.Perm(sharedAccountCount), 1+rand.IntN(50)
			from, to := accounts[order[0]], accounts[order[1]]
			from.Value, to.Value = strconv.Itoa(from.getBalance()-amount), strconv.Itoa(to.getBalance()+amount)
			if client.writeAccounts(requestCtx, from, to) == nil {
				log.recordTransfer(name, b.Name)
			}
		}
		cancel()
	}
}

// dialBankClients returns clients by name. Those of RESP and HTTP send each request to any cache.
func (c *cluster) dialBankClients() map[string]bankClient {
	var resp respBankClient
	for _, cache := range c.listNodes("cache") {
		client := redis.NewClient(&redis.Options{Addr: cache.RESPAddress, MaxRetries: -1, DialerRetries: 1, ContextTimeoutEnabled: true})
		c.t.Cleanup(func() { _ = client.Close() })
		resp = append(resp, client)
	}
	cached, err := freshpath.Dial(c.t.Context(), freshpath.Options{Addresses: []string{c.listNodes("cache")[0].RESPAddress}, LocalCacheBytes: 1 << 20})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = cached.Close() })
	return map[string]bankClient{
		"go": goBankClient{c.dialSession()}, "go-local-cache": goBankClient{cached.NewSession()},
		"fmget": resp, "mget": mgetBankClient{resp}, "http": httpBankClient(c.listNodes("cache")),
	}
}

type goBankClient struct{ session *freshpath.Session }

func (c goBankClient) readAccounts(ctx context.Context, b bank) (accounts []account, err error) {
	var options []freshpath.ReadOption
	if b.SpansTables {
		options = append(options, freshpath.WithSnapshot())
	}
	results, err := c.session.GetMany(ctx, b.Keys, options...)
	for i, result := range results {
		accounts, err = append(accounts, account{b.Keys[i], string(result.Value), result.Version}), cmp.Or(err, result.Err)
	}
	return accounts, err
}

func (c goBankClient) writeAccounts(ctx context.Context, from, to account) error {
	_, err := c.session.Commit(ctx, freshpath.IfVersion(from.Key, from.Version), freshpath.IfVersion(to.Key, to.Version),
		freshpath.Set(from.Key, []byte(from.Value)), freshpath.Set(to.Key, []byte(to.Value)))
	return err
}

type respBankClient []*redis.Client

func (c respBankClient) pickCache() *redis.Client { return c[rand.IntN(len(c))] }

func (c respBankClient) readAccounts(ctx context.Context, b bank) (accounts []account, err error) {
	command := []any{"FMGET", len(b.Keys)}
	for _, key := range b.Keys {
		command = append(command, key)
	}
	if b.SpansTables {
		command = append(command, "SNAPSHOT")
	}
	results, err := c.pickCache().Do(ctx, command...).Slice()
	for i, result := range results {
		fields := result.([]any)
		value, _ := fields[1].(string)
		if fields[0] == "refused" {
			return nil, fmt.Errorf("key=%s is refused: %s", b.Keys[i], value)
		}
		accounts = append(accounts, account{b.Keys[i], value, uint64(fields[2].(int64))})
	}
	return accounts, err
}

func (c respBankClient) writeAccounts(ctx context.Context, from, to account) error {
	return c.pickCache().Do(ctx, "FCOMMIT", "IFVERSION", from.Key, from.Version, "IFVERSION", to.Key, to.Version,
		"SET", from.Key, from.Value, "SET", to.Key, to.Value).Err()
}

// mgetBankClient sums the reply of MGET. That has no versions, so a transfer reads its two accounts again.
type mgetBankClient struct{ respBankClient }

func (c mgetBankClient) readAccounts(ctx context.Context, b bank) (accounts []account, err error) {
	values, err := c.pickCache().MGet(ctx, b.Keys...).Result()
	for i := range values {
		value, _ := values[i].(string)
		accounts = append(accounts, account{Key: b.Keys[i], Value: value})
	}
	return accounts, err
}

func (c mgetBankClient) writeAccounts(ctx context.Context, from, to account) error {
	pair, err := c.respBankClient.readAccounts(ctx, bank{Keys: []string{from.Key, to.Key}})
	if err != nil {
		return err
	}
	pair[0].Value, pair[1].Value = pair[1].Value, pair[0].Value
	return c.respBankClient.writeAccounts(ctx, pair[0], pair[1])
}

type httpBankClient []manifestNode

func (c httpBankClient) postJSON(ctx context.Context, path string, body map[string]any, reply any) error {
	content, _ := json.Marshal(body) // It holds only strings, numbers and booleans.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c[rand.IntN(len(c))].HTTPAddress+path, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: status=%d", path, response.StatusCode)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

func (c httpBankClient) readAccounts(ctx context.Context, b bank) (accounts []account, err error) {
	var reply struct {
		Results []struct {
			Status, Value string
			Version       uint64
		}
	}
	err = c.postJSON(ctx, "/v1/read", map[string]any{"keys": b.Keys, "snapshot": b.SpansTables}, &reply)
	for i, result := range reply.Results {
		if result.Status == "refused" {
			return nil, fmt.Errorf("key=%s is refused", b.Keys[i])
		}
		accounts = append(accounts, account{b.Keys[i], result.Value, result.Version})
	}
	return accounts, err
}

func (c httpBankClient) writeAccounts(ctx context.Context, from, to account) error {
	return c.postJSON(ctx, "/v1/commit", map[string]any{
		"conditions": []account{{Key: from.Key, Version: from.Version}, {Key: to.Key, Version: to.Version}},
		"writes":     []account{{Key: from.Key, Value: from.Value}, {Key: to.Key, Value: to.Value}},
	}, new(any))
}

// listBankPrograms returns the commands of the Python and TypeScript clients, which .ci/clients installs.
func listBankPrograms(t *testing.T) map[string][]string {
	if os.Getenv(requiresClientsVariable) == "" {
		t.Logf("Python and TypeScript take part only with %s=1", requiresClientsVariable)
		return nil
	}
	output, exitCode := testcluster.RunProgram(t, "node", "../../clients/typescript/node_modules/typescript/bin/tsc", "--project", "../../clients/typescript")
	require.Zero(t, exitCode, output)
	return map[string][]string{
		"python":     {"python3", "../../clients/python/tests/bank.py"},
		"typescript": {"node", "../../clients/typescript/dist/test/bank.js"},
	}
}

// runBankProgram records the lines "audit BANK SUM" and "transfer BANK AMOUNT" of a program until ctx ends.
func runBankProgram(ctx context.Context, log *bankLog, name string, arguments []string, banks []bank) {
	description, _ := json.Marshal(banks) // It holds only strings and booleans.
	command := exec.CommandContext(ctx, arguments[0], append(arguments[1:], string(description))...)
	var errorOutput bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "PYTHONPATH=../../clients/python/src", "PYTHONDONTWRITEBYTECODE=1"), &errorOutput
	output, err := command.StdoutPipe()
	if !assert.NoError(log.t, err) || !assert.NoError(log.t, command.Start()) {
		return
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var event, bankName string
		var number int
		_, err := fmt.Sscan(lines.Text(), &event, &bankName, &number)
		assert.NoError(log.t, err, lines.Text())
		if event == "transfer" {
			log.recordTransfer(name, bankName)
		} else {
			log.recordAudit(name, bankName, number)
		}
	}
	err = command.Wait()
	assert.Error(log.t, ctx.Err(), "%s ended early: %v: %s", name, err, &errorOutput)
}
