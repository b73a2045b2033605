package security

import (
	"context"
	"sync"
)

// RevocationWatcher closes an HTTP connection, busy or idle, once the credential of its latest request is revoked.
type RevocationWatcher struct {
	disconnect func()
	cancel     context.CancelFunc

	mutex     sync.Mutex
	principal *Principal
	stop      func() bool
}

type watcherKey struct{}

// NewRevocationWatcher also returns the context of the connection's requests, which Guard.WrapHandler needs and
// which ends after disconnect.
func NewRevocationWatcher(ctx context.Context, disconnect func()) (*RevocationWatcher, context.Context) {
	w := &RevocationWatcher{disconnect: disconnect}
	ctx, w.cancel = context.WithCancel(ctx)
	return w, context.WithValue(ctx, watcherKey{}, w)
}

// WatchPrincipal replaces the watched principal. A nil one is never revoked.
func (w *RevocationWatcher) WatchPrincipal(principal *Principal) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if principal == w.principal {
		return
	}
	if w.principal != nil {
		w.stop()
	}
	if w.principal = principal; principal != nil {
		w.stop = principal.AfterRevocation(func() {
			w.disconnect()
			w.cancel()
		})
	}
}

// Close follows the end of the connection.
func (w *RevocationWatcher) Close() {
	w.WatchPrincipal(nil)
	w.cancel()
}
