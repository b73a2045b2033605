//go:build !linux

package delivery

import (
	"errors"
	"net"
	"time"
)

// socket has no instances outside Linux, so none of its methods is called.
type socket struct{ backlog backlog }

func newSocket(net.Conn) *socket { return nil }

func (*socket) tryWrite([]byte) (int, error)         { return 0, errors.ErrUnsupported }
func (*socket) readProgress(uint64) (uint64, uint64) { return 0, 0 }
func (*socket) setUserTimeout(time.Duration)         {}
func (*socket) finishFullRead()                      {}
func (*socket) recordWrite(int, bool)                {}
func (*socket) tryWriteParts([][]byte) (int, error)  { return 0, errors.ErrUnsupported }
func (*socket) shutDown()                            {}

type eventLoop struct{}

func (*Poller) adoptSocket(*Conn) {}
