package wire

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func TestConnectEndsSoonAfterPartitionAndOnSlowLink(t *testing.T) {
	for _, testCase := range []struct{ partition, roundTrip, expected time.Duration }{
		{0, 80 * time.Millisecond, 80 * time.Millisecond},
		{1100 * time.Millisecond, 80 * time.Millisecond, 1330 * time.Millisecond},
		{0, 900 * time.Millisecond, 900 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			socket, err := connectRepeatedly(t.Context(), func(ctx context.Context) (net.Conn, error) {
				delay := testCase.roundTrip
				if time.Since(startedAt) < testCase.partition {
					delay += 3 * time.Second
				}
				if !watch.Sleep(ctx, delay) {
					return nil, ctx.Err()
				}
				socket, _ := net.Pipe()
				return socket, nil
			})
			require.NoError(t, err)
			require.NoError(t, socket.Close())
			require.Equal(t, testCase.expected, time.Since(startedAt))
		})
	}
}
