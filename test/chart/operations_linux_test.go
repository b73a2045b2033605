package chart

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	// The policy refuse keeps escalations from hiding the loss of every replica.
	pricesConfig = `
paths: {prices: {tables: [price, listing], budget: 5s, policy: refuse}}
views:
  listing:
    from: price:{<store>}:<sku>
    members: {row: {cents: number}}
    key: listing:{<store>}:<sku>
    select: {cents: row.cents}
`
	postgresSection = `postgres: {tables: [{from: public.prices, key: "price:{store}:sku", columns: [cents]}]}`
	baseTableConfig = "paths: {prices: {tables: [price], budget: 5s}}"
	noViews         = "--set=view.count=0"
	// recoveryTimeout is how long clients may fail after the loss of a pod.
	recoveryTimeout = 20 * time.Second
)

func formatPriceKey(table string, store int) string { return fmt.Sprintf("%s:{%d}:a", table, store) }

func (r *release) putPrice(store int) error {
	_, err := r.sendRequest("PUT", formatPriceKey("price", store), fmt.Sprintf(`{"cents":%d}`, store))
	return err
}

// readPrice reports whether the row of store is present in table.
func (r *release) readPrice(table string, store int) (isPresent bool, _ error) {
	body, err := r.sendRequest("GET", formatPriceKey(table, store), "")
	if body != "" && strings.ReplaceAll(body, " ", "") != fmt.Sprintf(`{"cents":%d}`, store) {
		return false, fmt.Errorf("table=%s store=%d has value=%s", table, store, body)
	}
	return body != "", err
}

func (r *release) waitForPrice(table string, store int) {
	r.t.Helper()
	poller.WaitUntil(r.t, formatPriceKey(table, store)+" was present", func() bool {
		isPresent, _ := r.readPrice(table, store)
		return isPresent
	})
}

// runUnderLoad requires that no request fails during script, and that every write is present afterwards.
// Each read is of a new store, and so needs a replica or a builder.
func (r *release) runUnderLoad(writePrice func(store int) error, script func()) {
	require.NoError(r.t, writePrice(0))
	r.waitForPrice("listing", 0)
	ctx, cancel := context.WithCancel(r.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	lastStore := 0
	clients.Go(func() {
		for watch.Sleep(ctx, 200*time.Millisecond) {
			lastStore++
			_, priceErr := r.readPrice("price", lastStore)
			_, listingErr := r.readPrice("listing", lastStore)
			assert.NoError(r.t, errors.Join(priceErr, listingErr, writePrice(lastStore)), "at %v", time.Now().UTC())
		}
	})
	script()
	cancel()
	clients.Wait()
	require.False(r.t, r.t.Failed())
	require.Greater(r.t, lastStore, 10)
	for store := range lastStore + 1 {
		r.waitForPrice("listing", store)
	}
}

// drainPods evicts every pod once, each as soon as its disruption budget allows.
func (r *release) drainPods() {
	originals := map[string]*pod{}
	for _, names := range r.listPodNames() {
		for _, name := range names {
			originals[name] = r.getPod(name)
		}
	}
	isEvicted := map[string]bool{}
	drainPoller := poller
	drainPoller.Interval, drainPoller.DescribeState = 4*poller.Interval, func() string {
		return r.runTool("kubectl", "get", "pods,poddisruptionbudgets", "--output=custom-columns=NAME:.metadata.name,"+
			"READY:.status.conditions[0].status,DISRUPTED:.status.disruptedPods")
	}
	drainPoller.WaitUntil(r.t, "every pod was replaced", func() bool {
		replacedCount := 0
		for name, original := range originals {
			if isEvicted[name] = isEvicted[name] || r.tryEviction(name); r.getPod(name) != original {
				replacedCount++
			}
		}
		return replacedCount == len(originals)
	})
	r.waitUntilReady()
}

func TestDrainsFailNoRequest(t *testing.T) {
	t.Parallel()
	r := installRelease(t, pricesConfig, "")
	r.runUnderLoad(r.putPrice, r.drainPods)
}

func TestDrainsFailNoRequestOnPostgresWithGateways(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, append(pgtest.ConnectorSettings, "listen_addresses = '*'")...)
	server.Execute("CREATE TABLE prices (store int, sku text, cents int, PRIMARY KEY (store, sku))",
		`DO $$BEGIN
			EXECUTE format('COPY (SELECT ''host all all samenet trust'') TO %L', current_setting('hba_file'));
		END$$`,
		"SELECT pg_reload_conf()")
	cfg, err := config.Parse("config.yaml", []byte(pricesConfig+postgresSection))
	require.NoError(t, err)
	url := strings.Replace(pgtest.FormatURL(server), "127.0.0.1", bridgeAddress, 1)
	findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 2)
	require.NoError(t, err)
	server.RunScript(catalog.FormatScript(findings))
	pool, err := pgxpool.New(t.Context(), url)
	require.NoError(t, err)
	defer pool.Close()

	r := installRelease(t, cfg.Text, url, "--set=source.count=2,gateway.count=2,cache.countPerShard=2")
	r.runUnderLoad(func(store int) error {
		_, err := pool.Exec(t.Context(), "INSERT INTO prices VALUES ($1, 'a', $1)", store)
		return err
	}, r.drainPods)
}

