package chart

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const restartDelay = time.Second

// kubelet schedules and runs the pods of one namespace until the test ends.
type kubelet struct {
	t         *testing.T
	namespace string
	endpoints endpointHistory
	tasks     sync.WaitGroup
	// pods maps each name to its latest *pod. A pod whose name is in blockedNames stays pending, or does not restart.
	pods, blockedNames sync.Map
}

type pod struct {
	podObject
	// container and process are nil until the pod runs.
	container             atomic.Pointer[container]
	process               atomic.Pointer[os.Process]
	isReady               atomic.Bool
	probeCount, exitCount atomic.Int32
	startDeletion         context.CancelFunc
}

type probeSpec struct {
	HTTPGet struct {
		Path, Scheme string
		Port         int
	}
	InitialDelaySeconds, PeriodSeconds, TimeoutSeconds, FailureThreshold int
}

func convertSeconds(seconds int) time.Duration { return time.Duration(seconds) * time.Second }

func startKubelet(t *testing.T, namespace string) *kubelet {
	k := &kubelet{t: t, namespace: namespace}
	endpointsByNamespace.Store(namespace, &k.endpoints)
	k.tasks.Go(func() {
		path := "/apis/discovery.k8s.io/v1/namespaces/" + namespace + "/endpointslices"
		k.reportError(watchObjects(t.Context(), path, k.endpoints.addVersion))
	})
	k.tasks.Go(func() { k.reportError(watchObjects(t.Context(), k.getPodPath(""), k.handlePod)) })
	t.Cleanup(func() {
		k.tasks.Wait()
		for name, value := range k.pods.Range {
			if output := value.(*pod).readOutput(); t.Failed() {
				t.Logf("the end of the output of %s:\n%s", name, output[max(0, len(output)-2000):])
			}
		}
	})
	return k
}

func (k *kubelet) reportError(err error) {
	if k.t.Context().Err() == nil {
		assert.NoError(k.t, err)
	}
}

func (k *kubelet) getPodPath(name string) string {
	return strings.TrimSuffix("/api/v1/namespaces/"+k.namespace+"/pods/"+name, "/")
}

// findPod returns a pod that never runs if none has that name.
func (k *kubelet) findPod(name string) *pod {
	if value, isFound := k.pods.Load(name); isFound {
		return value.(*pod)
	}
	return &pod{}
}

func (k *kubelet) handlePod(object podObject, _ bool) {
	p := k.findPod(object.Metadata.Name)
	if p.Metadata.UID != object.Metadata.UID {
		ctx, cancel := context.WithCancel(k.t.Context())
		p = &pod{podObject: object, startDeletion: cancel}
		k.pods.Store(object.Metadata.Name, p)
		k.tasks.Go(func() { k.reportError(k.runPod(ctx, p)) })
	}
	if object.Metadata.DeletionTimestamp != "" {
		p.startDeletion()
	}
}

// waitWhile reports whether the condition ended before ctx did.
func waitWhile(ctx context.Context, isWaiting func() bool) bool {
	for isWaiting() && ctx.Err() == nil {
		watch.Sleep(ctx, poller.Interval)
	}
	return ctx.Err() == nil
}

func (k *kubelet) isEndpoint(service, address string) bool {
	return slices.Contains(k.endpoints.listAddresses(service, "", time.Now()), address)
}

func (k *kubelet) isEvictionPending(name string) (isPending bool) {
	var budgets struct {
		Items []struct {
			Status struct{ DisruptedPods map[string]string }
		}
	}
	k.reportError(callAPI("GET", "/apis/policy/v1/namespaces/"+k.namespace+"/poddisruptionbudgets", "", &budgets))
	for _, budget := range budgets.Items {
		isPending = isPending || budget.Status.DisruptedPods[name] != ""
	}
	return isPending
}

