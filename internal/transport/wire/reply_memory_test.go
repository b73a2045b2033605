package wire

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWaitForWriteEndsWithItsReplyOrTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes = headerBytes + 1
		peer, socket := net.Pipe()
		call := Call{conn: newConn(socket), id: 1}
		call.WaitForWrite()
		var endedCount atomic.Int64
		sendReply := func() {
			call.Reply(nil)
			synctest.Wait()
			go func() {
				call.WaitForWrite()
				endedCount.Add(1)
			}()
			synctest.Wait()
		}
		sendReply()
		sendReply()
		require.Zero(t, endedCount.Load())
		for expectedCount := range int64(2) {
			_, err := io.CopyN(io.Discard, peer, frameBytes)
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, expectedCount+1, endedCount.Load())
		}
		sendReply()
		sendReply()
		call.conn.Close()
		synctest.Wait()
		require.EqualValues(t, 4, endedCount.Load())
	})
}
