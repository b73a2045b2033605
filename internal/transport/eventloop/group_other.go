//go:build !linux

package eventloop

import (
	"net"
	"time"
)

// Group has no loops outside Linux.
type Group struct{ GetMaxDelay, GetMinDelay func() time.Duration }

// Adopt returns tcp.
func (*Group) Adopt(tcp *net.TCPConn) net.Conn { return tcp }
