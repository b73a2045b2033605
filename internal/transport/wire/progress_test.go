package wire

import (
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseOnStallWaitsOnlyForFrameThatMakesProgress(t *testing.T) {
	const timeout, partBytes, partCount = time.Second, 10_000, 10
	for _, sentCount := range []int{partCount, partCount - 1, 0} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := net.Pipe()
			conn, startedAt := newConn(receiver), time.Now()
			conn.payloadLimit = MaxPayloadBytes
			defer conn.Close()
			go func() {
				_, _ = sender.Write(append(binary.LittleEndian.AppendUint32(nil, partBytes*partCount), byte(kindReply)))
				for range sentCount {
					time.Sleep(timeout / 2)
					_, _ = sender.Write(make([]byte, partBytes))
				}
			}()
			defer conn.CloseOnStall(timeout)()
			if _, _, err := conn.ReadFrame(); sentCount == partCount {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "no input")
				require.Equal(t, time.Duration(sentCount)*timeout/2+timeout, time.Since(startedAt))
			}
		})
	}
}
