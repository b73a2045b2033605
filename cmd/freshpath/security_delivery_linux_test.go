package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
)

func TestExpiredReplyIsDroppedUnderTLS(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1})
	value, admin := strings.Repeat("v", 4<<20), c.dialSession(t, c.adminToken)
	var index uint64
	retryUntilSuccess(t, func() (err error) {
		index, err = admin.Commit(t.Context(), freshpath.Set("order:a", []byte(value)))
		return err
	})
	// The order path has a budget of 2 s. Each client asks for the value and reads none of it.
	for name, client := range map[string]struct{ address, request string }{
		"Redis": {c.cache.RESPAddress, fmt.Sprintf("AUTH %s\r\nFGET order:a AFTER %d\r\n", c.adminToken, index)},
		"HTTP":  {c.cache.HTTPAddress, fmt.Sprintf("GET /v1/keys/order:a?after=%d HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", index, c.adminToken)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A busy machine can refuse the read, and such a short reply is delivered.
			poller.WaitUntil(t, "the connection was reset", func() bool {
				socket, err := tls.Dial("tcp", client.address, c.clientConfig)
				require.NoError(t, err)
				defer func() { _ = socket.Close() }()
				_, err = io.WriteString(socket, client.request)
				require.NoError(t, err)
				if _, err = io.ReadFull(socket, make([]byte, 32)); err != nil {
					return false
				}
				time.Sleep(2500 * time.Millisecond)
				require.NoError(t, socket.SetReadDeadline(time.Now().Add(5*time.Second)))
				byteCount, err := io.Copy(io.Discard, socket)
				require.Less(t, int(byteCount), len(value)/2, "an expired reply was delivered")
				return errors.Is(err, syscall.ECONNRESET)
			})
		})
	}
}
