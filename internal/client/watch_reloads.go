package client

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/client/routing"
)

const (
	// maxReloadBytes bounds the expected replies to a connection's watches without a state. After a restart of their
	// cache all load at once, and the rows would outlast the polls' timeout, or close the connection.
	maxReloadBytes = 2 << 20
	// unknownReloadBytes is expected of a watch that has failed before its first rows.
	unknownReloadBytes = 16 << 10
)

var errReloadLimit = errors.New("the watch waits for the client's other watches to load their rows")

// estimateReloadBytes returns zero for a watch that has a state, and for a new one.
func (w *Watcher) estimateReloadBytes() int64 {
	if !w.hasLostState {
		return 0
	}
	if w.maxReplyBytes == 0 {
		return unknownReloadBytes
	}
	return int64(min(w.maxReplyBytes, maxReloadBytes))
}

// admitPoll waits for up to firstPollInterval until peer's connection has capacity for the reply. release follows that.
func (w *Watcher) admitPoll(ctx context.Context, peer *routing.Peer) (release func(), _ error) {
	byteCount := w.estimateReloadBytes()
	if byteCount == 0 {
		return func() {}, nil
	}
	stored, isKnown := w.Router.reloadLimits.Load(peer)
	if !isKnown {
		stored, _ = w.Router.reloadLimits.LoadOrStore(peer, semaphore.NewWeighted(maxReloadBytes))
	}
	limit := stored.(*semaphore.Weighted)
	ctx, cancel := context.WithTimeout(ctx, firstPollInterval)
	defer cancel()
	if limit.Acquire(ctx, byteCount) != nil {
		return nil, errReloadLimit
	}
	return func() { limit.Release(byteCount) }, nil
}
