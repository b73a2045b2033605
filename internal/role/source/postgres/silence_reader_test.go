package postgres

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stallingConn discards the first statement that reads a chunk, so the server never answers it.
type stallingConn struct {
	net.Conn
	hasStalled *atomic.Bool
}

func (c stallingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("ctid >=")) && !c.hasStalled.Swap(true) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestStalledSnapshotIsRetried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	var hasStalled atomic.Bool
	f.configureConnector = func(c *Connector) {
		c.loadSilenceTimeout = 2 * time.Second
		dial := c.hosts[0].DialFunc
		c.hosts[0].DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return stallingConn{Conn: conn, hasStalled: &hasStalled}, nil
		}
	}
	f.startConnector("a").requireRows("price:1", "100")
	require.True(t, hasStalled.Load())
}

// delayedReader takes a second for each read.
type delayedReader struct{ *strings.Reader }

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer)
}

func TestSilenceTimeoutBoundsOnlySingleReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &silenceReader{Reader: delayedReader{strings.NewReader("0123456789")}}
		readSlowly := func(ctx context.Context) error {
			for range 5 {
				_, err := reader.Read(make([]byte, 1))
				require.NoError(t, err)
				time.Sleep(time.Minute)
			}
			return ctx.Err()
		}
		require.NoError(t, reader.runWithTimeout(t.Context(), 2*time.Second, readSlowly))
		require.ErrorContains(t, reader.runWithTimeout(t.Context(), time.Second/2, readSlowly), "no data for timeout=500ms")
	})
}
