package resp

import (
	"net"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

// A stopped timer of the runtime can keep a socket for minutes.
func TestClosedSocketDoesNotKeepItsConnection(t *testing.T) {
	f := newTCPFixture(t)
	clientSocket, serverSocket := net.Pipe()
	c := f.newConnection(serverSocket)
	socket, reference := c.socket, weak.Make(c)
	go func() {
		_, _ = clientSocket.Write([]byte("ET price:a 1\r\n"))
		_ = clientSocket.Close()
	}()
	c.serve('S')
	require.Eventually(t, func() bool {
		runtime.GC()
		return reference.Value() == nil
	}, 10*time.Second, 10*time.Millisecond)
	runtime.KeepAlive(socket)
}
