//go:build !linux && !darwin

package clock

// NewSystem returns the runtime's monotonic clock. Outside Linux and macOS it may omit suspend, so these
// platforms are for clients and development, not for production nodes.
func NewSystem() Clock { return NewRuntime() }
