package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const monitoringDirectory = "../../deploy/monitoring/"

func readFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile(name)
	require.NoError(t, err)
	return string(content)
}

func findFreeAddress(t *testing.T) string {
	t.Helper()
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	return listener.Addr().String()
}

// startProgram runs program until the test ends.
func startProgram(t *testing.T, program string, arguments ...string) {
	t.Helper()
	var output strings.Builder
	command := exec.CommandContext(context.Background(), program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		err := command.Wait()
		if t.Failed() {
			t.Logf("%s ended with error=%v:\n%s", program, err, &output)
		}
	})
}

// httpResponse has a statusCode of 0 if the request failed.
type httpResponse struct {
	statusCode int
	header     http.Header
	body       string
}

func fetchURL(ctx context.Context, target string) httpResponse {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return httpResponse{body: err.Error()}
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return httpResponse{body: err.Error()}
	}
	return httpResponse{response.StatusCode, response.Header, string(content)}
}

// prometheusServer is the address of a running Prometheus.
type prometheusServer string

// startPrometheus runs the shipped configuration and rules. It changes only durations: a scrape and an
// evaluation every second, `for` of 1 s, and ranges of 10 s.
func startPrometheus(t *testing.T, c *cluster) prometheusServer {
	rules := regexp.MustCompile(`for: \w+`).ReplaceAllString(readFile(t, monitoringDirectory+"alerts.yaml"), "for: 1s")
	rules = regexp.MustCompile(`\[\d+[sm]\]`).ReplaceAllString(rules, "[10s]")
	configuration := strings.NewReplacer("5s", "1s", "alerts.yaml", testcluster.WriteFile(t, "alerts.yaml", rules), "127.0.0.1:7002", c.listNodes("cache")[0].HTTPAddress).
		Replace(readFile(t, monitoringDirectory+"prometheus.yaml"))
	server := prometheusServer(findFreeAddress(t))
	startProgram(t, "prometheus", "--config.file", testcluster.WriteFile(t, "prometheus.yaml", configuration),
		"--storage.tsdb.path", filepath.Join(t.TempDir(), "data"), "--web.listen-address", string(server))
	poller.WaitUntil(t, "Prometheus scraped every node", func() bool { return server.countSeries(t, "freshpath:node_current") == len(c.listNodes("")) })
	return server
}

// countSeries returns 0 while Prometheus starts.
func (p prometheusServer) countSeries(t *testing.T, query string) int {
	t.Helper()
	response := fetchURL(t.Context(), fmt.Sprintf("http://%s/api/v1/query?query=%s", p, url.QueryEscape(query)))
	if response.statusCode == 0 || response.statusCode == http.StatusServiceUnavailable {
		return 0
	}
	require.Equal(t, http.StatusOK, response.statusCode, "%s: %s", query, response.body)
	var reply struct{ Data struct{ Result []any } }
	require.NoError(t, json.Unmarshal([]byte(response.body), &reply))
	return len(reply.Data.Result)
}

func (p prometheusServer) isFiring(t *testing.T, alertName string) bool {
	return p.countSeries(t, fmt.Sprintf(`ALERTS{alertname="Freshpath%s", alertstate="firing"}`, alertName)) > 0
}

// checkDashboardQueries requires data for every query of the dashboard.
func (p prometheusServer) checkDashboardQueries(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, monitoringDirectory+"grafana-dashboard.json")), &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.NewReplacer("$job", "freshpath", "$__rate_interval", "1m").Replace(target.Expr)
			poller.WaitUntil(t, query+" had data", func() bool { return p.countSeries(t, query) > 0 })
		}
	}
}

func TestEveryAlertHasRunbookEntry(t *testing.T) {
	listNames := func(pattern, fileName string) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(readFile(t, fileName), -1) {
			names = append(names, match[1])
		}
		return names
	}
	alertNames := listNames(`- alert: (\w+)`, monitoringDirectory+"alerts.yaml")
	require.NotEmpty(t, alertNames)
	require.Equal(t, alertNames, listNames(`(?m)^### (\w+)`, "../../docs/operate/runbook.md"))
	require.Equal(t, strings.Fields(strings.ToLower(strings.Join(alertNames, " "))), listNames(`runbook\.md#(\w+)`, monitoringDirectory+"alerts.yaml"))
}
