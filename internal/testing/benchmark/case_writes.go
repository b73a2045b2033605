package benchmark

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	memberCount = 3
	// etcdConnectionCount is the number of gRPC connections that share the writers.
	etcdConnectionCount = 32
)

func init() {
	registerCase("writes", "Durable single-key writes per second on 3 members, against etcd on the same cores.", &writesCase{})
}

type writesCase struct {
	ServerCores   int    `default:"12" help:"Cores for all members, and for freshpath's cache and replica."`
	Writers       int    `default:"2048" help:"Writers, each with one write in flight."`
	Writes        int    `default:"300000" help:"Writes of one run."`
	Keys          int    `default:"1000000" help:"Number of keys, drawn uniformly."`
	ValueBytes    int    `default:"100" help:"Size of each value."`
	EtcdBenchmark string `default:"benchmark" help:"etcd's load generator, go.etcd.io/etcd/v3/tools/benchmark."`
}

// Run implements Case.
func (c *writesCase) Run(ctx context.Context, h *Harness) error {
	plan, err := h.planCores(c.ServerCores)
	if err != nil {
		return err
	}
	plan.others = plan.server
	measures := []func(context.Context, *Harness, corePlan) (float64, error){c.measureFreshpath, c.measureEtcd}
	// Each run starts its own servers, so that the compactions of one never run beside the other.
	results, err := h.runAlternately(len(measures), func(i int) (float64, error) {
		defer h.stopServers()
		return measures[i](ctx, h, plan)
	})
	if err != nil {
		return err
	}
	ratios := results[0].divideBy(results[1])
	h.printHeader(fmt.Sprintf("Thousand durable writes per second, median (range): %d writers, %d B", c.Writers, c.ValueBytes), nameFreshpath, "etcd", "ratio", "target")
	h.printRow(results[0].format(1000, 1), results[1].format(1000, 1), ratios.format(1, 2), formatTarget(ratios, 3))
	return nil
}

func (c *writesCase) measureFreshpath(ctx context.Context, h *Harness, plan corePlan) (float64, error) {
	cluster, err := h.startCluster(ctx, localcluster.Shape{Sources: memberCount, Regions: 1, Shards: 1, Replicas: 1, Caches: 1},
		"paths: {stock_levels: {tables: [stock], budget: 30s, policy: refuse}}", plan)
	if err != nil {
		return 0, err
	}
	client, err := freshpath.Dial(ctx, freshpath.Options{Addresses: cluster.GetManifest().ListRESPAddresses("r1")})
	if err != nil {
		return 0, err
	}
	defer func() { _ = client.Close() }()
	var startedCount atomic.Int64
	writers, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for range c.Writers {
		writers.Go(func() error {
			session, value := client.NewSession(), make([]byte, c.ValueBytes)
			for i := range value {
				value[i] = byte(rand.Uint32())
			}
			for startedCount.Add(1) <= int64(c.Writes) {
				if _, err := session.Commit(ctx, freshpath.Set("stock:"+strconv.Itoa(rand.IntN(c.Keys)), value)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err = writers.Wait()
	return float64(c.Writes) / time.Since(startedAt).Seconds(), err
}

// startEtcd returns the client addresses of a new cluster.
func (h *Harness) startEtcd(ctx context.Context, cores coreSet) (addresses []string, err error) {
	firstPort, err := h.reservePorts(2 * memberCount)
	if err != nil {
		return nil, err
	}
	var peerURLs, members []string
	for i := range memberCount {
		addresses, peerURLs = append(addresses, fmt.Sprint("127.0.0.1:", firstPort+2*i)), append(peerURLs, fmt.Sprint("http://127.0.0.1:", firstPort+2*i+1))
		members = append(members, fmt.Sprintf("m%d=%s", i, peerURLs[i]))
	}
	for i, address := range addresses {
		_, err := h.startProcess(ctx, cores, address, nil, "etcd", "--name", fmt.Sprint("m", i), "--log-level", "error",
			"--data-dir", filepath.Join(h.workDirectory, fmt.Sprint("etcd-", rand.Uint64())), "--initial-cluster", strings.Join(members, ","),
			"--listen-client-urls", "http://"+address, "--advertise-client-urls", "http://"+address,
			"--listen-peer-urls", peerURLs[i], "--initial-advertise-peer-urls", peerURLs[i])
		if err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

var etcdRatePattern = regexp.MustCompile(`Requests/sec:\s*([0-9.]+)`)

// waitForEtcdLeader returns the one of addresses whose member leads.
func waitForEtcdLeader(ctx context.Context, addresses []string) (string, error) {
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && watch.Sleep(ctx, 100*time.Millisecond); {
		for _, address := range addresses {
			member := server{httpAddress: address}
			if page, err := member.fetchDocument(ctx, "/metrics"); err == nil && strings.Contains(string(page), "\netcd_server_is_leader 1") {
				return address, nil
			}
		}
	}
	return "", fmt.Errorf("etcd at addresses=%v has no leader after %v", addresses, startTimeout)
}

// measureEtcd writes to the leader, which saves etcd a hop.
func (c *writesCase) measureEtcd(ctx context.Context, h *Harness, plan corePlan) (float64, error) {
	addresses, err := h.startEtcd(ctx, plan.server)
	if err != nil {
		return 0, err
	}
	leader, err := waitForEtcdLeader(ctx, addresses)
	if err != nil {
		return 0, err
	}
	output, err := exec.CommandContext(ctx, c.EtcdBenchmark, "put", "--endpoints", leader, "--total", strconv.Itoa(c.Writes),
		"--conns", strconv.Itoa(etcdConnectionCount), "--clients", strconv.Itoa(c.Writers),
		"--key-size", "12", "--key-space-size", strconv.Itoa(c.Keys), "--val-size", strconv.Itoa(c.ValueBytes)).CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("run %s: %w: %s", c.EtcdBenchmark, err, output)
	}
	match := etcdRatePattern.FindSubmatch(output)
	if match == nil || strings.Contains(string(output), "Error distribution") {
		return 0, fmt.Errorf("%s reports errors or no rate: %s", c.EtcdBenchmark, output)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
