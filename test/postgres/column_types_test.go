package postgres

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const typedConfig = `paths: {all: {tables: [price, listing, is_nine, lowest], budget: 1m}}
postgres: {tables: [{from: prices, key: "price:{store}:sku"}]}
views:
  listing: {from: "price:{<store>}:<sku>", key: "listing:{<store>}:<sku>", select: row.size}
  lowest: {from: "price:{<store>}:<sku>", key: "lowest:{<store>}", aggregate: {size: min(row.size)}}
  is_nine: {from: "price:{<store>}:<sku>", key: "is_nine:{<store>}:<sku>", select: "row.size == '9'"}
escalation: {max_bypass_bandwidth: 0}`

// typedCluster has two shards, and runs typedConfig.
type typedCluster struct {
	t                                  *testing.T
	server                             *pgtest.Server
	executable, directory, httpAddress string
	cluster                            *localcluster.Cluster
	client                             *freshpath.Client
}

func startTypedCluster(t *testing.T) *typedCluster {
	c := &typedCluster{
		t:          t,
		server:     pgtest.StartServer(t, pgtest.ConnectorSettings...),
		executable: testcluster.BuildExecutable(t),
	}
	c.server.Execute("CREATE TABLE prices (store int, sku int, size text, PRIMARY KEY (store, sku))",
		"INSERT INTO prices VALUES (1, 1, '9'), (1, 2, '10')")
	shape := localcluster.Shape{Sources: 2, Regions: 1, Shards: 2, Replicas: 1, Views: 1, Caches: 1}
	options := newClusterOptions(
		t,
		c.executable,
		shape,
		prepareDatabase(t, c.server, typedConfig),
		pgtest.FormatURL(c.server),
	)
	c.cluster, c.directory = testcluster.Start(t, options), options.Directory
	c.client, c.httpAddress = dialCluster(t, c.cluster), c.cluster.GetManifest().SelectNodes("cache", "")[0].HTTPAddress
	return c
}

// requireValue requires that the first answer which follows every earlier commit is expected.
func (c *typedCluster) requireValue(key, expected string) {
	c.t.Helper()
	session := c.client.NewSession()
	require.NoError(c.t, session.RaiseFloor("all", pgtest.Query[uint64](c.server, "SELECT freshpath.get_floor()")))
	poller.WaitUntil(c.t, "key="+key+" was answered", func() bool {
		result, err := session.Get(c.t.Context(), key)
		require.True(c.t, err != nil || string(result.Value) == expected, "key=%s value=%s", key, result.Value)
		return err == nil
	})
}

func (c *typedCluster) fetchConfigVersion() uint64 {
	document, err := node.FetchSettings(c.t.Context(), c.httpAddress)
	require.NoError(c.t, err)
	return document.ConfigVersion
}

func (c *typedCluster) runCommand(arguments ...string) (output string, exitCode int) {
	return testcluster.RunProgram(c.t, c.executable, append(arguments, "--dir", c.directory)...)
}

func TestViewsFollowTheTypesOfTheirColumns(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t)
	c.requireValue("lowest:{1}", `{"size":"10"}`)
	version := c.fetchConfigVersion()
	c.server.Execute("ALTER TABLE prices ADD note text")
	c.requireValue("price:{1}:1", `{"store":1,"sku":1,"size":"9","note":null}`)
	c.requireValue("lowest:{1}", `{"size":"10"}`)
	require.Equal(t, version, c.fetchConfigVersion())

	c.server.Execute("ALTER TABLE prices ALTER size TYPE int USING size::int")
	c.requireValue("lowest:{1}", `{"size":9}`)

	mistaken := testcluster.WriteFile(
		t,
		"shop.yaml",
		strings.Replace(typedConfig, "min(row.size)", "min(lower(row.size))", 1),
	)
	output, exitCode := c.runCommand("config", "apply", mistaken)
	require.NotZero(t, exitCode)
	require.Contains(t, output, "shop.yaml:5: views.lowest.aggregate.size")

	c.server.Execute("ALTER TABLE prices ALTER size TYPE money")
	c.requireValue("listing:{1}:2", `"$10.00"`)
	const cause = "money cannot be ordered"
	poller.WaitUntil(t, "the refusal named its cause", func() bool {
		session := c.client.NewSession()
		require.NoError(t, session.RaiseFloor("all", pgtest.Query[uint64](c.server, "SELECT freshpath.get_floor()")))
		_, err := session.Get(t.Context(), "lowest:{1}")
		require.Error(t, err)
		return strings.Contains(err.Error(), cause)
	})
	output, _ = c.runCommand("status")
	require.Contains(t, output, cause)

	c.server.Execute("ALTER TABLE prices ALTER size TYPE int USING size::numeric")
	c.requireValue("lowest:{1}", `{"size":9}`)
}

