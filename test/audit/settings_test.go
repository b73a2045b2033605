package audit

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// computeRevisionBudget makes each configuration tighter than the one before.
func computeRevisionBudget(revision int) time.Duration {
	return time.Hour / time.Duration(revision)
}

// formatConfigRevision puts revision into each row of the view. Every second one joins a secret.
func formatConfigRevision(revision int) string {
	join, secret := "", ""
	if revision%2 == 0 {
		join, secret = `join: {cost: "cost:<id>"}, `, ", cost: cost"
	}
	return fmt.Sprintf(`paths: {prices: {tables: [price, offer], budget: %v}, costs: {tables: [cost], budget: 1h}}
views: {offer: {from: "price:<id>", %skey: "offer:<id>", select: {revision: "%d"%s}}}`, computeRevisionBudget(revision), join, revision, secret)
}

// settingsAudit checks each reply of a cache against the highest versions that it had confirmed before the request.
type settingsAudit struct {
	*cluster
	// nodeClient has a node's identity, because a cache that awaits its settings gives its status to no token.
	client, nodeClient *http.Client
	// readerToken may read every path, and partnerToken only prices.
	readerToken, partnerToken string
	// revokedTokens[i] is revoked by the credentials version firstRevocation+i.
	revokedTokens   []string
	firstRevocation int
	answerCount     atomic.Int64
}

// confirmedVersions has the revision of a configuration, because applying it again gives it another version.
type confirmedVersions struct{ Revision, Credentials int }

var revisionPattern = regexp.MustCompile(`revision: "(\d+)"`)

func newTLSClient(roots *x509.CertPool, certificates ...tls.Certificate) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: certificates}}, Timeout: 5 * time.Second}
}

