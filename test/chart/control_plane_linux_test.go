package chart

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const (
	apiURL     = "https://127.0.0.1:6443"
	apiToken   = "test"
	kubeconfig = `{apiVersion: v1, kind: Config, current-context: test,
  clusters: [{name: test, cluster: {server: "` + apiURL + `", insecure-skip-tls-verify: true}}],
  users: [{name: test, user: {token: ` + apiToken + `}}],
  contexts: [{name: test, context: {cluster: test, user: test}}]}`
)

// unverifiedTransport checks no certificate, like the kubelet's probes.
var unverifiedTransport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}

func startControlPlane() error {
	// The API server needs a key for service accounts, although no pod has one.
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return err
	}
	keyText := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	err = errors.Join(
		os.WriteFile(filepath.Join(workDirectory, "accounts.key"), keyText, 0o600),
		os.WriteFile(filepath.Join(workDirectory, "kubeconfig"), []byte(kubeconfig), 0o600),
		os.WriteFile(filepath.Join(workDirectory, "tokens.csv"), []byte(apiToken+",test,1,system:masters\n"), 0o600),
	)
	if err != nil {
		return err
	}
	startDaemon("etcd --data-dir=/run/etcd")
	startDaemon("kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=certificates " +
		"--bind-address=127.0.0.1 --advertise-address=" + bridgeAddress + " --service-cluster-ip-range=10.78.0.0/24 " +
		"--token-auth-file=tokens.csv --disable-admission-plugins=ServiceAccount --service-account-issuer=test " +
		"--service-account-key-file=accounts.key --service-account-signing-key-file=accounts.key")
	for deadline := time.Now().Add(poller.Timeout); ; time.Sleep(poller.Interval) {
		if err = callAPI("GET", "/readyz", "", nil); err == nil {
			break
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the API server is not ready after %v: %w", poller.Timeout, err)
		}
	}
	startDaemon("kube-controller-manager --kubeconfig=kubeconfig --leader-elect=false --secure-port=0 " +
		"--controllers=statefulset,disruption,endpointslice --kube-api-qps=500 --kube-api-burst=500")
	return callAPI("POST", "/api/v1/nodes", `{"metadata": {"name": "host"}}`, nil)
}

// startDaemon ends the tests if the program exits.
func startDaemon(commandLine string) {
	words := strings.Fields(commandLine)
	command := exec.Command(words[0], words[1:]...)
	command.Dir = workDirectory
	go func() {
		output, err := command.CombinedOutput()
		log.Fatalf("%s exited with error=%v:\n%s", words[0], err, output)
	}()
}

// openAPIResponse returns an error unless the request succeeds.
func openAPIResponse(ctx context.Context, method, path, body string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, apiURL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+apiToken)
	request.Header.Set("Content-Type", "application/json")
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := unverifiedTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	} else if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	content, _ := io.ReadAll(response.Body)
	return nil, errors.Join(fmt.Errorf("%s %s: %s: %s", method, path, response.Status, content), response.Body.Close())
}

// callAPI decodes the reply into result, unless that is nil.
func callAPI(method, path, body string, result any) error {
	reply, err := openAPIResponse(context.Background(), method, path, body)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(reply)
	if err == nil && result != nil {
		err = json.Unmarshal(content, result)
	}
	return errors.Join(err, reply.Close())
}

// watchObjects passes each version of the objects at path to handle, until ctx ends.
func watchObjects[T any](ctx context.Context, path string, handle func(object T, isDeleted bool)) error {
	events, err := openAPIResponse(ctx, "GET", path+"?watch=true&resourceVersion=0", "")
	if err != nil {
		return err
	}
	defer func() { _ = events.Close() }()
	for decoder := json.NewDecoder(events); ; {
		var event struct {
			Type   string
			Object T
		}
		if err := decoder.Decode(&event); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("watch %s: %w", path, err)
		}
		handle(event.Object, event.Type == "DELETED")
	}
}

type objectMetadata struct {
	Name, Namespace, UID, DeletionTimestamp string
	Labels                                  map[string]string
}
