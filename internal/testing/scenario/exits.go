package scenario

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

// exitDelay is how long a node may take from a disk error to its exit.
const exitDelay = time.Second

// exitLog receives the supervisor's warnings, of which there is one for each exit that it did not cause.
type exitLog struct {
	printEvent func(format string, arguments ...any)

	mutex sync.Mutex
	// mayFail has the nodes whose disk is faulty. They may exit with an error, but not with a panic.
	mayFail map[string]bool
	err     error
}

func (l *exitLog) allowError(name string, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.mayFail[name] = isAllowed
}

func (l *exitLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, details, _ := strings.Cut(strings.TrimSpace(string(line)), " node=")
	l.printEvent("exited: %s", details)
	if name, _, _ := strings.Cut(details, " "); !l.mayFail[name] || !strings.Contains(details, `"exit status 1"`) {
		l.err = errors.Join(l.err, fmt.Errorf("unexpected exit of %s", details))
	}
	return len(line), nil
}

func (l *exitLog) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

// restartExited starts every node that does not run.
func (r *run) restartExited() {
	for _, n := range r.cluster.GetManifest().Nodes {
		if !r.cluster.IsRunning(n.Name) {
			r.apply(localcluster.ActionRestart, n.Name)
		}
	}
}
