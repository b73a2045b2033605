package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// newProcessAttributes gives a node its own process group, so that only the supervisor gets Ctrl-C.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack lets the timers of this thread, and of the processes that it starts, expire this much later.
// Zero restores the default (prctl(2)).
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

// hasRunningThread reads the state of each thread, which follows its name in parentheses (proc(5)).
func hasRunningThread(pid int) bool {
	statFiles, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, statFile := range statFiles {
		content, err := os.ReadFile(statFile)
		if state := content[bytes.LastIndexByte(content, ')')+1:]; err == nil && !bytes.HasPrefix(state, []byte(" T")) {
			return true
		}
	}
	return false
}
