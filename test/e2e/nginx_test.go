package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// nginxConfig takes a directory, the listen address and the cache's address. It has one process, which
// therefore keeps the user that owns the directory.
const nginxConfig = `daemon off; master_process off; pid %[1]s/nginx.pid; error_log stderr; events {}
http {
  access_log off;
  client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy; fastcgi_temp_path %[1]s/fastcgi; uwsgi_temp_path %[1]s/uwsgi; scgi_temp_path %[1]s/scgi;
  proxy_cache_path %[1]s/cache keys_zone=keys:1m;
  server {
    listen %[2]s;
    location / { proxy_pass http://%[3]s; proxy_cache keys; proxy_cache_revalidate on; add_header Cache-Status $upstream_cache_status always; }
  }
}`

func TestNginxServesNoHitPastBudget(t *testing.T) {
	testcluster.RequireProgram(t, "nginx")
	const budget = 4 * time.Second
	configFile := testcluster.WriteFile(t, "config.yaml", fmt.Sprintf("paths: {prices: {tables: [price], budget: %[1]v, policy: escalate}, stock_levels: {tables: [stock], budget: %[1]v, policy: degrade}}", budget))
	c := startCluster(t, t.TempDir(), "--faults", "--regions", "1", "--sources", "1", "--replicas", "1", "--caches", "1", "--config", configFile)
	directory, address := t.TempDir(), findFreeAddress(t)
	nginxConfigFile := filepath.Join(directory, "nginx.conf")
	require.NoError(t, os.WriteFile(nginxConfigFile, fmt.Appendf(nil, nginxConfig, directory, address, c.listNodes("cache")[0].HTTPAddress), 0o600))
	startProgram(t, "nginx", "-e", "stderr", "-p", directory, "-c", nginxConfigFile)
	poller.WaitUntil(t, "nginx answered", func() bool { return fetchURL(t.Context(), "http://"+address+"/healthz").statusCode == http.StatusOK })

	// Write i stores the value i. supersededAt[i] is when write i+1 was acknowledged.
	var supersededAt []time.Time
	session, writeCount := c.dialSession(), 0
	writeNextValue := func() {
		value := []byte(strconv.Itoa(writeCount))
		_, err := session.Commit(t.Context(), freshpath.Set("price:a", value), freshpath.Set("stock:a", value))
		require.NoError(t, err)
		if writeCount++; writeCount > 1 {
			supersededAt = append(supersededAt, time.Now())
		}
	}
	// counts has the replies by key, cache status and answer status.
	counts, outageStart, supersededHitCount := map[string]int{}, time.Time{}, 0
	readKeys := func() {
		for _, key := range []string{"price:a", "stock:a"} {
			sentAt := time.Now()
			response := fetchURL(t.Context(), "http://"+address+"/v1/keys/"+key)
			cacheStatus, status := response.header.Get("Cache-Status"), response.header.Get("Freshpath-Status")
			if response.statusCode == http.StatusServiceUnavailable {
				status = "refused"
			}
			counts[key+" "+cacheStatus+" "+status]++
			if status != "fresh" {
				require.NotEqual(t, "HIT", cacheStatus, "%s: status=%s was cached", key, status)
				continue
			}
			if !outageStart.IsZero() {
				require.Less(t, sentAt.Sub(outageStart), budget, "%s is fresh after the source was killed", key)
			}
			value, err := strconv.Atoi(response.body)
			require.NoError(t, err, "%s: status_code=%d", key, response.statusCode)
			if value < len(supersededAt) {
				require.Less(t, sentAt.Sub(supersededAt[value]), budget, "%s: value=%d cache_status=%s", key, value, cacheStatus)
				if cacheStatus == "HIT" {
					supersededHitCount++
				}
			}
		}
	}
	writeNextValue()
	poller.WaitUntil(t, "the cache had applied the first write", func() bool {
		return fetchURL(t.Context(), "http://"+c.listNodes("cache")[0].HTTPAddress+"/v1/keys/price:a").statusCode == http.StatusOK
	})
	writesEnd := time.Now().Add(budget + time.Second)
	poller.WaitUntil(t, "nginx served hits during writes", func() bool {
		writeNextValue()
		readKeys()
		return time.Now().After(writesEnd) && supersededHitCount > 0
	})

	c.injectFault("kill source")
	outageStart = time.Now()
	poller.WaitUntil(t, "the outage exceeded the budget", func() bool {
		readKeys()
		return time.Since(outageStart) > budget+time.Second
	})
	require.Equal(t, http.StatusServiceUnavailable, fetchURL(t.Context(), "http://"+address+"/v1/keys/price:a").statusCode)
	require.Equal(t, "degraded", fetchURL(t.Context(), "http://"+address+"/v1/keys/stock:a").header.Get("Freshpath-Status"))

	c.injectFault("restart source")
	outageStart = time.Time{}
	hitCount := counts["price:a HIT fresh"]
	poller.WaitUntil(t, "nginx served hits again", func() bool {
		readKeys()
		return counts["price:a HIT fresh"] > hitCount
	})
	t.Logf("replies=%v superseded_hit_count=%d", counts, supersededHitCount)
}
