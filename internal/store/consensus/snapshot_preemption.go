package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// A former leader finishes its transfer, unless that of a later term is minSpeedup times as fast for
// measurementTicks. A link or a disk that is slow for every sender therefore restarts no transfer.
const (
	minSpeedup          = 4
	measurementTicks    = 120
	measurementInterval = 15 * time.Second
)

var errTransferRunning = errors.New("the transfer of an earlier term was still running")

// incomingTransfer is the one whose rows are being received.
type incomingTransfer struct {
	conn     *wire.Conn
	term     uint64
	rowBytes atomic.Int64
	// isReading says that the member waits for the sender, and not for its own disk.
	isReading atomic.Bool
}

// acquireRestoreLock can consume the rows of conn for a measurement. It then returns an error, and the leader starts again.
func (s *snapshotTransfers) acquireRestoreLock(conn *wire.Conn, term uint64) error {
	var timeout <-chan time.Time
	if running := s.incoming.Load(); running != nil && running.term < term {
		if s.isFaster(conn, running) {
			running.conn.Close()
			return fmt.Errorf("%w, and has been ended because member=%s is too slow", errTransferRunning, running.conn.Peer.Name)
		}
		timeout = time.After(measurementInterval)
	}
	select {
	case s.restoreLock <- struct{}{}:
		if timeout == nil {
			return nil
		}
		<-s.restoreLock
	case <-timeout:
	case <-s.node.lifetime.Done():
		return context.Cause(s.node.lifetime)
	}
	return errTransferRunning
}

// isFaster discards the rows of conn. Its reader ends at the next frame after the measurement, or when conn is closed.
func (s *snapshotTransfers) isFaster(conn *wire.Conn, running *incomingTransfer) bool {
	var rowBytes atomic.Int64
	var hasEnded atomic.Bool
	defer hasEnded.Store(true)
	go func() {
		for !hasEnded.Load() {
			if kind, payload, err := conn.ReadKnownFrame(lastKind); err != nil {
				return
			} else if kind == kindSnapshotRows {
				rowBytes.Add(int64(len(payload)))
			}
		}
	}()
	startBytes, readingCount := running.rowBytes.Load(), 0
	for range measurementTicks {
		if !watch.Sleep(s.node.lifetime, tickInterval) || s.incoming.Load() != running {
			return false
		}
		if running.isReading.Load() {
			readingCount++
		}
	}
	return readingCount > measurementTicks*(minSpeedup-1)/minSpeedup && rowBytes.Load() > minSpeedup*(running.rowBytes.Load()-startBytes)
}
