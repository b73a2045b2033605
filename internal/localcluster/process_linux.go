package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// newProcessAttributes gives a node its own process group, so that only the supervisor gets Ctrl-C.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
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
