package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var (
	bankDurationFlag = flag.Duration("bank-duration", 12*time.Second, "length of the faults in TestBankTransfersKeepTheTotal")
	bankSeedFlag     = flag.Uint64("bank-seed", 1, "seed of those faults")
)

const (
	// The clients transfer among the first sharedAccountCount accounts of a bank, under conditions. The other
	// accounts are pairs that one writer rebalances without pause, so that every read races a transaction.
	accountCount, sharedAccountCount = 24, 16
	initialBalance                   = 1000
	// Each client must sum each bank minAuditCount times, and commit minTransferCount transfers in it.
	minAuditCount, minTransferCount = 30, 5
)

// bankConfig has budgets that a fault exceeds, so that some sums are of escalated or degraded answers.
const bankConfig = `
paths:
  order_status: {tables: [order], budget: 1s, policy: escalate}
  prices:       {tables: [price], budget: 1s, policy: escalate}
  stock_levels: {tables: [stock], budget: 1s, policy: degrade, max_stale: 1h}
`

// bank is a set of accounts, on every shard, whose balances have a constant sum.
type bank struct {
	Name string   `json:"name"`
	Keys []string `json:"keys"`
	// SpansTables says that a read needs the snapshot option, or MGET.
	SpansTables bool `json:"spans_tables"`
}

func newBank(name string, tables ...string) bank {
	b := bank{Name: name, SpansTables: len(tables) > 1}
	for i := range accountCount {
		b.Keys = append(b.Keys, fmt.Sprintf("%s:%s-%d", tables[i%len(tables)], name, i))
	}
	return b
}

// bankLog checks and counts what the clients report.
type bankLog struct {
	t                           *testing.T
	mutex                       sync.Mutex
	auditCounts, transferCounts map[string]int
	wrongSums                   map[string][]int
}

func (l *bankLog) recordAudit(clientName, bankName string, sum int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := clientName + " " + bankName
	l.auditCounts[name]++
	if sum != accountCount*initialBalance && len(l.wrongSums[name]) < 3 {
		l.wrongSums[name] = append(l.wrongSums[name], sum)
	}
}

func (l *bankLog) recordTransfer(clientName, bankName string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transferCounts[clientName+" "+bankName]++
}

func (l *bankLog) hasEnoughRecords(clientName, bankName string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	name := clientName + " " + bankName
	return l.auditCounts[name] >= minAuditCount && l.transferCounts[name] >= minTransferCount
}

func TestBankTransfersKeepTheTotal(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--config", testcluster.WriteFile(t, "freshpath.yaml", bankConfig), "--faults",
		"--regions", "1", "--shards", "3", "--replicas", "1", "--caches", "2", "--views", "0", "--gateways", "2")
	banks := []bank{newBank("prices", "price"), newBank("stock", "stock"), newBank("mixed", "price", "stock", "order")}
	session := c.dialSession()
	var openedAt uint64
	for _, b := range banks {
		var deposits []freshpath.Operation
		for _, key := range b.Keys {
			deposits = append(deposits, setBalance(key, initialBalance))
		}
		var err error
		openedAt, err = session.Commit(t.Context(), deposits...)
		require.NoError(t, err)
	}
	for _, node := range c.listNodes("") {
		poller.WaitUntil(t, node.Name+" had the accounts", func() bool { return fetchStatus(t.Context(), node).AppliedIndex >= openedAt })
	}

	log := &bankLog{t: t, auditCounts: map[string]int{}, transferCounts: map[string]int{}, wrongSums: map[string][]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer func() {
		cancel()
		workers.Wait()
		t.Logf("sums=%v transfers=%v", log.auditCounts, log.transferCounts)
		assert.Empty(t, log.wrongSums, "expected sum=%d", accountCount*initialBalance)
	}()
	var clientNames []string
	for name, client := range c.dialBankClients() {
		clientNames = append(clientNames, name)
		workers.Go(func() { runBankClient(ctx, log, name, client, banks) })
	}
	for name, command := range listBankPrograms(t) {
		clientNames = append(clientNames, name)
		address := c.listNodes("cache")[0].RESPAddress
		workers.Go(func() { runBankProgram(ctx, log, name, append(command, address), banks) })
	}
	for _, b := range banks {
		writer := c.dialSession()
		workers.Go(func() { rebalancePairs(ctx, writer, b) })
	}
	c.injectRandomFaults(rand.New(rand.NewPCG(*bankSeedFlag, 0)), *bankDurationFlag)
	for _, name := range clientNames {
		for _, b := range banks {
			poller.WaitUntil(t, name+" had used bank "+b.Name, func() bool { return t.Failed() || log.hasEnoughRecords(name, b.Name) })
		}
	}
}

func setBalance(key string, balance int) freshpath.Operation {
	return freshpath.Set(key, []byte(strconv.Itoa(balance)))
}

// rebalancePairs ignores the outcomes, because every one of them keeps the sum.
func rebalancePairs(ctx context.Context, session *freshpath.Session, b bank) {
	for ctx.Err() == nil {
		first, amount := sharedAccountCount+2*rand.IntN((accountCount-sharedAccountCount)/2), rand.IntN(initialBalance)
		_, _ = session.Commit(ctx, setBalance(b.Keys[first], initialBalance-amount), setBalance(b.Keys[first+1], initialBalance+amount))
		time.Sleep(time.Millisecond)
	}
}

// injectRandomFaults applies each kind of fault in turn, to random nodes and for a random time.
func (c *cluster) injectRandomFaults(random *rand.Rand, duration time.Duration) {
	faults := [][2]string{
		{"kill NODE", "restart NODE"}, {"pause NODE", "resume NODE"}, {"partition NODE", "heal"}, {"kill source", "restart source"},
		{"lag replica 3s", "heal"}, {"lag gateway 3s", "heal"}, {"delay r1 CACHE 200ms --jitter 100ms", "heal"},
	}
	nodes, caches := c.listNodes(""), c.listNodes("cache")
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		for _, faultIndex := range random.Perm(len(faults)) {
			names := strings.NewReplacer("NODE", nodes[random.IntN(len(nodes))].Name, "CACHE", caches[random.IntN(len(caches))].Name)
			c.injectFault(names.Replace(faults[faultIndex][0]))
			time.Sleep(time.Duration(1000+random.IntN(1500)) * time.Millisecond)
			c.injectFault(names.Replace(faults[faultIndex][1]))
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
	}
}