func TestViewIsRefusedWhileItsEnumLabelDoesNotExist(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t)
	c.server.Execute("CREATE TYPE size AS ENUM ('9', '10')", "ALTER TABLE prices ALTER size TYPE size USING size::size")
	c.requireValue("is_nine:{1}:1", "true")
	misspelled := strings.NewReplacer("'9'", "'99'", "min(row.size)", "count()").Replace(typedConfig)
	output, exitCode := c.runCommand("config", "apply", testcluster.WriteFile(t, "shop.yaml", misspelled))
	require.NotZero(t, exitCode)
	require.Contains(t, output, `"99" is not a label of the enum`)

	c.server.Execute("ALTER TYPE size RENAME VALUE '9' TO 'nine'")
	c.requireValue("listing:{1}:1", `"nine"`)
	_, err := c.client.NewSession().Get(t.Context(), "is_nine:{1}:1")
	require.ErrorContains(t, err, "enum labels")
	output, _ = c.runCommand("status")
	require.Contains(t, output, `"9" is not a label of the enum`)

	c.server.Execute("ALTER TYPE size ADD VALUE '9'")
	c.requireValue("is_nine:{1}:1", "false")
}

func TestNewTypesAreNotAppliedToRowsFromBeforeTheirDDL(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t)
	setLag := func(lag time.Duration) {
		_, err := c.cluster.InjectFault(
			t.Context(),
			localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica", Duration: lag},
		)
		require.NoError(t, err)
	}
	c.requireValue("is_nine:{1}:1", "true")
	version := c.fetchConfigVersion()
	setLag(30 * time.Second)
	c.server.Execute("ALTER TABLE prices ALTER size TYPE int USING size::int")
	poller.WaitUntil(t, "the view was refused under new settings", func() bool {
		result, err := c.client.NewSession().Get(t.Context(), "is_nine:{1}:1")
		require.True(t, err != nil || string(result.Value) == "true", "value=%s", result.Value)
		return err != nil && strings.Contains(err.Error(), "has not reached a change") && c.fetchConfigVersion() > version
	})
	setLag(0)
	c.requireValue("is_nine:{1}:1", "true")
}

func TestKeyThatNoMappingProducesIsAnErrorOnEveryInterface(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t)
	redisClient := redis.NewClient(&redis.Options{Addr: c.cluster.GetManifest().ListRESPAddresses("")[0]})
	defer func() { _ = redisClient.Close() }()
	const cause = "no mapping produces"
	for _, key := range []string{
		"price:1:1", "price:{1}", "price:{1}:1:1", "price:{01}:1", "price:{2}:+1", "price:{3}:1.0", "price:{4}:3000000000",
		"listing:1:1", "listing:{1}:x", "lowest:1", "lowest:{1.0}",
	} {
		_, err := c.client.NewSession().Get(t.Context(), key)
		require.ErrorIs(t, err, freshpath.ErrInvalid, key)
		require.ErrorContains(t, err, "{<store", key)
		for _, command := range []string{"GET", "MGET", "EXISTS", "FGET", "FMGET"} {
			arguments := map[string][]any{"MGET": {"price:{1}:1"}, "FMGET": {1}}[command]
			require.ErrorContains(
				t,
				redisClient.Do(t.Context(), append(append([]any{command}, arguments...), key)...).Err(),
				cause,
				command,
				key,
			)
		}
		require.ErrorContains(
			t,
			node.CallNode(t.Context(), http.MethodGet, c.httpAddress, "/v1/keys/"+url.PathEscape(key), nil, &struct{}{}),
			cause,
			key,
		)
		body := strings.NewReader(`{"keys": ["price:{1}:1", "` + key + `"]}`)
		require.ErrorContains(
			t,
			node.CallNode(t.Context(), http.MethodPost, c.httpAddress, "/v1/read", body, &struct{}{}),
			cause,
			key,
		)
	}
	for _, command := range []string{"get", "explain"} {
		output, exitCode := c.runCommand(command, "price:1:1")
		require.NotZero(t, exitCode)
		require.Contains(t, output, cause)
	}
	for _, key := range []string{"price:{1}:999", "price:{-1}:0", "listing:{2}:1", "lowest:{2}"} {
		c.requireValue(key, "")
	}
	c.server.Execute("ALTER TABLE prices ALTER sku TYPE text")
	c.requireValue("price:{1}:x", "")
}
