package chart

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const (
	releaseName    = "shop"
	requiredValues = "--set=image=freshpath:1,identitySecret=identity"
	// delayValues exceed dnsDelay and routeDelay, as the defaults exceed the delays of a real cluster.
	delayValues    = "--set=readinessDelaySeconds=3,shutdownDelaySeconds=2"
	requestTimeout = 10 * time.Second
)

// release is an installation of the chart, in a namespace of its own. It follows docs/operate/kubernetes.md.
type release struct {
	*kubelet
	serviceHost, token string
	tlsConfig          *tls.Config
}

func requireSuccess(t *testing.T, program string, arguments ...string) (output string) {
	t.Helper()
	output, exitCode := testcluster.RunProgram(t, program, arguments...)
	require.Zero(t, exitCode, "%s %q:\n%s", program, arguments, output)
	return output
}

// createNamespace returns one that admits only pods of the restricted Pod Security Standard.
func createNamespace(t *testing.T) string {
	name := "test-" + strings.ToLower(rand.Text()[:8])
	const format = `{"metadata": {"name": %q, "labels": {"pod-security.kubernetes.io/enforce": "restricted",
		"pod-security.kubernetes.io/warn": "restricted"}}}`
	require.NoError(t, callAPI("POST", "/api/v1/namespaces", fmt.Sprintf(format, name), nil))
	return name
}

// installRelease returns when every pod is ready. An empty postgresURL selects the embedded source.
func installRelease(t *testing.T, configText, postgresURL string, flags ...string) *release {
	r := &release{kubelet: startKubelet(t, createNamespace(t)), tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	domain, securityDirectory := r.namespace+".svc.cluster.local", t.TempDir()
	r.serviceHost = releaseName + "-cache." + domain
	requireSuccess(t, filepath.Join(workDirectory, "freshpath"), "security", "init", "--dir", securityDirectory,
		"--host", r.serviceHost, "--host", "*."+releaseName+"."+domain)
	certificate, err := os.ReadFile(filepath.Join(securityDirectory, security.AuthorityFileName))
	require.NoError(t, err)
	require.True(t, r.tlsConfig.RootCAs.AppendCertsFromPEM(certificate))
	r.token, err = security.ReadToken(filepath.Join(securityDirectory, security.AdminTokenFileName))
	require.NoError(t, err)

	r.runTool("kubectl", "create", "secret", "generic", "identity",
		"--from-file", filepath.Join(securityDirectory, "node"))
	if postgresURL != "" {
		r.runTool("kubectl", "create", "secret", "generic", "postgres", "--from-literal", "url="+postgresURL)
		flags = append(flags, "--set=postgresSecret=postgres")
	}
	notes := r.runTool("helm", append([]string{
		"install", releaseName, chartDirectory, requiredValues, delayValues,
		"--set-file=config=" + testcluster.WriteFile(t, "config.yaml", configText),
	}, flags...)...)
	require.Equal(t, postgresURL == "", strings.Contains(notes, "source init"), notes)
	if postgresURL == "" {
		poller.WaitUntil(t, "the source waited for its initialization", func() bool {
			output, _ := r.execute("source-0", "status")
			return strings.Contains(output, "freshpath source init")
		})
		r.requireExecution("source-0", "source", "init")
	}
	r.waitUntilReady()
	return r
}

func (r *release) runTool(program string, arguments ...string) (output string) {
	r.t.Helper()
	return requireSuccess(r.t, program, append(arguments, "--namespace", r.namespace)...)
}

// getPod takes a name without the release's, such as "cache-0".
func (r *release) getPod(name string) *pod { return r.findPod(releaseName + "-" + name) }

// execute is `kubectl exec` of the image's program, with the node identity.
func (r *release) execute(name string, arguments ...string) (string, error) {
	c := r.getPod(name).container.Load()
	if c == nil {
		return "", fmt.Errorf("pod %s does not run", name)
	}
	arguments = append([]string{"--identity-dir", "/etc/freshpath/node"}, arguments...)
	output, err := c.newCommand(r.t.Context(), arguments...).CombinedOutput()
	return string(output), err
}

func (r *release) requireExecution(name string, arguments ...string) string {
	r.t.Helper()
	output, err := r.execute(name, arguments...)
	require.NoError(r.t, err, "%q: %s", arguments, output)
	return output
}

type statefulSetList struct {
	Items []struct {
		Metadata objectMetadata
		Spec     struct{ Replicas int }
	}
}

// listPodNames returns the names for getPod, by role.
func (r *release) listPodNames() map[string][]string {
	var list statefulSetList
	require.NoError(r.t, callAPI("GET", "/apis/apps/v1/namespaces/"+r.namespace+"/statefulsets", "", &list))
	names := map[string][]string{}
	for _, item := range list.Items {
		role := strings.TrimPrefix(item.Metadata.Name, releaseName+"-")
		for index := range item.Spec.Replicas {
			names[role] = append(names[role], fmt.Sprintf("%s-%d", role, index))
		}
	}
	return names
}

// waitUntilReady also waits until the Service routes to every cache.
func (r *release) waitUntilReady() {
	r.t.Helper()
	namesByRole := r.listPodNames()
	for _, names := range namesByRole {
		for _, name := range names {
			poller.WaitUntil(r.t, name+" was ready", func() bool { return r.getPod(name).isReady.Load() })
		}
	}
	poller.WaitUntil(r.t, "the Service had every cache", func() bool {
		return len(resolveHost(r.serviceHost)) == len(namesByRole["cache"])
	})
}

// tryEviction sends the request of `kubectl drain`, and reports whether the disruption budget allowed it.
func (r *release) tryEviction(name string) bool {
	name = releaseName + "-" + name
	body := fmt.Sprintf(`{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %q}}`, name)
	err := callAPI("POST", r.getPodPath(name)+"/eviction", body, nil)
	if err != nil {
		require.ErrorContains(r.t, err, "disruption budget")
	}
	return err == nil
}

// evictPod returns the pod that replaces the evicted one, as soon as that has been created.
func (r *release) evictPod(name string) *pod {
	r.t.Helper()
	evicted := r.getPod(name)
	poller.WaitUntil(r.t, name+" was evicted", func() bool { return r.tryEviction(name) })
	poller.WaitUntil(r.t, name+" was replaced", func() bool { return r.getPod(name) != evicted })
	return r.getPod(name)
}

// sendRequest opens a new connection through the Service, and does not retry. An absent key has an empty body.
func (r *release) sendRequest(method, key, value string) (body string, err error) {
	url := "https://" + r.serviceHost + ":7002/v1/keys/" + key
	request, err := http.NewRequest(method, url, strings.NewReader(value))
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	client := http.Client{
		Transport: &http.Transport{TLSClientConfig: r.tlsConfig, DisableKeepAlives: true}, Timeout: requestTimeout,
	}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusNotFound {
		return "", nil
	} else if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s %s: %s: %s", method, key, response.Status, content)
	}
	return string(content), err
}
