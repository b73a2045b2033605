//go:build !linux

package eventloop

import "net"

// Group has no loops outside Linux.
type Group struct{}

// Adopt returns tcp.
func (*Group) Adopt(tcp *net.TCPConn) net.Conn { return tcp }