// runPod takes a ctx that ends when the pod's deletion starts.
func (k *kubelet) runPod(ctx context.Context, p *pod) error {
	name, path := p.Metadata.Name, k.getPodPath(p.Metadata.Name)
	isBlocked := func() bool { _, isListed := k.blockedNames.Load(name); return isListed }
	if !waitWhile(ctx, isBlocked) {
		return nil
	}
	address, err := createPodNetwork()
	if err != nil {
		return err
	}
	c, err := createContainer(&p.podObject, address)
	binding := fmt.Sprintf(`{"metadata": {"name": %q}, "target": {"name": "host"}}`, name)
	err = errors.Join(err,
		callAPI("POST", path+"/binding", binding, nil),
		callAPI("PATCH", path+"/status", fmt.Sprintf(`{"status": {"phase": "Running", "podIP": %q}}`, address), nil))
	// The chart's delays then compete with dnsDelay and routeDelay alone, however slow the controllers are.
	waitWhile(ctx, func() bool { return err == nil && !k.isEndpoint(p.Spec.Subdomain, address) })
	p.container.Store(c)
	for ; err == nil && waitWhile(ctx, isBlocked); watch.Sleep(ctx, restartDelay) {
		err = k.runContainer(ctx, p, c)
	}
	err = errors.Join(err, deletePodNetwork(address))
	// A budget whose controller has missed the deletion would count the next pod of this name as evicted for 2 minutes.
	waitWhile(k.t.Context(), func() bool { return k.isEvictionPending(name) })
	return errors.Join(err, callAPI("DELETE", path+"?gracePeriodSeconds=0", "", nil))
}

// runContainer returns an error if the container does not stop cleanly within its grace period.
func (k *kubelet) runContainer(ctx context.Context, p *pod, c *container) error {
	output, err := os.OpenFile(p.getOutputFile(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	command := c.newCommand(k.t.Context(), c.Args...)
	command.Stdout, command.Stderr = output, output
	if err := command.Start(); err != nil {
		return err
	}
	p.process.Store(command.Process)
	runningCtx, reportExit := context.WithCancel(k.t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		runProbe(runningCtx, c.address, c.ReadinessProbe, func(isPassing bool) {
			k.setReady(p, isPassing)
			p.probeCount.Add(1)
		})
	})
	tasks.Go(func() {
		runProbe(runningCtx, c.address, c.LivenessProbe, func(isPassing bool) {
			assert.True(k.t, isPassing, "the liveness probe of %s failed", p.Metadata.Name)
		})
	})
	cancelStop := context.AfterFunc(ctx, func() {
		gracePeriod := convertSeconds(p.Spec.TerminationGracePeriodSeconds)
		kill := time.AfterFunc(gracePeriod, func() { _ = command.Process.Kill() })
		defer kill.Stop()
		waitWhile(runningCtx, func() bool { return k.isEndpoint(releaseName+"-cache", c.address) })
		_ = command.Process.Signal(syscall.SIGTERM)
		<-runningCtx.Done()
	})
	err = command.Wait()
	reportExit()
	tasks.Wait()
	k.setReady(p, false)
	p.exitCount.Add(1)
	if isDeleted := !cancelStop(); isDeleted && err != nil {
		return fmt.Errorf("stop %s: %w: %s", p.Metadata.Name, err, p.readOutput())
	}
	return nil
}

func (k *kubelet) setReady(p *pod, isReady bool) {
	if p.isReady.Load() != isReady {
		status := map[bool]string{true: "True", false: "False"}[isReady]
		patch := fmt.Sprintf(`{"status": {"conditions": [{"type": "Ready", "status": %q}]}}`, status)
		k.reportError(callAPI("PATCH", k.getPodPath(p.Metadata.Name)+"/status", patch, nil))
		p.isReady.Store(isReady)
	}
}

// runProbe reports each success, and each failure from the FailureThreshold-th in a row.
func runProbe(ctx context.Context, address string, probe probeSpec, report func(isPassing bool)) {
	client := http.Client{Transport: unverifiedTransport, Timeout: convertSeconds(probe.TimeoutSeconds)}
	url := fmt.Sprintf("%s://%s:%d%s", probe.HTTPGet.Scheme, address, probe.HTTPGet.Port, probe.HTTPGet.Path)
	failureCount := 0
	for delay := probe.InitialDelaySeconds; watch.Sleep(ctx, convertSeconds(delay)); delay = probe.PeriodSeconds {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		request.Close = true
		response, err := client.Do(request)
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			failureCount = 0
			report(true)
		} else if failureCount++; failureCount >= probe.FailureThreshold && ctx.Err() == nil {
			report(false)
		}
	}
}

func (p *pod) getOutputFile() string { return filepath.Join(workDirectory, p.Metadata.UID, "output") }

// readOutput returns what `kubectl logs` would print.
func (p *pod) readOutput() string {
	output, _ := os.ReadFile(p.getOutputFile())
	return string(output)
}
