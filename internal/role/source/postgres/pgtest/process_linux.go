package pgtest

import "syscall"

// newProcessAttributes ends a server with a test process that is killed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGQUIT}
}
