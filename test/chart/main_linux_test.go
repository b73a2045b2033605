package chart

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/betterfield/freshpath/internal/testing/executable"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const (
	chartDirectory = "../../deploy/helm/freshpath"
	// requiredVariable turns a missing prerequisite into a failure.
	requiredVariable = "FRESHPATH_REQUIRE_KUBERNETES"
	// directoryVariable passes workDirectory to the test process in the namespaces.
	directoryVariable = "FRESHPATH_CHART_TEST_DIRECTORY"
)

var (
	// workDirectory holds the executable, and the files of the control plane and of the pods.
	workDirectory = os.Getenv(directoryVariable)
	poller        = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 50 * time.Millisecond}
)

func TestMain(m *testing.M) {
	if workDirectory != "" {
		// The kernel ends every other process of the PID namespace with this one.
		if err := errors.Join(startNetwork(), startControlPlane()); err != nil {
			log.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, os.Stdin)
		m.Run()
	} else if err := checkPrerequisites(); err != nil && os.Getenv(requiredVariable) == "" {
		log.Print("skipping the chart's tests: ", err)
	} else if err != nil {
		log.Fatal(err)
	} else if err := runInNamespaces(); err != nil {
		log.Fatal(err)
	}
}

func checkPrerequisites() (err error) {
	for _, program := range []string{"helm", "kubectl", "kube-apiserver", "kube-controller-manager", "etcd"} {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	return runScript("unshare --net --mount --pid --fork --mount-proc ip link add name probe type veth")
}

func runInNamespaces() error {
	directory, err := os.MkdirTemp("", "freshpath-chart-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	// The tests mostly wait, so all of them run at once, whatever the number of cores.
	arguments := []string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc", os.Args[0], "-test.parallel=16"}
	command := exec.Command("unshare", append(arguments, os.Args[1:]...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), directoryVariable+"="+directory,
		"KUBECONFIG="+filepath.Join(directory, "kubeconfig"))
	input, err := command.StdinPipe()
	if err != nil {
		return err
	} else if err := command.Start(); err != nil {
		return err
	}
	// The build can need the network. It overlaps the start of the control plane, and the end of input reports its end.
	if _, err = executable.Build(context.Background(), directory); err != nil {
		_ = command.Process.Kill()
	}
	return errors.Join(err, input.Close(), command.Wait())
}

func runScript(script string, arguments ...string) error {
	output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("script=%q arguments=%q: %w: %s", script, arguments, err, output)
	}
	return nil
}