// callCache returns the status code zero if the cache does not answer. An empty token selects nodeClient.
func (a *settingsAudit) callCache(cache node, token, method, path, body string, reply any) (statusCode int) {
	request, _ := http.NewRequestWithContext(a.t.Context(), method, "https://"+cache.HTTPAddress+path, strings.NewReader(body))
	client := a.nodeClient
	if token != "" {
		client = a.client
		request.Header.Set("Authorization", "Bearer "+token)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	_ = json.NewDecoder(response.Body).Decode(reply)
	return response.StatusCode
}

func (a *settingsAudit) fetchVersions(cache node) (versions confirmedVersions) {
	var earlier, held, confirmed struct {
		StartID     string `json:"start_id"`
		Config      int    `json:"config_version"`
		Credentials int    `json:"credentials_version"`
		Text        string `json:"config_text"`
	}
	a.callCache(cache, "", http.MethodGet, "/v1/status", "", &earlier)
	a.callCache(cache, "", http.MethodGet, "/v1/settings", "", &held)
	a.callCache(cache, "", http.MethodGet, "/v1/status", "", &confirmed)
	// The revision comes from the cache itself, so it would hide a confirmation that precedes the adoption.
	if held.Config > 0 && earlier.StartID == confirmed.StartID {
		assert.GreaterOrEqual(a.t, held.Config, earlier.Config, "cache=%s has confirmed a config_version that it does not hold", cache.Name)
	}
	if match := revisionPattern.FindStringSubmatch(held.Text); match != nil && held.Config > 0 && confirmed.Config >= held.Config {
		versions.Revision, _ = strconv.Atoi(match[1])
	}
	versions.Credentials = confirmed.Credentials
	return versions
}

func (a *settingsAudit) checkCache(ctx context.Context, cache node) {
	for confirmed := (confirmedVersions{Revision: 1}); ctx.Err() == nil && !a.t.Failed(); time.Sleep(time.Millisecond) {
		reported := a.fetchVersions(cache)
		confirmed = confirmedVersions{max(confirmed.Revision, reported.Revision), max(confirmed.Credentials, reported.Credentials)}
		// The tags are on different shards, so one key of each table is forwarded.
		for _, key := range []string{"price:{a}", "price:{b}", "offer:{a}", "offer:{b}"} {
			a.checkRead(cache, confirmed, a.readerToken, key)
			a.checkRead(cache, confirmed, a.partnerToken, key)
		}
		for _, token := range a.revokedTokens[:max(0, confirmed.Credentials-a.firstRevocation+1)] {
			for _, method := range []string{http.MethodGet, http.MethodPut} {
				statusCode := a.callCache(cache, token, method, "/v1/keys/price:revoked", "1", new(any))
				assert.Contains(a.t, []int{0, http.StatusUnauthorized, http.StatusServiceUnavailable}, statusCode, "cache=%s confirmed=%+v: %s with a revoked token", cache.Name, confirmed, method)
			}
		}
	}
}

func (a *settingsAudit) checkRead(cache node, confirmed confirmedVersions, token, key string) {
	var reply struct {
		Results []struct {
			Status, Value string
			Age           int64 `json:"age_ms"`
			TTL           int64 `json:"ttl_ms"`
		}
	}
	a.callCache(cache, token, http.MethodPost, "/v1/read", fmt.Sprintf(`{"keys": [%q]}`, key), &reply)
	if len(reply.Results) == 0 || reply.Results[0].Status != "fresh" {
		return
	}
	a.answerCount.Add(1)
	result := reply.Results[0]
	description := fmt.Sprintf("cache=%s confirmed=%+v key=%s result=%+v", cache.Name, confirmed, key, result)
	assert.LessOrEqual(a.t, result.Age+result.TTL, computeRevisionBudget(confirmed.Revision).Milliseconds()+1, "an earlier budget: %s", description)
	assert.False(a.t, token == a.partnerToken && strings.Contains(result.Value, "secret"), "an input without access: %s", description)
	var row struct{ Revision int }
	if strings.HasPrefix(key, "offer") && json.Unmarshal([]byte(result.Value), &row) == nil {
		assert.GreaterOrEqual(a.t, row.Revision, confirmed.Revision, "an earlier definition: %s", description)
	}
}

func (a *settingsAudit) addCredential(name string, access ...string) (token string) {
	output, err := exec.CommandContext(a.t.Context(), a.binary, append([]string{"credential", "add", name, "--dir", a.directory, "--timeout", waitTimeout.String()}, access...)...).Output()
	require.NoError(a.t, err)
	return strings.TrimSpace(string(output))
}

// waitForAnswers lets the checks run.
func (a *settingsAudit) waitForAnswers() {
	expected := a.answerCount.Load() + 200
	waitUntil(a.t, "the caches had answered", func() bool { return a.answerCount.Load() >= expected || a.t.Failed() })
}

// applyRound stores revision and a revocation, and waits until cache has confirmed both.
func (a *settingsAudit) applyRound(revision int, cache node) {
	file := filepath.Join(a.t.TempDir(), "next.yaml")
	require.NoError(a.t, os.WriteFile(file, []byte(formatConfigRevision(revision)), 0o600))
	expected := confirmedVersions{revision, a.firstRevocation + revision - 2}
	waitUntil(a.t, "the cache had confirmed", func() bool {
		// Both fail while any node is behind.
		_ = a.runCommand("config", "apply", file, "--dir", a.directory, "--timeout", "1s")
		_ = a.runCommand("credential", "revoke", fmt.Sprint("revoked-", revision-2), "--dir", a.directory, "--timeout", "1s")
		return a.fetchVersions(cache) == expected || a.t.Failed()
	})
	a.waitForAnswers()
}

func TestConfirmedSettingsHold(t *testing.T) {
	a := &settingsAudit{cluster: startCluster(t, buildBinary(t), t.TempDir(), formatConfigRevision(1), 2, 0, "--secure", "--regions", "1", "--caches", "1")}
	authority, err := os.ReadFile(filepath.Join(a.directory, "security", "ca.crt"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(authority))
	identityDirectory := filepath.Join(a.directory, "security", "node")
	identity, err := tls.LoadX509KeyPair(filepath.Join(identityDirectory, "node.crt"), filepath.Join(identityDirectory, "node.key"))
	require.NoError(t, err)
	a.client, a.nodeClient = newTLSClient(roots), newTLSClient(roots, identity)
	a.readerToken, a.partnerToken = a.addCredential("reader", "--read", "*", "--write", "*"), a.addCredential("partner", "--read", "prices")
	first, second := a.caches[0], a.caches[1]
	faults := []string{"", "delay source,replica " + second.Name + " 1h", "delay source,replica " + second.Name + " 1h", "partition replica"}
	for i := range faults {
		a.revokedTokens = append(a.revokedTokens, a.addCredential(fmt.Sprint("revoked-", i), "--read", "*", "--write", "*"))
	}
	a.firstRevocation = a.fetchVersions(first).Credentials + 1
	for _, key := range []string{"price:{a}", "price:{b}", "cost:{a}", "cost:{b}"} {
		value := map[bool]string{true: "secret", false: "1"}[strings.HasPrefix(key, "cost")]
		waitUntil(t, "the row was written", func() bool {
			return a.callCache(first, a.readerToken, http.MethodPut, "/v1/keys/"+key, value, new(any))/100 == 2
		})
	}

	ctx, cancel := context.WithCancel(t.Context())
	var checks sync.WaitGroup
	defer checks.Wait()
	defer cancel()
	for _, cache := range a.caches {
		checks.Go(func() { a.checkCache(ctx, cache) })
	}
	for i, fault := range faults {
		a.injectFault("heal")
		a.waitForAnswers()
		if fault != "" {
			a.injectFault("%s", fault)
		}
		a.applyRound(i+2, first)
	}
	// The first cache returns with an empty disk, beside only the replicas, which lack the last round.
	a.injectFault("kill source,cache")
	a.injectFault("pause replica")
	a.injectFault("heal")
	a.injectFault("resume replica")
	a.injectFault("restart %s --wipe", first.Name)
	waitUntil(t, "the cache had taken settings", func() bool { return a.fetchVersions(first).Revision > 0 })
	time.Sleep(time.Second)
	a.restartExitedNodes()
	a.waitForAnswers()
	a.checkLogsForCrashes()
}
