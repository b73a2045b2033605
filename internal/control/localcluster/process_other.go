//go:build !linux

package localcluster

import (
	"syscall"
	"time"
)

// newProcessAttributes gives a node its own process group, so that only the supervisor gets Ctrl-C.
// The kernel hangs up a paused group when the supervisor dies.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func setTimerSlack(time.Duration) {}

// hasRunningThread cannot tell without /proc, so a pause returns once its signal is sent.
func hasRunningThread(int) bool { return false }