func TestRecoveringMemberBlocksTheNextEviction(t *testing.T) {
	t.Parallel()
	r := installRelease(t, baseTableConfig, "", noViews, "--set=cache.countPerShard=2")
	require.NoError(t, r.putPrice(1))

	// The other members resolve the old address for longer than the readiness delay.
	r.endpoints.setFrozenAt(time.Now())
	replacement := r.evictPod("source-0")
	poller.WaitUntil(t, "the readiness probe had a result", func() bool { return replacement.probeCount.Load() > 0 })
	require.False(t, r.tryEviction("source-1"))
	r.endpoints.setFrozenAt(time.Time{})

	r.blockedNames.Store(releaseName+"-source-1", true)
	r.evictPod("source-1")
	outage := poller.WaitUntil(t, "a write succeeded", func() bool { return r.putPrice(2) == nil })
	require.Less(t, outage, recoveryTimeout)
	r.waitForPrice("price", 1)
	require.False(t, r.tryEviction("source-2"))

	// A member that cannot start is not ready, and its container's output has the cause.
	claimDirectory := getClaimDirectory(r.namespace, "data-"+releaseName+"-source-1")
	require.NotEmpty(t, requireSuccess(t, "find", claimDirectory, "-name", "MANIFEST-*", "-print", "-delete"))
	r.blockedNames.Clear()
	damaged := r.getPod("source-1")
	poller.WaitUntil(t, "the damaged member exited", func() bool { return damaged.exitCount.Load() > 0 })
	require.Contains(t, damaged.readOutput(), "MANIFEST")
	require.False(t, r.tryEviction("source-2"))
}

func TestClusterClientSurvivesTheLossOfCaches(t *testing.T) {
	t.Parallel()
	r := installRelease(t, baseTableConfig, "", noViews, "--set=shutdownDelaySeconds=4")
	require.NoError(t, r.putPrice(1))
	client := redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{r.serviceHost + ":7001"}, Password: r.token, TLSConfig: r.tlsConfig,
	})
	defer func() { _ = client.Close() }()
	key := formatPriceKey("price", 1)
	isReadable := func() bool { return client.Get(t.Context(), key).Val() == `{"cents":1}` }
	poller.WaitUntil(t, "the client read the key", isReadable)
	// blockOwner keeps the pod of the key's cache from starting again.
	blockOwner := func() (name string) {
		owner, err := client.MasterForKey(t.Context(), key)
		require.NoError(t, err)
		name, _, _ = strings.Cut(owner.Options().Addr, ".")
		r.blockedNames.Store(name, true)
		return strings.TrimPrefix(name, releaseName+"-")
	}

	// DNS keeps the evicted pod's address, which drops packets. The client must have left before.
	r.endpoints.setFrozenAt(time.Now())
	name := blockOwner()
	evicted := r.getPod(name)
	poller.WaitUntil(t, name+" was evicted", func() bool { return r.tryEviction(name) })
	poller.WaitUntil(t, name+" was replaced", func() bool {
		isReplaced, startedAt := r.getPod(name) != evicted, time.Now()
		require.True(t, isReadable())
		require.Less(t, time.Since(startedAt), requestTimeout)
		return isReplaced
	})

	crashed := r.getPod(blockOwner())
	require.NoError(t, crashed.process.Load().Kill())
	poller.WaitUntil(t, "the cache exited", func() bool { return crashed.exitCount.Load() > 0 })
	require.Less(t, poller.WaitUntil(t, "the client read the key again", isReadable), recoveryTimeout)
}

func TestScalingAndUpgrade(t *testing.T) {
	t.Parallel()
	r := installRelease(t, baseTableConfig, "", noViews, "--set=cache.countPerShard=2")
	require.NoError(t, r.putPrice(1))
	upgrade := func(values string) {
		r.runTool("helm", "upgrade", releaseName, chartDirectory, "--reset-then-reuse-values", "--set", values)
	}
	requireNodeCount := func(count int) {
		poller.WaitUntil(t, strconv.Itoa(count)+" nodes were ready", func() bool {
			output, _ := r.execute("source-0", "status")
			return strings.Contains(output, fmt.Sprintf("%d of %[1]d nodes are ready", count))
		})
	}
	firstCache, lastSource := r.getPod("cache-0"), r.getPod("source-2")
	upgrade("cache.countPerShard=3")
	r.waitUntilReady()
	r.requireExecution("cache-2", "topology", "apply", "/etc/freshpath/files/topology.yaml")
	requireNodeCount(8)
	r.requireExecution("source-0", "topology", "remove", releaseName+"-cache-2")
	require.Same(t, firstCache, r.getPod("cache-0"))

	upgrade("cache.countPerShard=2,image=freshpath:2")
	for _, name := range []string{"cache-0", "replica-0"} {
		poller.WaitUntil(t, name+" had the new image", func() bool {
			return r.getPod(name).Spec.Containers[0].Image == "freshpath:2"
		})
	}
	require.Same(t, lastSource, r.getPod("source-2"))
	requireNodeCount(7)
	r.waitForPrice("price", 1)
	require.Equal(t, "freshpath:2", r.evictPod("source-2").Spec.Containers[0].Image)
}
