package benchmark

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	nameFreshpath = "freshpath"
	nameBaseline  = "baseline"
	nameMemcached = "memcached"
	startTimeout  = 10 * time.Second
)

// server is one measured process.
type server struct {
	name string
	pid  int
	// writeAddress differs from address for freshpath, so that the measured cache gets writes from its stream.
	address, writeAddress string
	// httpAddress is empty for a peer.
	httpAddress string
	// access is the zero value without security.
	access security.Access
	// contents is nil until loadDataset has run.
	contents *contents
}

func (s *server) isPeer() bool { return s.httpAddress == "" }

// startProcess runs a program from PATH on cores, and returns once address accepts connections.
func (h *Harness) startProcess(ctx context.Context, cores coreSet, address string, environment []string, program string, arguments ...string) (pid int, err error) {
	if _, err := exec.LookPath(program); err != nil {
		return 0, err
	}
	logFile, err := os.CreateTemp(h.workDirectory, filepath.Base(program)+"-*.log")
	if err != nil {
		return 0, err
	}
	defer func() { _ = logFile.Close() }()
	command := exec.Command("taskset", append([]string{"--cpu-list", cores.String(), program}, arguments...)...)
	command.Dir, command.Env, command.Stdout, command.Stderr = h.workDirectory, append(os.Environ(), environment...), logFile, logFile
	if err := command.Start(); err != nil {
		return 0, err
	}
	h.addCleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline) && watch.Sleep(ctx, 20*time.Millisecond); {
		if socket, err := net.Dial("tcp", address); err == nil {
			return command.Process.Pid, socket.Close()
		}
	}
	log, _ := os.ReadFile(logFile.Name())
	return 0, fmt.Errorf("%s does not accept connections at %s after %v: %s", program, address, startTimeout, log)
}

// startPeer starts valkey, redis or memcached without persistence, and with transparent huge pages,
// which make each of them faster.
func (h *Harness) startPeer(ctx context.Context, name string, cores coreSet) (*server, error) {
	portNumber, err := h.reservePorts(1)
	if err != nil {
		return nil, err
	}
	port, threadCount := strconv.Itoa(portNumber), strconv.Itoa(len(cores))
	program, arguments := name+"-server", []string{
		"--bind", "127.0.0.1", "--port", port, "--save", "", "--appendonly", "no", "--disable-thp", "no", "--io-threads", threadCount, "--maxclients", "15000",
	}
	if name == nameMemcached {
		program, arguments = name, []string{"-l", "127.0.0.1", "-p", port, "-t", threadCount, "-m", "8192", "-c", "15000", "-I", "5m", "-u", "nobody"}
	}
	// Valkey's packages install a link named redis-server.
	if version, _ := exec.CommandContext(ctx, program, "--version").Output(); len(version) > 0 && !strings.HasPrefix(strings.ToLower(string(version)), name) {
		return nil, fmt.Errorf("%s on PATH reports version=%.60q: expected %s", program, version, name)
	}
	s := &server{name: name, address: "127.0.0.1:" + port, writeAddress: "127.0.0.1:" + port}
	hugePages := []string{"MALLOC_CONF=thp:always", "JE_MALLOC_CONF=thp:always", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1"}
	s.pid, err = h.startProcess(ctx, cores, s.address, hugePages, program, arguments...)
	return s, err
}

// pinningScript starts each node on its cores. The Go runtime takes GOMAXPROCS from them.
const pinningScript = `#!/bin/sh
unset GOMAXPROCS
case " $* " in
*" cache-r1-0 "*) cores=%s ;;
*) cores=%s ;;
esac
exec taskset --cpu-list "$cores" "$(dirname "$0")/freshpath" "$@"
`

// startCluster runs cache-r1-0 on plan.server and the other nodes on plan.others. configuration is YAML.
func (h *Harness) startCluster(ctx context.Context, shape localcluster.Shape, configuration string, plan corePlan) (*localcluster.Cluster, error) {
	executable, err := h.buildExecutable(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(h.workDirectory, "cluster-")
	if err != nil {
		return nil, err
	}
	h.addCleanup(func() { _ = os.RemoveAll(directory) })
	options := localcluster.Options{
		Directory: filepath.Join(directory, "data"), Shape: shape, NodeArguments: []string{"--pprof"}, AllowsFaults: h.allowsFaults, IsSecure: h.isSecure,
		ConfigFile: filepath.Join(directory, "config.yaml"), Executable: filepath.Join(directory, "pin"),
	}
	if err := os.Symlink(executable, filepath.Join(directory, "freshpath")); err != nil {
		return nil, err
	}
	if err := os.WriteFile(options.Executable, fmt.Appendf(nil, pinningScript, plan.server, plan.others), 0o700); err != nil {
		return nil, err
	}
	if err := os.WriteFile(options.ConfigFile, []byte(configuration), 0o600); err != nil {
		return nil, err
	}
	if options.BasePort, err = h.reservePorts(shape.CountPorts()); err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(ctx, options)
	if err == nil {
		h.addCleanup(cluster.Stop)
	}
	return cluster, err
}

// startFreshpath starts three source nodes, a replica and two caches, and returns the first cache.
func (h *Harness) startFreshpath(ctx context.Context, maxMemoryBytes int64, plan corePlan) (*server, error) {
	shape := localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 2}
	caches, err := h.startCaches(ctx, shape, maxMemoryBytes, plan)
	if err != nil {
		return nil, err
	}
	return caches[0], nil
}

// startCaches starts a cluster with the benchmark's path, and returns its caches. All write through the last.
func (h *Harness) startCaches(ctx context.Context, shape localcluster.Shape, maxMemoryBytes int64, plan corePlan) (caches []*server, err error) {
	configuration := fmt.Sprintf("paths:\n  prices: {tables: [price], budget: %v, policy: escalate}\ncache:\n  max_memory: %d\n", budget, maxMemoryBytes)
	cluster, err := h.startCluster(ctx, shape, configuration, plan)
	if err != nil {
		return nil, err
	}
	nodes := cluster.GetManifest().SelectNodes(topology.RoleCache, "")
	for _, node := range nodes {
		caches = append(caches, &server{name: nameFreshpath, pid: node.PID, address: node.RESPAddress, writeAddress: nodes[len(nodes)-1].RESPAddress, httpAddress: node.HTTPAddress})
	}
	return caches, nil
}

// fetchDocument returns the body of a GET request to a node.
func (s *server) fetchDocument(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.httpAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// saveProfile profiles a cache for one run, if --profile-dir is set.
func (h *Harness) saveProfile(ctx context.Context, s *server, runName string) error {
	if h.ProfileDir == "" || s.name != nameFreshpath {
		return nil
	}
	profile, err := s.fetchDocument(ctx, fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, h.Duration/time.Second)))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.ProfileDir, runName+".pprof"), profile, 0o600)
}
