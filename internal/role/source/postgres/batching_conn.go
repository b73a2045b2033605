package postgres

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// pollInterval is about what a heartbeat's acknowledgement takes beyond its decoding.
	pollInterval = time.Millisecond
	// busyReadCount short reads within pollInterval start the polling. One heartbeat takes three.
	busyReadCount = 8
	// pollingLowWaterBytes exceeds what arrives within pollInterval.
	pollingLowWaterBytes = 256 << 10
)

// batchingConn polls a busy socket instead of waiting on it. A WAL sender sends each row by itself, and
// otherwise spends much of its time on waking the reader (journal/postgres-connector.md).
type batchingConn struct {
	net.Conn
	raw syscall.RawConn
	// isPolling says that SO_RCVLOWAT suppresses wake-ups, and isDrained that the last read was short.
	isPolling, isDrained bool
	shortReadCount       int
	countedSince         time.Time
}

// wrapWithBatching returns dial with each TCP connection wrapped in a batchingConn.
func wrapWithBatching(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		socket, isTCP := conn.(*net.TCPConn)
		if !isTCP {
			return conn, err
		}
		raw, err := socket.SyscallConn()
		if err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		return &batchingConn{Conn: conn, raw: raw}, nil
	}
}

func (c *batchingConn) Read(buffer []byte) (byteCount int, err error) {
	if c.isPolling && c.isDrained {
		time.Sleep(pollInterval)
	}
	waitErr := c.raw.Read(func(descriptor uintptr) bool {
		byteCount, err = c.readAvailable(int(descriptor), buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case waitErr != nil:
		return 0, waitErr
	case err == nil && byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return byteCount, err
}

// readAvailable ends the polling before it returns EAGAIN, so that the next byte wakes the caller.
func (c *batchingConn) readAvailable(descriptor int, buffer []byte) (int, error) {
	byteCount, err := syscall.Read(descriptor, buffer)
	if errors.Is(err, syscall.EAGAIN) && c.isPolling {
		if err := c.setPolling(descriptor, false); err != nil {
			return 0, err
		}
		byteCount, err = syscall.Read(descriptor, buffer)
	}
	if err != nil {
		return 0, err
	}
	if c.isDrained = byteCount < len(buffer); !c.isDrained || c.isPolling {
		return byteCount, nil
	}
	if time.Since(c.countedSince) > pollInterval {
		c.shortReadCount, c.countedSince = 0, time.Now()
	}
	if c.shortReadCount++; c.shortReadCount < busyReadCount {
		return byteCount, nil
	}
	return byteCount, c.setPolling(descriptor, true)
}

func (c *batchingConn) setPolling(descriptor int, isPolling bool) error {
	lowWaterBytes := 1
	c.isPolling = isPolling
	if isPolling {
		lowWaterBytes = pollingLowWaterBytes
	}
	return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, lowWaterBytes)
}
