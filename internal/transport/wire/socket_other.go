//go:build !linux || race || !(amd64 || arm64)

package wire

import "net"

// AccelerateSocket returns socket. Only Linux has a faster equivalent.
func AccelerateSocket(socket net.Conn) net.Conn { return socket }
